package wal

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/change"
	"slipstream/internal/primary"
	"slipstream/internal/source"
	"slipstream/internal/source/wal/catalog"
	"slipstream/internal/source/wal/xlog"
)

const (
	pollInterval = 10 * time.Millisecond
	// waitLogDelay is after how long Initialize says what it waits for.
	waitLogDelay = 3 * time.Second
)

var errCatalogRewritten = errors.New("a system catalog was rewritten")

// Initialize implements source.Source. It waits for an open write transaction only if the retained
// WAL does not reach back to its start, or if it has changed a system catalog.
func (s *physicalSource) Initialize(ctx context.Context) (change.History, change.Position, error) {
	notice := time.AfterFunc(waitLogDelay, func() {
		s.config.Logger.Info("the WAL decoder reads the open write transactions on the primary, or waits for them to end; see pg_stat_activity and pg_prepared_xacts",
			"slot", s.config.SlotName)
	})
	defer notice.Stop()
	first, err := s.createCheckpoint(ctx)
	if err != nil {
		return change.History{}, 0, fmt.Errorf("initialize the WAL decoder: %w", cmp.Or(ctx.Err(), err))
	}
	return first.History, first.CompleteFrom, nil
}

// createCheckpoint replaces the saved checkpoint.
func (s *physicalSource) createCheckpoint(ctx context.Context) (*checkpoint, error) {
	// Connecting first keeps the slot from being created if it could never be read.
	replication, err := s.connect(ctx)
	if err != nil {
		return nil, err
	}
	replication.close()
	conn, err := primary.Connect(ctx, s.config.PrimaryDSN)
	if err != nil {
		return nil, err
	}
	defer primary.Close(conn)
	format, err := readFormat(ctx, conn)
	if err != nil {
		return nil, err
	}
	if err := s.removeState(); err != nil {
		return nil, err
	}
	retained, err := s.prepareSlot(ctx, conn)
	if err != nil {
		return nil, err
	}
	for earliest := retained; ; {
		d, err := s.startBootstrap(ctx, conn, format, retained, earliest)
		if errors.Is(err, errCatalogRewritten) {
			continue
		} else if err != nil {
			return nil, err
		}
		isEarly := d.position < d.bootstrap.filesPosition
		first, err := s.finishBootstrap(ctx, d)
		if err == nil {
			return first, saveState(s.checkpointPath, first)
		} else if !isEarly || !isUnreadable(err) && !errors.Is(err, errEarlyChange) {
			return nil, err
		}
		s.config.Logger.Info("the WAL decoder cannot replay the open transactions, and starts later", "reason", err)
		// A horizon after the offending record is usable only once that record's transaction has ended.
		earliest = max(earliest, d.position+1)
	}
}

func (s *physicalSource) removeState() error {
	s.confirmed.Store(0)
	for _, path := range append(s.listGenerationPaths(), s.resumePointPath, s.checkpointPath) {
		if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return os.MkdirAll(s.config.StateDirectory, 0o700)
}

// startBootstrap returns a decoder with the catalog of a snapshot. Its position is not before earliest,
// and precedes every record of the transactions that the snapshot does not see.
func (s *physicalSource) startBootstrap(ctx context.Context, conn *pgx.Conn, format xlog.Format, retained, earliest change.Position) (*decoder, error) {
	filesBefore, err := catalog.ReadFiles(ctx, conn)
	if err != nil {
		return nil, err
	}
	var present horizon
	if present.position, present.NextXID, err = primary.MarkWAL(ctx, conn); err != nil {
		return nil, err
	}
	start, err := s.waitForHorizon(ctx, conn, format, retained, earliest, present)
	if err != nil {
		return nil, err
	}

	loaded, files, err := catalog.Load(ctx, conn)
	if err != nil {
		return nil, err
	}
	catchUp, err := readSnapshot(ctx, conn)
	if err != nil {
		return nil, err
	}
	if _, err := conn.Exec(ctx, "COMMIT"); err != nil {
		return nil, err
	}
	if files != filesBefore {
		return nil, errCatalogRewritten
	} else if !loaded.HasPublication() {
		return nil, catalog.ErrNoPublication
	}
	var setupXID uint32
	if err := conn.QueryRow(ctx, "SELECT xmin FROM pg_publication WHERE pubname = $1", primary.PublicationName).Scan(&setupXID); err != nil {
		return nil, fmt.Errorf("read publication %s: %w", primary.PublicationName, err)
	}
	if _, _, err := primary.MarkWAL(ctx, conn); err != nil { // The stream must pass catchUp.end.
		return nil, err
	}

	from := &checkpoint{Format: format, Position: start.position, Catalog: loaded.GetState()}
	if start != present && setupXID-start.OldestXID < present.NextXID-start.OldestXID {
		for xid := range catchUp.running {
			// An id before the horizon belongs to another database.
			if !xlog.Precedes(xid, start.NextXID) && xlog.Precedes(xid, present.NextXID) {
				from.Transactions = append(from.Transactions, savedTransaction{XID: xid, PredatesSetup: true})
			}
		}
	}
	d, err := newDecoder(from, source.NewAssembler(discardSink{}), endOfWAL, nil)
	if err != nil {
		return nil, err
	}
	d.bootstrap, catchUp.filesPosition = catchUp, present.position
	return d, nil
}

// finishBootstrap decodes the WAL until d has a settled checkpoint, and returns that.
func (s *physicalSource) finishBootstrap(ctx context.Context, d *decoder) (first *checkpoint, err error) {
	replication, err := s.connect(ctx)
	if err != nil {
		return nil, err
	}
	defer replication.close()
	start, catchUp := d.position, d.bootstrap
	// The stream does not use the slot, which is then free at once for Run.
	if err := replication.start(ctx, d.format, start); err != nil {
		return nil, err
	}
	err = replication.run(ctx, func(records []xlog.Record, _ bool) (err error) {
		if first == nil {
			if records, err = d.decode(records, catchUp.end); err != nil || d.position < catchUp.end {
				return err
			}
			if err := d.replayAllDeferred(); err != nil {
				return err
			}
			first, d.bootstrap = d.beginCheckpoint(), nil
			d.markReplayed(first, start)
		}
		if _, err := d.decode(records, endOfWAL); err != nil || d.delayingCount > 0 {
			return err
		}
		return errStreamDone
	})
	if err != nil {
		return nil, err
	}
	first.History, first.SettledAt, first.CompleteFrom = replication.lineage.History, d.position, d.position
	return first, nil
}

// readSnapshot describes the snapshot of the open transaction on conn.
func readSnapshot(ctx context.Context, conn *pgx.Conn) (*bootstrap, error) {
	var nextXID int64
	var running []int64
	err := conn.QueryRow(ctx, "SELECT pg_snapshot_xmax(s)::text::int8, ARRAY(SELECT pg_snapshot_xip(s)::text::int8) FROM pg_current_snapshot() s").
		Scan(&nextXID, &running)
	if err != nil {
		return nil, err
	}
	// No catalog can be rewritten before end, because the transaction still locks them.
	catchUp := newBootstrap(nextXID, running)
	catchUp.end, err = primary.ReadInsertPosition(ctx, conn)
	return catchUp, err
}
