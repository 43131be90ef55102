// Package serverlog receives a PostgreSQL server's log in memory, and passes what each backend reports there to its client's session.
//
// The log is the only output of a backend that no exception handler, client_min_messages or client_encoding can suppress.
// The server's stderr is a memfd with O_APPEND, so that:
//
//  1. Each record is one write, and records never interleave.
//  2. A record is complete before its backend sends any later message. So whoever has received a message, and then reads
//     the log to its present size, has every earlier record of that backend and of its parallel workers.
//  3. No backend waits for the reader, and the reader waits for no backend and no disk.
//
// Reports and query trees never reach the log file. Other records do if they have the configured level.
package serverlog

import (
	"bytes"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"slipstream/internal/notify"
)

const (
	// copyInterval bounds the delay of the log file, and how long unread records use memory.
	copyInterval   = 50 * time.Millisecond
	readBufferSize = 256 << 10
	// maxOutputSize bounds the lines that wait for the log file. Further ones are dropped.
	maxOutputSize = 16 << 20
)

// levels holds the severities in the order of log_min_messages.
var levels = []string{"DEBUG", "INFO", "NOTICE", "WARNING", "ERROR", "LOG", "FATAL", "PANIC"}

// FixedSettings holds the server parameters on which the format of the log depends.
var FixedSettings = map[string]string{
	"log_destination": "stderr", "logging_collector": "off", "log_error_verbosity": "default", "log_line_prefix": linePrefix,
}

// Log outlives the runs of its server.
type Log struct {
	file       *os.File
	descriptor int
	// maxSize is the size at which the server's writes fail.
	maxSize int64
	// serverLevel is the server's log_min_messages, and outputLevel the index in levels from which a record goes to the log file.
	serverLevel string
	outputLevel int

	// readOffset is the size up to which the log has been passed on. It is written under mutex.
	readOffset atomic.Int64
	// queuedBytes is the sum over all subscriptions.
	queuedBytes atomic.Int64

	// mutex guards the following fields.
	mutex         sync.Mutex
	buffer        []byte
	freedOffset   int64
	record        recordState
	subscriptions map[uint32]*Subscription
	output        []byte
	limit         sizeLimit
}

// New returns an empty log. minimumLevel is the value of log_min_messages that applies to the log file.
func New(minimumLevel string) (*Log, error) {
	l := &Log{serverLevel: "debug1", buffer: make([]byte, readBufferSize), subscriptions: map[uint32]*Subscription{}}
	if l.outputLevel = slices.Index(levels, strings.TrimRight(strings.ToUpper(minimumLevel), "12345")); l.outputLevel < 0 {
		return nil, fmt.Errorf("invalid value %q of log_min_messages", minimumLevel)
	} else if l.outputLevel == 0 {
		l.serverLevel = minimumLevel
	}
	var limit unix.Rlimit
	err := unix.Getrlimit(unix.RLIMIT_FSIZE, &limit)
	if l.maxSize = int64(min(limit.Cur, math.MaxInt64)); err == nil {
		l.descriptor, err = unix.MemfdCreate("postgres.log", unix.MFD_CLOEXEC)
	}
	if err == nil {
		l.file = os.NewFile(uintptr(l.descriptor), "postgres.log")
		_, err = unix.FcntlInt(uintptr(l.descriptor), unix.F_SETFL, unix.O_APPEND)
	}
	if err != nil {
		return nil, fmt.Errorf("create the server's log in memory: %w", err)
	}
	return l, nil
}

// File returns the server's stdout and stderr.
func (l *Log) File() *os.File { return l.file }

// ListArguments returns the server's command-line arguments. LISTEN and NOTIFY show only at the level debug1.
func (l *Log) ListArguments() []string {
	arguments := []string{"-c", "log_min_messages=" + l.serverLevel}
	for name, value := range FixedSettings {
		arguments = append(arguments, "-c", name+"="+value)
	}
	return arguments
}

// CopyUntil reads the log and writes the other records to output, until stop is closed and once more.
// Without it, the log's memory is freed only while subscribers collect their records.
func (l *Log) CopyUntil(stop <-chan struct{}, output io.Writer) {
	l.mutex.Lock()
	l.limit.latest, l.limit.lowest = 0, 0 // A new postmaster has none.
	l.mutex.Unlock()
	schedule := notify.NewSchedule(copyInterval)
	for isStopped := false; !isStopped; {
		select {
		case <-stop:
			isStopped = true
		case <-schedule.Due():
			schedule.Advance()
		}
		l.mutex.Lock()
		_ = l.readRecords() // The subscribers get the error too.
		lines := l.output
		l.output = nil
		l.mutex.Unlock()
		if len(lines) > 0 {
			_, _ = output.Write(lines) // PostgreSQL too ignores a full disk here.
		}
	}
}

func (l *Log) getSize() (int64, error) {
	var status unix.Stat_t
	// unix.Fstat would announce the call to Go's scheduler, which wakes its monitor thread for every query.
	if _, _, errno := unix.RawSyscall(unix.SYS_FSTAT, uintptr(l.descriptor), uintptr(unsafe.Pointer(&status)), 0); errno != 0 {
		return 0, errno
	} else if status.Size >= l.maxSize {
		return 0, fmt.Errorf("it has reached RLIMIT_FSIZE = %d bytes", l.maxSize)
	}
	return status.Size, nil
}

// readRecords passes on everything up to the present size, except the start of a line that is still being written. It requires mutex.
func (l *Log) readRecords() error {
	size, err := l.getSize()
	if err == nil {
		size, err = l.advanceLimit(size)
	}
	for offset := l.readOffset.Load(); err == nil && offset < size; {
		var count int
		if count, err = l.file.ReadAt(l.buffer[:min(size-offset, readBufferSize)], offset); err != nil {
			break
		}
		consumedCount := l.dispatchLines(l.buffer[:count])
		if consumedCount == 0 {
			break
		}
		offset += int64(consumedCount)
		err = l.freeRecords(offset)
	}
	return err
}

// freeRecords advances readOffset. It requires mutex.
func (l *Log) freeRecords(offset int64) (err error) {
	if l.readOffset.Store(offset); offset-l.freedOffset >= readBufferSize {
		freedOffset := offset - offset%readBufferSize
		err = unix.Fallocate(l.descriptor, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, l.freedOffset, freedOffset-l.freedOffset)
		l.freedOffset = freedOffset
	}
	return err
}

// dispatchLines returns the number of bytes of data that it has passed on.
func (l *Log) dispatchLines(data []byte) (consumedCount int) {
	for record := &l.record; consumedCount < len(data); {
		rest := data[consumedCount:]
		if !record.isInLine && rest[0] != '\t' { // PostgreSQL indents the further lines of a field.
			line := rest[:min(len(rest), maxHeadSize)]
			if end := bytes.IndexByte(line, '\n'); end >= 0 {
				line = line[:end]
			} else if len(line) < maxHeadSize {
				break
			}
			l.beginField(line)
		}
		piece := rest[:measureField(rest)]
		record.isInLine = piece[len(piece)-1] != '\n'
		if record.isOutput && len(l.output)+len(piece) <= maxOutputSize {
			l.output = append(l.output, piece...)
		} else if record.treeReceiver != nil {
			record.treeReceiver.add(Fragment{Kind: KindText, Text: piece})
		}
		consumedCount += len(piece)
	}
	return consumedCount
}

// measureField returns the size of the first line of data and of the indented ones that follow it.
func measureField(data []byte) (size int) {
	for {
		end := bytes.IndexByte(data[size:], '\n')
		if end < 0 {
			return len(data)
		}
		if size += end + 1; size == len(data) || data[size] != '\t' {
			return size
		}
	}
}

// Close must follow every other call. The server's processes keep their own descriptors.
func (l *Log) Close() error { return l.file.Close() }
