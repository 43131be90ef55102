package serverlog

import (
	"cmp"
	"math"

	"golang.org/x/sys/unix"
)

// The reader can be stopped while the server continues. So the server's processes have an RLIMIT_FSIZE, which the reader keeps ahead of
// the log's size, and beyond which their writes fail. The log starts with a hole, so that this limit applies to no other file.
// Setting it needs the server's account or CAP_SYS_RESOURCE.
const (
	initialSize = 1 << 40
	// defaultHeadroom bounds the unread records. The limit advances in steps of an eighth of it.
	defaultHeadroom = 512 << 20
)

// sizeLimit is guarded by Log.mutex.
type sizeLimit struct {
	listProcesses func() []int
	headroom      int64
	// latest is zero until the processes have a limit. A process that started during the latest change can still have the one before, lowest.
	latest, lowest int64
}

// LimitProcesses must precede the server's start. listProcesses returns the postmaster, and then its children.
func (l *Log) LimitProcesses(listProcesses func() []int) error {
	if l.maxSize != math.MaxInt64 {
		return nil // They inherit the limit of this process.
	}
	l.limit = sizeLimit{listProcesses: listProcesses, headroom: defaultHeadroom}
	l.freedOffset = initialSize
	l.readOffset.Store(initialSize)
	return l.file.Truncate(initialSize)
}

// setSizeLimit ignores a process that has exited, and a lack of permission.
func setSizeLimit(processID int, size int64) {
	if size > 0 {
		_ = unix.Prlimit(processID, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: uint64(size), Max: unix.RLIM_INFINITY}, nil)
	}
}

// advanceLimit precedes the reading of the log up to size, and returns the size to read to. It requires mutex.
// If a write can have failed, it discards the unread records, and every subscriber gets a KindLoss.
func (l *Log) advanceLimit(size int64) (int64, error) {
	limit := &l.limit
	if limit.listProcesses == nil || size+limit.headroom-limit.latest < limit.headroom/8 {
		return size, nil
	}
	processIDs := limit.listProcesses()
	if len(processIDs) == 0 {
		return size, nil
	}
	for processID := range l.subscriptions { // The kernel's list of children can omit one while another exits.
		processIDs = append(processIDs, int(processID))
	}
	lowest, next := limit.lowest, size+limit.headroom
	for _, processID := range processIDs {
		setSizeLimit(processID, next)
	}
	if limit.lowest, limit.latest = cmp.Or(limit.latest, next), next; lowest == 0 {
		return size, nil
	}
	size, err := l.getSize()
	if err != nil || size < lowest {
		return size, err
	}
	for _, subscription := range l.subscriptions {
		subscription.add(Fragment{Kind: KindLoss})
		subscription.lineNumber = 0
	}
	l.record, limit.lowest = recordState{}, next
	return size, l.freeRecords(size)
}
