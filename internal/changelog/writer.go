package changelog

import (
	"bufio"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"slipstream/internal/datadir"
	"slipstream/internal/notify"
)

const (
	// syncInterval is the pause between syncs of a log that is not under pressure. It delays only
	// the confirmation to the primary.
	syncInterval      = 50 * time.Millisecond
	diskRetryInterval = 250 * time.Millisecond
	writeBufferBytes  = 1 << 20
)

// writer copies published frames from the tail to segment files, and applies retention.
//
// Frames stay in the tail until they are synced. So every failure, that of fsync included, is
// retried by writing the same bytes again: nothing relies on pages that the kernel may have dropped.
type writer struct {
	log           *Log
	segment       *os.File
	segmentBase   Offset
	buffer        *bufio.Writer
	checkpoint    *os.File
	manifestStart Offset // the start that the manifest on disk names
	isPruned      bool   // no segment before manifestStart is left to delete
	summarizedEnd Offset // the segments before it have a summary
}

func (w *writer) run() {
	l := w.log
	w.buffer = bufio.NewWriterSize(nil, writeBufferBytes)
	defer func() {
		w.closeSegment()
		if w.checkpoint != nil {
			w.checkpoint.Close()
		}
	}()
	for {
		isLastPass := l.ctx.Err() != nil
		published := l.publishedSignal.Changed()
		err := errors.Join(w.storeFrames(), w.applyRetention(), w.summarizeHeldSegment())
		l.mutex.Lock()
		l.diskErr = err
		l.mutex.Unlock()
		if isLastPass {
			return
		}
		if err != nil {
			notify.Sleep(l.ctx, diskRetryInterval)
			continue
		}
		select {
		case <-l.flushRequests:
		case <-l.ctx.Done():
		case <-time.After(l.options.syncInterval):
			select {
			case <-published:
			case <-l.flushRequests:
			case <-l.ctx.Done():
			}
		}
	}
}

// storeFrames makes the frames that are published at the time of the call durable.
func (w *writer) storeFrames() error {
	l := w.log
	status := l.GetStatus()
	for durable := status.Durable; durable.Offset < status.Published.Offset; {
		base, frames, end := l.listPendingFrames()
		if err := w.writeSegment(base, frames); err != nil {
			w.closeSegment()
			return err
		}
		l.mutex.Lock()
		l.durable = end
		l.evictFrames()
		l.mutex.Unlock()
		l.durableSignal.Broadcast()
		// The checkpoint comes first, so that it is rarely behind what the primary was told.
		err := w.saveCheckpoint(end)
		if end.Position > durable.Position && l.options.OnDurable != nil {
			l.options.OnDurable(end.Position)
		}
		if err != nil {
			return err
		}
		durable = end
	}
	return nil
}

// listPendingFrames returns the frames after the durable point that belong to one segment.
func (l *Log) listPendingFrames() (base Offset, frames []Frame, end Point) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	end = l.index.end
	for _, segment := range slices.Backward(l.index.segments) {
		if segment.Offset <= l.durable.Offset {
			base = segment.Offset
			break
		}
		end = segment
	}
	return base, slices.Clone(l.tail[l.findTailIndex(l.durable.Offset):l.findTailIndex(end.Offset)]), end
}

func (w *writer) writeSegment(base Offset, frames []Frame) error {
	if w.segment == nil || w.segmentBase != base {
		w.closeSegment()
		file, err := os.OpenFile(getSegmentPath(w.log.directory, base), os.O_WRONLY|os.O_CREATE, 0o600)
		if err != nil {
			return err
		}
		w.segment, w.segmentBase = file, base
		if err := datadir.SyncDirectory(w.log.directory); err != nil {
			return err
		}
	}
	w.buffer.Reset(io.NewOffsetWriter(w.segment, int64(frames[0].Offset()-base)))
	for _, frame := range frames {
		if _, err := w.buffer.Write(frame); err != nil {
			return err
		}
	}
	if err := w.buffer.Flush(); err != nil {
		return err
	}
	return w.log.options.syncFile(w.segment)
}

// saveCheckpoint does not sync: any earlier checkpoint is still a true lower bound.
func (w *writer) saveCheckpoint(point Point) error {
	if w.checkpoint == nil {
		file, err := os.OpenFile(filepath.Join(w.log.directory, checkpointName), os.O_WRONLY|os.O_CREATE, 0o600)
		if err != nil {
			return err
		}
		w.checkpoint = file
	}
	return writeCheckpoint(w.checkpoint, point)
}

func (w *writer) closeSegment() {
	if w.segment != nil {
		w.segment.Close()
		w.segment = nil
	}
}
