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
	"slipstream/internal/notify"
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

// Initialize implements source.Source. Like the creation of a logical slot, it waits for open
// write transactions to end.
func (s *physicalSource) Initialize(ctx context.Context) (change.History, change.Position, error) {
	notice := time.AfterFunc(waitLogDelay, func() {
		s.config.Logger.Info("the WAL decoder waits for open write transactions on the primary to end; see pg_stat_activity and pg_prepared_xacts",
			"slot", s.config.SlotName)
	})
	defer notice.Stop()
	for {
		first, err := s.createCheckpoint(ctx)
		if errors.Is(err, errCatalogRewritten) {
			continue
		}
		if err != nil {
			return change.History{}, 0, fmt.Errorf("initialize the WAL decoder: %w", cmp.Or(ctx.Err(), err))
		}
		return first.History, first.CompleteFrom, nil
	}
}

// createCheckpoint replaces the slot and the saved checkpoint.
func (s *physicalSource) createCheckpoint(ctx context.Context) (*checkpoint, error) {
	// Connecting first keeps the slot from being created if it could never be read.
	replication, err := s.connect(ctx)
	if err != nil {
		return nil, err
	}
	defer replication.close()
	conn, err := primary.Connect(ctx, s.config.PrimaryDSN)
	if err != nil {
		return nil, err
	}
	defer primary.Close(conn)
	start := &checkpoint{}
	if start.Format, err = readFormat(ctx, conn); err != nil {
		return nil, err
	}
	if err := s.replaceSlot(ctx, conn); err != nil {
		return nil, err
	}
	catchUp, err := readCatalog(ctx, conn, start)
	if err != nil {
		return nil, err
	}
	d, err := newDecoder(start, source.NewAssembler(discardSink{}), endOfWAL, nil)
	if err != nil {
		return nil, err
	}
	d.bootstrap = catchUp

	// The stream does not use the slot, which is then free at once for Run.
	if err := replication.start(ctx, start.Format, start.Position); err != nil {
		return nil, err
	}
	var first *checkpoint
	err = replication.run(ctx, func(records []xlog.Record, _ bool) (err error) {
		if first == nil {
			if records, err = d.decode(records, catchUp.end); err != nil || d.position < catchUp.end {
				return err
			}
			if err := catchUp.finish(d.catalog); err != nil {
				return err
			}
			first, d.bootstrap = d.beginCheckpoint(), nil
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
	return first, saveState(s.checkpointPath, first)
}

func (s *physicalSource) replaceSlot(ctx context.Context, conn *pgx.Conn) error {
	s.confirmed.Store(0)
	if err := os.MkdirAll(s.config.StateDirectory, 0o700); err != nil {
		return err
	}
	for _, path := range []string{s.resumePointPath, s.checkpointPath} {
		if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	if err := primary.DropSlot(ctx, conn, s.config.SlotName); err != nil {
		return err
	}
	if _, err := conn.Exec(ctx, "SELECT pg_create_physical_replication_slot($1, true)", s.config.SlotName); err != nil {
		return fmt.Errorf("create replication slot %s: %w", s.config.SlotName, err)
	}
	return nil
}

// readCatalog sets the catalog of start from a snapshot, and its position to one that precedes
// every record of the transactions that the snapshot does not see.
func readCatalog(ctx context.Context, conn *pgx.Conn, start *checkpoint) (*bootstrap, error) {
	filesBefore, err := catalog.ReadFiles(ctx, conn)
	if err != nil {
		return nil, err
	}
	if start.Position, err = readInsertPosition(ctx, conn); err != nil {
		return nil, err
	}
	xid, err := commitTransaction(ctx, conn)
	if err != nil {
		return nil, err
	}
	if err := waitUntil(ctx, conn, "SELECT pg_snapshot_xmin(pg_current_snapshot()) > $1::text::xid8", xid); err != nil {
		return nil, err
	}

	loaded, files, err := catalog.Load(ctx, conn)
	switch {
	case err != nil:
		return nil, err
	case files != filesBefore:
		return nil, errCatalogRewritten
	case !loaded.HasPublication():
		return nil, catalog.ErrNoPublication
	}
	start.Catalog = loaded.GetState()
	catchUp, err := readSnapshot(ctx, conn)
	if err != nil {
		return nil, err
	}
	if _, err := conn.Exec(ctx, "COMMIT"); err != nil {
		return nil, err
	}
	// The server streams only flushed WAL, and flushes soon after a commit.
	if _, err := commitTransaction(ctx, conn); err != nil {
		return nil, err
	}
	return catchUp, waitUntil(ctx, conn, "SELECT pg_current_wal_flush_lsn() >= $1::text::pg_lsn", catchUp.end.String())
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
	catchUp := newBootstrap(nextXID, running)
	catchUp.end, err = readInsertPosition(ctx, conn)
	return catchUp, err
}

// readInsertPosition returns the start of the next record.
func readInsertPosition(ctx context.Context, conn *pgx.Conn) (change.Position, error) {
	var text string
	if err := conn.QueryRow(ctx, "SELECT pg_current_wal_insert_lsn()::text").Scan(&text); err != nil {
		return 0, err
	}
	return change.ParsePosition(text)
}

// commitTransaction writes a commit record and returns its transaction id.
func commitTransaction(ctx context.Context, conn *pgx.Conn) (xid string, err error) {
	err = conn.QueryRow(ctx, "SELECT pg_current_xact_id()::text").Scan(&xid)
	return xid, err
}

// waitUntil repeats a query until it returns true.
func waitUntil(ctx context.Context, conn *pgx.Conn, query, argument string) error {
	for delay := pollInterval; ; delay = min(delay+pollInterval, 20*pollInterval) {
		var isDone bool
		if err := conn.QueryRow(ctx, query, argument).Scan(&isDone); err != nil || isDone {
			return err
		}
		if !notify.Sleep(ctx, delay) {
			return ctx.Err()
		}
	}
}
