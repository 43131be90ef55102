package seed

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/datadir"
	"slipstream/internal/pgclient"
)

const (
	// pageHeaderBytes and heapPagesPerMapByte determine how many pages one page of a visibility map covers.
	pageHeaderBytes     = 24
	heapPagesPerMapByte = 4
)

// errFilesLost means that a table's files are shorter than its record says.
var errFilesLost = errors.New("the table's files lack pages that were on disk")

// fileEnd is the length of a heap, which is a table or its TOAST table, at the end of a piece.
type fileEnd struct {
	Relfilenode uint32 `json:"relfilenode"`
	// Path is relative to the data directory.
	Path      string `json:"path"`
	PageCount int64  `json:"page_count"`
}

// storeFiles changes the files of heaps to which nothing has been written through the WAL.
type storeFiles struct {
	directory                  string
	pageBytes, pagesPerSegment int64
}

func openStoreFiles(ctx context.Context, store *pgx.Conn, directory string) (files storeFiles, err error) {
	files.directory = directory
	err = store.QueryRow(ctx, "SELECT database_block_size, blocks_per_segment FROM pg_control_init()").Scan(&files.pageBytes, &files.pagesPerSegment)
	return files, err
}

// measureFileEnds returns the table's heap first.
func measureFileEnds(ctx context.Context, store *pgx.Conn, storeOID uint32) ([]fileEnd, error) {
	return pgclient.QueryRows(ctx, store, pgx.RowToStructByPos[fileEnd], `
		SELECT relfilenode, pg_relation_filepath(oid), pg_relation_size(oid) / current_setting('block_size')::bigint
		FROM pg_class WHERE oid IN ($1, (SELECT reltoastrelid FROM pg_class WHERE oid = $1)) ORDER BY relkind = 't'`, storeOID)
}

func (f storeFiles) getSegmentPath(path string, segmentIndex int64) string {
	if segmentIndex > 0 {
		path = fmt.Sprint(path, ".", segmentIndex)
	}
	return filepath.Join(f.directory, path)
}

// seal appends an empty page to each heap. A new session begins with the last page, so it writes none of the earlier ones.
func (f storeFiles) seal(ends []fileEnd) error {
	for _, end := range ends {
		if end.PageCount == 0 {
			continue
		}
		path, usedPageCount := f.getSegmentPath(end.Path, end.PageCount/f.pagesPerSegment), end.PageCount%f.pagesPerSegment
		if usedPageCount == 0 {
			if err := createSegment(path, f.getSegmentPath(end.Path, 0)); err != nil {
				return err
			}
		}
		if err := os.Truncate(path, (usedPageCount+1)*f.pageBytes); err != nil {
			return err
		}
	}
	return nil
}

// createSegment gives the file the owner of the first segment, because the server can have another account than this process.
func createSegment(path, firstPath string) error {
	var first syscall.Stat_t
	if err := syscall.Stat(firstPath, &first); err != nil {
		return fmt.Errorf("stat %s: %w", firstPath, err)
	}
	if err := os.WriteFile(path, nil, 0o600); err != nil {
		return err
	}
	return errors.Join(os.Chown(path, int(first.Uid), int(first.Gid)), datadir.SyncDirectory(filepath.Dir(path)))
}

// restore removes what was written after seal. The server must not have read these heaps since its start.
func (f storeFiles) restore(ends []fileEnd) error {
	for _, end := range ends {
		// A later page of the visibility map can be torn, or describe removed pages. The final vacuum writes it again.
		mapPageCount := end.PageCount / ((f.pageBytes - pageHeaderBytes) * heapPagesPerMapByte)
		if err := f.truncateFork(end.Path, end.PageCount); err != nil {
			return err
		}
		for suffix, pageCount := range map[string]int64{"_vm": mapPageCount, "_fsm": 0} {
			if err := f.truncateFork(end.Path+suffix, pageCount); err != nil && !errors.Is(err, errFilesLost) {
				return err
			}
		}
	}
	return f.seal(ends)
}

// truncateFork leaves the later segments in place and empty, as PostgreSQL does.
func (f storeFiles) truncateFork(path string, pageCount int64) error {
	for segmentIndex := int64(0); ; segmentIndex++ {
		byteCount := min(max(pageCount-segmentIndex*f.pagesPerSegment, 0), f.pagesPerSegment) * f.pageBytes
		file, err := os.OpenFile(f.getSegmentPath(path, segmentIndex), os.O_WRONLY, 0)
		if errors.Is(err, fs.ErrNotExist) && byteCount == 0 {
			return nil
		} else if errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("%w: %w", errFilesLost, err)
		} else if err != nil {
			return err
		}
		if err := errors.Join(shortenFile(file, byteCount), file.Close()); err != nil {
			return err
		}
	}
}

func shortenFile(file *os.File, byteCount int64) error {
	switch info, err := file.Stat(); {
	case err != nil:
		return err
	case info.Size() < byteCount:
		return fmt.Errorf("%w: %s has %d bytes, expected %d", errFilesLost, file.Name(), info.Size(), byteCount)
	case info.Size() == byteCount:
		return nil
	}
	return errors.Join(file.Truncate(byteCount), file.Sync())
}

// restoreFiles follows a start of the store, and gives each table the length that its record names.
func restoreFiles(ctx context.Context, store *pgx.Conn, directory string) error {
	files, err := openStoreFiles(ctx, store, directory)
	if err != nil {
		return err
	}
	records, err := loadRecords(ctx, store)
	for _, record := range records {
		if err = files.restore(record.FileEnds); errors.Is(err, errFilesLost) {
			_, err = store.Exec(ctx, deleteRecordSQL, uint32(record.Table))
		} else if err == nil && len(record.FileEnds) > 1 {
			err = rebuildToastIndex(ctx, store, record.FileEnds[1].Relfilenode)
		}
		if err != nil {
			return fmt.Errorf("remove the unrecorded rows of table %d: %w", record.Table, err)
		}
	}
	return err
}

func rebuildToastIndex(ctx context.Context, store *pgx.Conn, relfilenode uint32) error {
	name, err := pgclient.QueryValue[string](ctx, store, "SELECT pg_filenode_relation(0, $1)::text", relfilenode)
	if err == nil {
		_, err = store.Exec(ctx, "REINDEX TABLE "+name)
	}
	return err
}
