package wal

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/zstd"

	"slipstream/internal/change"
	"slipstream/internal/datadir"
	"slipstream/internal/source"
	"slipstream/internal/source/wal/catalog"
	"slipstream/internal/source/wal/xlog"
)

const (
	checkpointFileName = "wal-checkpoint"
	// checkpointHeader names the file format and its version. A checksummed zstd frame with the
	// gob encoding of a checkpoint follows it.
	checkpointHeader  = "slipstream WAL checkpoint 1\n"
	maxCheckpointSize = 1 << 30
	// checkpointCostRatio limits saving to about 2% of one core when the catalog is large.
	checkpointCostRatio = 50
)

// checkpoint is the state from which a decoder resumes.
type checkpoint struct {
	History change.History
	Format  xlog.Format
	// Position is the record boundary at which Catalog and Transactions were copied. The slot
	// retains the WAL from here.
	Position     change.Position
	Catalog      *catalog.State
	Transactions []savedTransaction
	// SettledAt is a position by which every one of Transactions that has rows had ended.
	SettledAt change.Position
	// CompleteFrom is the position of the last commit that was delivered before SettledAt. Resuming
	// delivers every later commit whole.
	CompleteFrom change.Position
}

type savedTransaction struct {
	XID                 uint32
	Subtransactions     []xidGroup
	IsPrepared, HasRows bool
}

func (c *checkpoint) save(path string) error {
	encoded := bytes.NewBufferString(checkpointHeader)
	compressor, err := zstd.NewWriter(encoded, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(1<<17))
	if err != nil {
		return err
	}
	if err = errors.Join(gob.NewEncoder(compressor).Encode(c), compressor.Close()); err == nil {
		err = datadir.WriteFile(path, encoded.Bytes())
	}
	if err != nil {
		return fmt.Errorf("save the WAL decoder's checkpoint %s: %w", path, err)
	}
	return nil
}

// loadCheckpoint returns an error that wraps change.ErrGap if the file is missing or damaged.
func loadCheckpoint(path string) (*checkpoint, error) {
	encoded, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: the WAL decoder's checkpoint %s does not exist", change.ErrGap, path)
	}
	if err != nil {
		return nil, err
	}
	loaded, err := parseCheckpoint(encoded)
	if err != nil {
		return nil, fmt.Errorf("%w: the WAL decoder's checkpoint %s is unusable: %w", change.ErrGap, path, err)
	}
	return loaded, nil
}

func parseCheckpoint(encoded []byte) (*checkpoint, error) {
	compressed, found := bytes.CutPrefix(encoded, []byte(checkpointHeader))
	if !found {
		return nil, fmt.Errorf("it does not begin with %q", checkpointHeader)
	}
	decompressor, err := zstd.NewReader(bytes.NewReader(compressed), zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(1<<23))
	if err != nil {
		return nil, err
	}
	defer decompressor.Close()
	// The checksum is verified at the end of the frame, so nothing is decoded before that.
	plain, err := io.ReadAll(io.LimitReader(decompressor, maxCheckpointSize))
	if err != nil {
		return nil, err
	}
	parsed := &checkpoint{}
	if err := gob.NewDecoder(bytes.NewReader(plain)).Decode(parsed); err != nil {
		return nil, err
	}
	if parsed.Catalog == nil {
		return nil, errors.New("it has no catalog")
	}
	return parsed, parsed.Format.Validate()
}

// commitObserver is a Sink that remembers the position of the latest commit.
type commitObserver struct {
	source.Sink
	lastCommit change.Position
}

func (o *commitObserver) Append(record *change.Record) error {
	if record.IsCommit() {
		o.lastCommit = record.Position
	}
	return o.Sink.Append(record)
}

// checkpointer takes checkpoints on the decoding goroutine and saves them on its own. A checkpoint
// is begun, then settled, then saved once the relay has confirmed its CompleteFrom. Only then
// does the slot advance to it.
type checkpointer struct {
	path     string
	history  change.History
	interval time.Duration
	// confirmed is the position through which the relay's log is durable.
	confirmed *atomic.Uint64
	// saved is the position of the checkpoint on disk.
	saved atomic.Uint64

	// isDue is set by save when the next checkpoint may begin.
	isDue   atomic.Bool
	pending *checkpoint
	settled chan *checkpoint
}

// advance is called between records.
func (c *checkpointer) advance(d *decoder, lastCommit change.Position) {
	if c.pending == nil && d.position >= d.after && uint64(d.position) > c.saved.Load() && c.isDue.CompareAndSwap(true, false) {
		c.pending = d.beginCheckpoint()
	}
	if c.pending != nil && d.delayingCount == 0 {
		c.pending.History, c.pending.SettledAt, c.pending.CompleteFrom = c.history, d.position, lastCommit
		c.settled <- c.pending
		c.pending = nil
	}
}

// run saves checkpoints until ctx ends. completeFrom is that of the checkpoint on disk.
func (c *checkpointer) run(ctx context.Context, completeFrom change.Position) error {
	const confirmPollInterval = 50 * time.Millisecond
	for delay := c.interval; sleep(ctx, delay) == nil; {
		c.isDue.Store(true)
		var next *checkpoint
		select {
		case <-ctx.Done():
			return ctx.Err()
		case next = <-c.settled:
		}
		for next.CompleteFrom > max(completeFrom, change.Position(c.confirmed.Load())) {
			if err := sleep(ctx, confirmPollInterval); err != nil {
				return err
			}
		}
		begin := time.Now()
		if err := next.save(c.path); err != nil {
			return err
		}
		c.saved.Store(uint64(next.Position))
		completeFrom, delay = next.CompleteFrom, min(max(c.interval, checkpointCostRatio*time.Since(begin)), 15*c.interval)
	}
	return ctx.Err()
}

func sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(duration):
		return nil
	}
}
