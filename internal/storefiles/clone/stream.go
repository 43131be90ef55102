package clone

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"slipstream/internal/crashpoint"
	"slipstream/internal/notify"
	"slipstream/internal/storefiles/backup"
	"slipstream/internal/storefiles/image"
)

// A read that overlaps the server's write can return parts of both versions of a page. A page that stays invalid is damaged.
const (
	maxBlockAttempts  = 12
	firstAttemptDelay = time.Millisecond
)

// A stream asks for one block at a time, so it is idle for a round trip after each. While that is a large share of its time,
// the network has room for another stream. A bandwidth limit, a slow disk or a lagging source makes the share small.
const (
	minStreamCount, maxStreamCount = 8, 40
	maxIdleShareDivisor            = 4
	// minLongRoundTrip is more than a busy machine adds to the fastest handshake on a local network.
	minLongRoundTrip = 5 * time.Millisecond
)

// streamGroup fetches the blocks from a channel.
type streamGroup struct {
	*transfer
	group  *errgroup.Group
	blocks <-chan []image.Extent

	mutex       sync.Mutex
	streamCount int
	// roundTrip is the least of all handshakes.
	roundTrip time.Duration
}

func (t *streamGroup) addStream(ctx context.Context) {
	t.streamCount++
	t.group.Go(func() error { return t.runStream(ctx) })
}

func (t *streamGroup) start(ctx context.Context) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for range minStreamCount {
		t.addStream(ctx)
	}
}

// addStreamIfIdle follows a block that has taken blockTime on stream.
func (t *streamGroup) addStreamIfIdle(ctx context.Context, stream *link, blockTime time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.roundTrip = min(t.roundTrip, stream.roundTrip) // A later handshake can have waited behind blocks.
	if stream.roundTrip = t.roundTrip; t.streamCount < maxStreamCount && t.roundTrip > max(minLongRoundTrip, blockTime/maxIdleShareDivisor) {
		t.addStream(ctx)
	}
}

// runStream fetches blocks on a connection of its own.
func (t *streamGroup) runStream(ctx context.Context) (err error) {
	var stream *link
	var buffer []byte
	for extents := range t.blocks {
		if stream == nil {
			if stream, err = dialLink(ctx, t.peer, t.config.GetToken()); err != nil {
				return err
			}
			buffer = make([]byte, blockBytes)
		}
		content, startTime := buffer[:image.SumSizes(extents)], time.Now()
		if err := t.fetchBlock(ctx, stream, extents, content); err != nil {
			return err
		}
		t.addStreamIfIdle(ctx, stream, time.Since(startTime))
		t.zeroPages.addExtents(extents, content)
		t.fetchedMutex.Lock()
		t.fetched = append(t.fetched, extents...)
		t.fetchedMutex.Unlock()
		t.updateStatus(func() { t.status.CopiedBytes += int64(len(content)) })
		crashpoint.Pass(crashpoint.MidClone)
	}
	return nil
}

// fetchBlock makes the receiver's extents equal to the source's. content is a buffer of their size.
func (t *transfer) fetchBlock(ctx context.Context, stream *link, extents []image.Extent, content []byte) error {
	sent := request{Operation: read, CloneID: t.cloneID, Extents: extents, PrefersCompression: stream.compression.prefersCompression()}
	if t.files.readOldBlock(extents, content) {
		sent.Hash = xxh3.Hash128(content)
	}
	for attempt := 1; ; attempt++ {
		requestTime := time.Now()
		answer, err := stream.call(sent)
		isReceived := err == nil && answer.Hash != sent.Hash
		if isReceived {
			err = stream.receiveBlock(content, answer, requestTime)
			t.updateStatus(func() { t.receivedBytes += int64(len(content)) })
		}
		if err != nil {
			return err
		}
		if err = verifyPages(extents, content); err == nil {
			if isReceived {
				err = t.files.writeBlock(extents, content)
			}
			return errors.Join(err, t.files.removeFiles(answer.RemovedPaths))
		} else if attempt == maxBlockAttempts {
			return err
		}
		if sent.Hash = (xxh3.Uint128{}); !notify.Sleep(ctx, firstAttemptDelay<<(attempt-1)) {
			return context.Cause(ctx)
		}
	}
}

// verifyPages returns a *refusal if a page in the block fails its checksum.
func verifyPages(extents []image.Extent, content []byte) error {
	for _, part := range extents {
		segment, isRelation := backup.ParseSegmentPath(part.Path)
		// The server ignores a partial page at the end of a file.
		for offset := 0; isRelation && offset+backup.PageBytes <= part.Size; offset += backup.PageBytes {
			fileOffset := part.Offset + int64(offset)
			if !backup.IsPageValid((*[backup.PageBytes]byte)(content[offset:]), uint32(segment.FirstPage+fileOffset/backup.PageBytes)) {
				return newRefusal(refusedForGood, "the page at offset %d of its file %s fails its checksum", fileOffset, part.Path)
			}
		}
		content = content[part.Size:]
	}
	return nil
}
