package heap

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"slipstream/internal/pgclient"
	"slipstream/internal/primary"
	"slipstream/internal/storefiles/backup"
)

const (
	stagingTable = "pg_temp.staged_rows"
	// bufferCount is the session's temp_buffers.
	bufferCount = 128
	// No command writes a temporary table's buffers, so a scan of this many empty pages evicts them. A buffer survives at most five
	// revolutions of the clock hand, and all but bufferCount of the pages advance it.
	evictionPageCount = 7 * bufferCount
	// chunkPageCount pages are relocated at a time, and stay in the CPU's cache meanwhile.
	chunkPageCount = 64
)

// stagingSQL returns the statements that create stagingTable for table $1, or no row if the table is unsupported. A dropped or virtual
// column is null in each row. COPY would apply type modifiers to values that the source has stored without them, so only generated columns
// keep theirs. The others are removed after the expressions are parsed, which would otherwise get a cast to their column's modifier.
const stagingSQL = `
SELECT format('CREATE TABLE ` + stagingTable + ` (%s) USING heap WITH (%s) ON COMMIT DELETE ROWS;', concat_ws(', ', (
		SELECT string_agg(CASE WHEN attisdropped OR attgenerated = 'v' THEN format('%I integer', attname) ELSE concat_ws(' ',
			quote_ident(attname), format_type(atttypid, atttypmod),
			'COLLATE ' || nullif(attcollation, 0)::regcollation::text, CASE WHEN attnotnull THEN 'NOT NULL' END,
			(SELECT format('GENERATED ALWAYS AS (%s) STORED', pg_get_expr(adbin, adrelid)) FROM pg_attrdef WHERE (adrelid, adnum, attgenerated) = (attrelid, attnum, 's')))
			END, ', ' ORDER BY attnum)
		FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0), 'CHECK (' || pg_get_partition_constraintdef(c.oid) || ')'),
	array_to_string(ARRAY['autovacuum_enabled=off'] || ARRAY(SELECT o FROM unnest(reloptions) o WHERE o ~ '^(fillfactor|toast_tuple_target)=\d+$'), ', '))
	|| format('UPDATE pg_attribute s SET attstorage = t.attstorage, attcompression = t.attcompression FROM pg_attribute t
		WHERE s.attrelid = %1$L::regclass AND t.attrelid = %2$s AND s.attnum = t.attnum AND (s.attlen, t.attlen) = (-1, -1);
		UPDATE pg_attribute SET atttypmod = -1 WHERE attrelid = %1$L::regclass AND atttypmod >= 0 AND attgenerated <> ''s'';', '` + stagingTable + `', c.oid)
FROM pg_class c WHERE oid = $1 AND relam = (SELECT oid FROM pg_am WHERE amname = 'heap')
	AND NOT EXISTS (SELECT FROM pg_index WHERE indrelid = c.oid)
	AND NOT EXISTS (SELECT FROM pg_attrdef WHERE adrelid = c.oid AND strpos(adbin::text, ':varattno -') > 0)`

// stager is a session with a temporary table that has the layout of a Writer's.
type stager struct {
	conn *pgx.Conn
	// heaps are the temporary table and, if it has one, its TOAST table.
	heaps  []*stagedHeap
	buffer []byte
}

// stagedHeap keeps its files open, because ext4 writes a file to disk that was truncated and is then closed with new data.
type stagedHeap struct {
	path     string
	segments []*os.File
}

func (w *Writer) openStager(ctx context.Context) (_ *stager, err error) {
	s := &stager{buffer: make([]byte, chunkPageCount*pageBytes)}
	if s.conn, err = w.config.Connect(ctx); err != nil {
		return nil, err
	}
	if err := s.createTables(ctx, w.config); err != nil {
		s.close()
		return nil, fmt.Errorf("create a temporary table with the layout of %s: %w", w.config.TableName, err)
	}
	return s, nil
}

func (s *stager) createTables(ctx context.Context, config Config) error {
	statements, err := pgclient.QueryValue[string](ctx, s.conn, stagingSQL, config.TableOID)
	if errors.Is(err, pgx.ErrNoRows) {
		return fmt.Errorf("%w: it has an index, another access method than heap, or a column that depends on tableoid", ErrUnsupported)
	} else if err != nil {
		return err
	}
	if _, err := s.conn.Exec(ctx, fmt.Sprintf("SET temp_buffers = %d; SET temp_tablespaces = ''; CREATE TABLE pg_temp.eviction () USING heap; ", bufferCount)+statements); err != nil {
		return err
	}
	evictionPath, err := pgclient.QueryValue[string](ctx, s.conn, "SELECT pg_relation_filepath('pg_temp.eviction')")
	if err != nil {
		return err
	}
	ends, err := measureFileEnds(ctx, s.conn, stagingTable)
	for _, end := range ends {
		s.heaps = append(s.heaps, &stagedHeap{path: filepath.Join(config.DataDirectory, end.Path)})
	}
	return errors.Join(err, useSegments(filepath.Join(config.DataDirectory, evictionPath), os.O_WRONLY, 0, evictionPageCount, func(file *os.File, _, byteCount int64) error {
		return file.Truncate(byteCount)
	}))
}

// stageRows leaves a transaction open, whose commit empties the table.
func (s *stager) stageRows(ctx context.Context, input io.Reader, copyStatement string) (tag pgconn.CommandTag, err error) {
	if _, err := s.conn.Exec(ctx, "BEGIN"); err != nil {
		return tag, err
	}
	if tag, err = s.conn.PgConn().CopyFrom(ctx, input, copyStatement); err == nil {
		_, err = s.conn.Exec(ctx, "TABLE pg_temp.eviction")
	}
	return tag, err
}

// appendPages appends the staged pages to destination, and returns once the disk has them.
func (h *stagedHeap) appendPages(destination *fork, relocated *relocator, buffer []byte) error {
	pageCount, err := h.countUsedPages(buffer)
	if err != nil {
		return err
	}
	first, err := destination.reserve(pageCount)
	// A segment has a whole number of chunks.
	for start := int64(0); start < pageCount && err == nil; start += chunkPageCount {
		chunk := buffer[:min(chunkPageCount, pageCount-start)*pageBytes]
		if err := h.readPages(start, chunk); err != nil {
			return err
		}
		for index := range int64(len(chunk)) / pageBytes {
			if err := relocated.relocatePage((*page)(chunk[index*pageBytes:]), uint32(first+start+index)); err != nil {
				return fmt.Errorf("%w: %w", ErrUnsupported, err)
			}
		}
		err = destination.writePages(first+start, chunk)
	}
	if err != nil {
		return err
	}
	return destination.waitForWriteback(first, pageCount)
}

// countUsedPages excludes the empty pages by which the server has extended the heap in advance.
func (h *stagedHeap) countUsedPages(buffer []byte) (pageCount int64, _ error) {
	for index := 0; pageCount == int64(index)*backup.SegmentPages; index++ {
		if index == len(h.segments) {
			file, err := os.Open(formatSegmentPath(h.path, pageCount))
			if errors.Is(err, os.ErrNotExist) && index > 0 {
				break
			} else if err != nil {
				return 0, err
			}
			h.segments = append(h.segments, file)
		}
		info, err := h.segments[index].Stat()
		if err != nil {
			return 0, err
		}
		pageCount += info.Size() / pageBytes
	}
	for ; pageCount > 0; pageCount-- {
		if err := h.readPages(pageCount-1, buffer[:pageBytes]); err != nil || !backup.IsPageNew((*page)(buffer)) {
			return pageCount, err
		}
	}
	return 0, nil
}

func (h *stagedHeap) readPages(first int64, pages []byte) error {
	_, err := h.segments[first/backup.SegmentPages].ReadAt(pages, getSegmentOffset(first))
	return err
}

func (s *stager) close() {
	primary.Close(s.conn)
	for _, staged := range s.heaps {
		for _, file := range staged.segments {
			_ = file.Close() // It was only read.
		}
	}
}
