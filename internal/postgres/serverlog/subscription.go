package serverlog

import (
	"bytes"
	"sync"
	"sync/atomic"
)

const (
	// backgroundSize is the size of a subscription's queue from which a goroutine consumes it.
	backgroundSize = 256 << 10
	// maxQueuedBytes bounds all queues together. Beyond it, those above backgroundSize lose their further records.
	maxQueuedBytes   = 256 << 20
	fragmentOverhead = 64
)

// Subscription receives the records of one backend and of its parallel workers. They are only copied under the
// log's mutex, so that one backend's large trees do not delay the other sessions.
type Subscription struct {
	log       *Log
	processID uint32
	// lineNumber is that of the backend's latest line, or zero. The log's mutex guards it.
	lineNumber uint64
	// hasRecords is set from a fragment's arrival to the next Collect.
	hasRecords atomic.Bool

	// consumeMutex serializes the calls of consume. It is taken before queueMutex.
	consumeMutex sync.Mutex
	consume      func(Fragment)

	queueMutex sync.Mutex
	queue      []Fragment
	queueSize  int64
}

// Subscribe passes the later records of an idle backend to consume, in their order and on any goroutine.
func (l *Log) Subscribe(processID uint32, consume func(Fragment)) *Subscription {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	_ = l.readRecords() // An earlier process can have had the ID. Collect returns the error.
	setSizeLimit(int(processID), l.limit.latest)
	l.subscriptions[processID] = &Subscription{log: l, processID: processID, consume: consume}
	return l.subscriptions[processID]
}

// Close ends the subscription.
func (s *Subscription) Close() {
	l := s.log
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.subscriptions[s.processID] == s {
		delete(l.subscriptions, s.processID)
	}
	if l.record.treeReceiver == s {
		l.record.treeReceiver = nil
	}
	s.takeQueue()
}

// Collect consumes every record that was written before the call. If there were any since its last call, it then
// calls finish, which does not overlap with consume. lock acquires a mutex. Without new records the cost is one fstat.
func (s *Subscription) Collect(lock func(*sync.Mutex), finish func()) error {
	l := s.log
	size, err := l.getSize()
	if err == nil && size > l.readOffset.Load() {
		if lock(&l.mutex); size > l.readOffset.Load() {
			err = l.readRecords()
		}
		l.mutex.Unlock()
	}
	if err == nil && s.hasRecords.Swap(false) {
		lock(&s.consumeMutex)
		defer s.consumeMutex.Unlock()
		s.consumeQueue()
		finish()
	}
	return err
}

func (s *Subscription) checkLineNumber(lineNumber uint64) {
	if s.lineNumber != 0 && lineNumber != s.lineNumber+1 {
		s.add(Fragment{Kind: KindLoss})
	}
	s.lineNumber = lineNumber
}

// add copies fragment.Text.
func (s *Subscription) add(fragment Fragment) {
	s.queueMutex.Lock()
	defer s.queueMutex.Unlock()
	if s.queueSize >= backgroundSize && s.log.queuedBytes.Load() > maxQueuedBytes {
		if fragment = (Fragment{Kind: KindLoss}); s.queue[len(s.queue)-1].Kind == KindLoss {
			return
		}
	}
	fragment.Text = bytes.Clone(fragment.Text)
	size := int64(len(fragment.Text) + fragmentOverhead)
	s.queue, s.queueSize = append(s.queue, fragment), s.queueSize+size
	s.log.queuedBytes.Add(size)
	if s.hasRecords.Store(true); s.queueSize >= backgroundSize && s.queueSize-size < backgroundSize {
		go func() {
			s.consumeMutex.Lock()
			defer s.consumeMutex.Unlock()
			s.consumeQueue()
		}()
	}
}

// consumeQueue requires consumeMutex.
func (s *Subscription) consumeQueue() {
	for _, fragment := range s.takeQueue() {
		s.consume(fragment)
	}
}

func (s *Subscription) takeQueue() []Fragment {
	s.queueMutex.Lock()
	defer s.queueMutex.Unlock()
	queue := s.queue
	s.log.queuedBytes.Add(-s.queueSize)
	s.queue, s.queueSize = nil, 0
	return queue
}
