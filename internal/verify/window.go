package verify

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"slipstream/internal/change"
)

const (
	// maxWindowBytes bounds the committed changes of a window, and separately those of its open streams.
	maxWindowBytes = 16 << 20
	windowTimeout  = 2 * time.Minute
)

// errWindowUnusable means that the commits between two snapshots cannot be replayed. Later snapshots may do.
var errWindowUnusable = errors.New("the commits between the two snapshots cannot be replayed")

// window holds each table's row changes between two positions, in commit order.
type window map[change.TableID][]change.Change

// openStream is a streamed transaction that may commit inside the window.
type openStream struct {
	chunks, rollbacks []change.Record
	size              int
	// isDiscarded is set when the stream has outgrown maxWindowBytes.
	isDiscarded bool
}

type windowReader struct {
	isSelected             func(change.TableID) bool
	window                 window
	streams                map[change.StreamID]*openStream
	windowSize, streamSize int
}

// readWindow returns the changes of the commits after `after`, through `through`, to the selected tables.
func readWindow(ctx context.Context, subscription Subscription, after, through change.Position, isSelected func(change.TableID) bool) (window, error) {
	ctx, cancel := context.WithTimeout(ctx, windowTimeout)
	defer cancel()
	reader := &windowReader{isSelected: isSelected, window: window{}, streams: map[change.StreamID]*openStream{}}
	for position := after; position < through; {
		records, err := subscription.Next(ctx)
		if err != nil {
			return nil, fmt.Errorf("read the log from %s to %s: %w", after, through, err)
		}
		for _, record := range records {
			if record.IsCommit() {
				position = record.Position
			}
			if position > through {
				break
			}
			if err := reader.addRecord(record); err != nil {
				return nil, err
			}
		}
	}
	return reader.window, nil
}

func (r *windowReader) addRecord(record change.Record) error {
	switch record.Kind {
	case change.KindReset:
		clear(r.streams)
		r.streamSize = 0
	case change.KindCommit:
		return r.addChanges(slices.Clone(record.Changes), 0, nil)
	case change.KindChunk, change.KindRollback:
		r.addToStream(record)
	case change.KindStreamAbort:
		r.removeStream(record.Stream)
	case change.KindStreamCommit:
		stream := r.removeStream(record.Stream)
		if stream.isDiscarded {
			return fmt.Errorf("%w: a large transaction committed at %s", errWindowUnusable, record.Position)
		}
		for _, chunk := range stream.chunks {
			if err := r.addChanges(chunk.Changes, chunk.FirstIndex, stream.rollbacks); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *windowReader) addToStream(record change.Record) {
	stream := r.streams[record.Stream]
	if stream == nil {
		stream = &openStream{}
		r.streams[record.Stream] = stream
	}
	const recordOverhead = 128
	size := len(record.Changes) + recordOverhead
	if stream.isDiscarded || r.streamSize+size > maxWindowBytes {
		r.streamSize -= stream.size
		*stream = openStream{isDiscarded: true}
		return
	}
	stream.size += size
	r.streamSize += size
	if record.Kind == change.KindRollback {
		stream.rollbacks = append(stream.rollbacks, record)
		return
	}
	// The copy keeps the subscription's larger buffer from staying in memory.
	record.Changes = slices.Clone(record.Changes)
	stream.chunks = append(stream.chunks, record)
}

func (r *windowReader) removeStream(id change.StreamID) *openStream {
	stream := r.streams[id]
	if stream == nil {
		return &openStream{}
	}
	delete(r.streams, id)
	r.streamSize -= stream.size
	return stream
}

func (r *windowReader) addChanges(encoded []byte, index uint64, rollbacks []change.Record) (err error) {
	if r.windowSize += len(encoded); r.windowSize > maxWindowBytes {
		return fmt.Errorf("%w: they hold more than %d bytes", errWindowUnusable, maxWindowBytes)
	}
	for ; len(encoded) > 0; index++ {
		var decoded change.Change
		if encoded, err = decoded.Decode(encoded); err != nil {
			return err
		}
		switch {
		case slices.ContainsFunc(rollbacks, func(rollback change.Record) bool { return rollback.FirstIndex <= index && index < rollback.EndIndex }):
		case decoded.Op == change.OpSchema:
			return fmt.Errorf("%w: one is a schema change", errWindowUnusable)
		case r.isSelected(decoded.Table):
			r.window[decoded.Table] = append(r.window[decoded.Table], decoded)
		}
	}
	return nil
}
