package heap

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"sync"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"slipstream/internal/pgclient"
)

// ErrUnsupported means that the table has to be truncated, and loaded by ordinary statements.
var ErrUnsupported = errors.New("the table cannot be loaded page by page")

// Config names a table of a server on this machine.
type Config struct {
	// Connect opens a superuser's session.
	Connect       func(context.Context) (*pgx.Conn, error)
	DataDirectory string
	// TableName is quoted and qualified.
	TableName string
	TableOID  uint32
}

// Writer appends rows to a table. CopyRows may be called concurrently, and the other methods only while no call is running.
type Writer struct {
	config Config
	// ends and forks have the table, and then its TOAST table if it has one.
	ends  []FileEnd
	forks []*fork
	// layout has no counts.
	layout relocator

	mutex sync.Mutex
	idle  []*stager
}

const layoutSQL = `
SELECT reltoastrelid, (SELECT max_toast_chunk_size FROM pg_control_init()), (
	SELECT coalesce(json_agg(json_build_object('Length', attlen, 'Alignment', 1 << (strpos('csid', attalign::text) - 1)) ORDER BY attnum), '[]')
	FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0)
FROM pg_class c WHERE oid = $1`

// Open continues after the pages that the table's files have: none, or those that Sync has confirmed to an earlier Writer.
func Open(ctx context.Context, conn *pgx.Conn, config Config) (_ *Writer, err error) {
	w := &Writer{config: config}
	if w.ends, err = measureFileEnds(ctx, conn, config.TableName); err != nil {
		return nil, err
	}
	for _, end := range w.ends {
		path := filepath.Join(config.DataDirectory, end.Path)
		w.forks = append(w.forks, &fork{path: path, ownerPath: path, syncedCount: end.PageCount, pageCount: end.PageCount})
	}
	return w, conn.QueryRow(ctx, layoutSQL, config.TableOID).Scan(&w.layout.toastOID, &w.layout.chunkBytes, &w.layout.attributes)
}

// measureFileEnds returns the table's heap first.
func measureFileEnds(ctx context.Context, conn *pgx.Conn, tableName string) ([]FileEnd, error) {
	return pgclient.QueryRows(ctx, conn, pgx.RowToStructByPos[FileEnd], `
		SELECT h.relfilenode, pg_relation_filepath(h.oid), pg_relation_size(h.oid) / current_setting('block_size')::bigint
		FROM pg_class c JOIN pg_class h ON h.oid = ANY (ARRAY[c.oid, c.reltoastrelid]) WHERE c.oid = $1::text::regclass ORDER BY h.relkind = 't'`, tableName)
}

// CopyRows appends the rows that COPY FROM STDIN reads from input. columnList is empty or in parentheses, like options.
func (w *Writer) CopyRows(ctx context.Context, input io.Reader, columnList, options string) (tag pgconn.CommandTag, err error) {
	staged := w.takeIdleStager()
	if staged == nil {
		if staged, err = w.openStager(ctx); err != nil {
			return tag, err
		}
	}
	if tag, err = staged.stageRows(ctx, input, fmt.Sprintf("COPY %s %s FROM STDIN %s", stagingTable, columnList, options)); err == nil {
		err = w.appendStagedRows(staged, tag.RowsAffected())
	}
	if err == nil {
		_, err = staged.conn.Exec(ctx, "COMMIT")
	}
	if err != nil {
		staged.close()
		return tag, err
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.idle = append(w.idle, staged)
	return tag, nil
}

func (w *Writer) takeIdleStager() (staged *stager) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if last := len(w.idle) - 1; last >= 0 {
		staged, w.idle = w.idle[last], w.idle[:last]
	}
	return staged
}

func (w *Writer) appendStagedRows(staged *stager, rowCount int64) error {
	rows, chunks := w.layout, relocator{}
	err := staged.heaps[0].appendPages(w.forks[0], &rows, staged.buffer)
	if err == nil && rows.referencedChunkCount > 0 {
		err = staged.heaps[1].appendPages(w.forks[1], &chunks, staged.buffer)
	}
	if err == nil && (rows.rowCount != rowCount || chunks.rowCount != rows.referencedChunkCount) {
		return fmt.Errorf("%w: the temporary files have %d of %d rows and %d of %d TOAST chunks", ErrUnsupported, rows.rowCount, rowCount, chunks.rowCount, rows.referencedChunkCount)
	}
	return err
}

// Sync makes the rows durable, and returns the lengths for Restore.
func (w *Writer) Sync() (ends []FileEnd, err error) {
	for index, written := range w.forks {
		if w.ends[index].PageCount, err = written.sync(); err != nil {
			return nil, err
		}
	}
	return slices.Clone(w.ends), nil
}

// Finish follows the last rows, and makes the table durable and usable.
func (w *Writer) Finish(ctx context.Context, conn *pgx.Conn) error {
	ends, err := w.Sync()
	for index := 0; index < len(ends) && err == nil; index++ {
		err = w.forks[index].writeVisibilityMap(ends[index].PageCount)
	}
	if err != nil || len(ends) == 1 {
		return err
	}
	// Restore can have removed all chunks that an earlier Finish has indexed.
	hasEntries, err := pgclient.QueryValue[bool](ctx, conn, "SELECT pg_indexes_size($1::oid) > $2", w.layout.toastOID, pageBytes)
	if err == nil && (hasEntries || ends[1].PageCount > 0) {
		_, err = conn.Exec(ctx, "REINDEX TABLE "+w.config.TableName)
	}
	return err
}

// Close ends the sessions, which a later CopyRows opens again.
func (w *Writer) Close() {
	for _, staged := range w.idle {
		staged.close()
	}
	w.idle = nil
}
