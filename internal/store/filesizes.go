package store

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/datadir"
	"slipstream/internal/postgres"
)

const (
	sizeRecordVersion = 1
	pageBytes         = 8 << 10
	segmentBytes      = 1 << 30
	// missingFileBytes is the size of a relation that has no file.
	missingFileBytes = -1
)

// walLocation is a position in the store's own WAL, with the name of the file that holds it.
type walLocation struct {
	LSN     string `json:"lsn"`
	Segment string `json:"segment"`
}

// sizeBounds holds a lower bound in bytes for each relation's main fork, by its path in the data
// directory. Only a truncation that the WAL records after Start can take a file below its bound.
type sizeBounds struct {
	Start walLocation      `json:"start"`
	Bytes map[string]int64 `json:"bytes"`
}

// sizeRecord is the content of a SizeGuard's file.
type sizeRecord struct {
	Version int `json:"version"`
	// Synced holds after any crash. It starts at a checkpoint's redo point; recovery restores later growth.
	Synced sizeBounds `json:"synced"`
	// Observed is more recent, but holds only after a shutdown checkpoint.
	Observed sizeBounds `json:"observed"`
	// ShortFiles is the result of InspectFiles. It is stored because recovery can extend a short file with empty pages.
	ShortFiles map[string]shortFile `json:"short_files,omitempty"`
}

// SizeGuard detects relation files that were truncated or removed while the server was down.
// PostgreSQL reads such a file as a smaller table, and no page checksum fails.
//
// Call InspectFiles before the server starts, CheckRelations after it has recovered, and then
// RecordSizes periodically. It is not safe for concurrent use.
type SizeGuard struct {
	server *postgres.Server
	path   string
	record sizeRecord
	// isChecked is set from CheckRelations until the next InspectFiles.
	isChecked bool
	// previousFlush is where the WAL ended at the previous RecordSizes.
	previousFlush walLocation
}

// NewSizeGuard returns a SizeGuard that keeps its record at path. Without that file it expects nothing.
func NewSizeGuard(server *postgres.Server, path string) *SizeGuard {
	return &SizeGuard{server: server, path: path}
}

func (g *SizeGuard) readRecord() error {
	g.record = sizeRecord{Version: sizeRecordVersion}
	content, err := os.ReadFile(g.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if err := json.Unmarshal(content, &g.record); err != nil {
		return fmt.Errorf("%w: read %s: %w", ErrDamaged, g.path, err)
	}
	if g.record.Version != sizeRecordVersion {
		return fmt.Errorf("%w: %s has version %d, expected %d", ErrDamaged, g.path, g.record.Version, sizeRecordVersion)
	}
	return nil
}

func (g *SizeGuard) writeRecord(record sizeRecord) error {
	record.Version = sizeRecordVersion
	if err := datadir.WriteJSON(g.path, record); err != nil {
		return err
	}
	g.record = record
	return nil
}

// relation is a committed, WAL-logged relation that has storage.
type relation struct {
	Path, Name string
	// PageCount is the size that the latest VACUUM, ANALYZE or index build found.
	PageCount int64
}

func listRelations(ctx context.Context, conn *pgx.Conn) ([]relation, error) {
	rows, _ := conn.Query(ctx, `
		SELECT path, relname::text, relpages::bigint FROM pg_class, pg_relation_filepath(oid) path
		WHERE relpersistence = 'p' AND path IS NOT NULL`) // CollectRows returns the error.
	return pgx.CollectRows(rows, pgx.RowToStructByPos[relation])
}

// RecordSizes updates the bounds. It does nothing until CheckRelations has passed.
func (g *SizeGuard) RecordSizes(ctx context.Context, conn *pgx.Conn) error {
	if !g.isChecked {
		return nil
	}
	var redo, flush walLocation
	var checkpointTime time.Time
	if err := conn.QueryRow(ctx, `
		SELECT redo_lsn::text, redo_wal_file, checkpoint_time, flush_lsn::text, pg_walfile_name(flush_lsn)
		FROM pg_control_checkpoint(), pg_current_wal_flush_lsn() flush_lsn`).
		Scan(&redo.LSN, &redo.Segment, &checkpointTime, &flush.LSN, &flush.Segment); err != nil {
		return fmt.Errorf("read the store's checkpoint: %w", err)
	}
	relations, err := listRelations(ctx, conn)
	if err != nil {
		return fmt.Errorf("list the store's relations: %w", err)
	}
	// A truncation is logged before it is executed, so one that is still running precedes flush.
	next := sizeRecord{Synced: sizeBounds{redo, map[string]int64{}}, Observed: sizeBounds{g.previousFlush, map[string]int64{}}}
	if g.previousFlush == (walLocation{}) {
		next.Observed.Start = redo
	}
	directories := map[string]bool{}
	for _, listed := range relations {
		size, segments, err := g.measureFile(listed.Path)
		if err != nil {
			return err
		} else if size == missingFileBytes {
			continue // It has just been dropped.
		}
		syncedSize, isKnown := g.record.Synced.Bytes[listed.Path]
		if !isKnown || redo != g.record.Synced.Start {
			directory := filepath.Dir(filepath.Join(g.server.DataDirectory(), listed.Path))
			if err := errors.Join(ctx.Err(), syncSegments(directory, segments, checkpointTime)); err != nil {
				return err
			}
			syncedSize, directories[directory] = size, true
		}
		next.Synced.Bytes[listed.Path], next.Observed.Bytes[listed.Path] = min(syncedSize, size), size
	}
	for directory := range directories {
		if err := datadir.SyncDirectory(directory); err != nil {
			return err
		}
	}
	if len(directories) > 0 || next.Observed.Start.Segment != g.record.Observed.Start.Segment || !maps.Equal(next.Observed.Bytes, g.record.Observed.Bytes) {
		if err := g.writeRecord(next); err != nil {
			return err
		}
	}
	g.previousFlush = flush
	return nil
}

// measureFile returns the size that the server would find: it stops at the first segment that is not full.
func (g *SizeGuard) measureFile(relationPath string) (size int64, segments []fs.FileInfo, err error) {
	firstPath := filepath.Join(g.server.DataDirectory(), relationPath)
	for path := firstPath; ; path = fmt.Sprintf("%s.%d", firstPath, len(segments)) {
		segment, err := os.Stat(path)
		switch {
		case errors.Is(err, fs.ErrNotExist) && len(segments) == 0:
			return missingFileBytes, nil, nil
		case errors.Is(err, fs.ErrNotExist):
			return size, segments, nil
		case err != nil:
			return 0, nil, err
		}
		size, segments = size+segment.Size()/pageBytes*pageBytes, append(segments, segment)
		if segment.Size() < segmentBytes {
			return size, segments, nil
		}
	}
}

// syncSegments makes the segments durable, except those that the checkpoint begun at checkpointTime has.
func syncSegments(directory string, segments []fs.FileInfo, checkpointTime time.Time) error {
	for _, segment := range segments {
		// Both times come from coarse clocks.
		if segment.ModTime().Before(checkpointTime.Add(-time.Second)) {
			continue
		}
		file, err := os.Open(filepath.Join(directory, segment.Name()))
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return err
		}
		err = file.Sync()
		_ = file.Close()
		if err != nil {
			// The kernel may report a lost write only once, so the server would not learn of it.
			return fmt.Errorf("%w: %w", ErrDamaged, err)
		}
	}
	return nil
}
