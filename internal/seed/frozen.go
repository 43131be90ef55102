package seed

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"slipstream/internal/pgclient"
	"slipstream/internal/seed/heap"
	"slipstream/internal/seed/scan"
)

// minFrozenBytes is the size from which a table's WAL costs more than a connection and a sync of its file.
const minFrozenBytes = 2 << 20

// canFreeze reports whether a heap.Writer loads the table. Its rows need no WAL and are frozen and all-visible at once,
// so neither an index build nor a vacuum writes their pages again.
func (l *loader) canFreeze(table *tableLoad) bool {
	_, isBinary := table.FormatSelectList()
	return !l.isLive && !table.hasRejectedRange.Load() && (isBinary || !slices.Contains(table.HasInexactText, true)) &&
		table.Statistics.TotalBytes >= min(minFrozenBytes, l.config.RangeBytes)
}

func (l *loader) openFrozenWriter(ctx context.Context, store *pgx.Conn, table *tableLoad) (err error) {
	table.pieceStart = time.Time{}
	table.frozen, err = heap.Open(ctx, store, heap.Config{
		Connect: l.connectStore, DataDirectory: l.config.DataDirectory, TableName: table.QualifiedName(), TableOID: table.StoreOID,
	})
	return err
}

// copyFrozenRows is the rowCopier of a table that has a heap.Writer.
func (t *tableLoad) copyFrozenRows(ctx context.Context, input io.Reader, target string, isBinary bool) (pgconn.CommandTag, error) {
	return t.frozen.CopyRows(ctx, input, strings.TrimPrefix(target, t.QualifiedName()), scan.FormatCopyOptions(isBinary))
}

// handleFrozenFailure restarts a table without its heap.Writer if err needs one of copyRange's treatments, which write or truncate the table.
func (l *loader) handleFrozenFailure(table *tableLoad, err error) error {
	if !pgclient.IsRowFailure(err) && !pgclient.IsOversizedRow(err) && !errors.As(err, &inexactRangeError{}) &&
		!errors.Is(err, heap.ErrUnsupported) && !errors.Is(err, scan.ErrTableUnreadable) {
		return err
	}
	l.config.Logger.Info("a table is copied again, through the store's WAL", "table", table.FormatName(), "reason", err)
	table.hasRejectedRange.Store(true)
	table.needsRetry.Store(true)
	return nil
}

// finishFiles follows the table's last range, and precedes every read of it.
func (t *tableLoad) finishFiles(ctx context.Context, store *pgx.Conn) error {
	if t.frozen == nil {
		return nil
	} else if err := t.frozen.Finish(ctx, store); err != nil {
		return fmt.Errorf("finish the files of table %s: %w", t.QualifiedName(), err)
	}
	return nil
}

// dropTemporaryTablesSQL drops those that a crash has left. They would block changes to the types of their columns.
const dropTemporaryTablesSQL = `DO $$ BEGIN
	EXECUTE (SELECT coalesce('DROP TABLE ' || string_agg(oid::regclass::text, ', '), '') FROM pg_class WHERE relpersistence = 't' AND relkind = 'r');
END $$`

// restoreFiles follows a start of the store, and gives each table the length that its record names.
func restoreFiles(ctx context.Context, store *pgx.Conn, directory string) error {
	if _, err := store.Exec(ctx, dropTemporaryTablesSQL); err != nil {
		return fmt.Errorf("drop the temporary tables of an interrupted seed: %w", err)
	}
	records, err := loadRecords(ctx, store)
	for _, record := range records {
		if err = heap.Restore(directory, record.FileEnds); errors.Is(err, heap.ErrFilesLost) {
			_, err = store.Exec(ctx, deleteRecordSQL, uint32(record.Table))
		}
		if err != nil {
			return fmt.Errorf("remove the unrecorded rows of table %d: %w", record.Table, err)
		}
	}
	return err
}
