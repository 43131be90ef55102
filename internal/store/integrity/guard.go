// Package integrity detects damage to the files of the store that PostgreSQL does not.
package integrity

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"

	"slipstream/internal/datadir"
	"slipstream/internal/postgres"
	"slipstream/internal/rangeset"
	"slipstream/internal/store"
)

// Guard detects files of relations and of pg_xact that were truncated or removed, and pages that were zeroed.
// PostgreSQL reads both as a table with fewer rows, and no page checksum fails.
//
// Call InspectFiles before the server starts, CheckRelations after it has recovered, and then
// RecordSizes and ScrubPages periodically. Only those two, CheckZeroPages and VerifyFiles may be called concurrently.
type Guard struct {
	// IsLagging, if set, reports whether apply needs the disk. It is called by ScrubPages.
	IsLagging func() bool

	mutex  sync.Mutex
	server *postgres.Server
	record recordFile
	// isChecked is set from CheckRelations until the next InspectFiles.
	isChecked bool
	// redoLSN belongs to the latest completed checkpoint that RecordSizes has seen.
	redoLSN pglogrepl.LSN
	// recoveryStart is where the redo of the server's latest start began.
	recoveryStart walLocation
	wasShutDown   bool
	// hadNoOpenTransaction is set if the server was shut down without a prepared transaction.
	hadNoOpenTransaction bool
	// scrubQueue holds the paths that the current pass of ScrubPages has yet to finish.
	scrubQueue  []string
	reader      pageReader
	memoryBytes int64
}

// New returns a Guard that keeps its record at path. Without that file it expects nothing.
func New(server *postgres.Server, path string) *Guard {
	return &Guard{server: server, memoryBytes: postgres.GetMemoryBytes(), record: recordFile{path: path, guardRecord: guardRecord{Files: map[string]*fileRecord{}}}}
}

// relation is a committed, WAL-logged relation that has storage.
type relation struct {
	Path, Name   string
	AccessMethod string
	vacuumState
}

// listRelations returns the relations by path. It omits an index whose concurrent build is still writing without WAL.
func listRelations(ctx context.Context, conn *pgx.Conn) (map[string]relation, error) {
	rows, _ := conn.Query(ctx, `
		SELECT path, relname::text, coalesce(amname::text, ''), relpages::bigint, pg_stat_get_vacuum_count(c.oid) + pg_stat_get_autovacuum_count(c.oid)
		FROM pg_class c LEFT JOIN pg_am a ON a.oid = relam, pg_relation_filepath(c.oid) path
		WHERE relpersistence = 'p' AND path IS NOT NULL AND c.oid NOT IN (SELECT indexrelid FROM pg_index WHERE NOT indisready)`) // ForEachRow returns the error.
	relations := map[string]relation{}
	var row relation
	if _, err := pgx.ForEachRow(rows, []any{&row.Path, &row.Name, &row.AccessMethod, &row.CatalogPages, &row.VacuumCount}, func() error {
		relations[row.Path] = row
		return nil
	}); err != nil {
		return nil, fmt.Errorf("list the store's relations: %w", err)
	}
	return relations, nil
}

func (g *Guard) readControlFile(ctx context.Context) (redo walLocation, isShutDown bool, err error) {
	data, err := g.server.ReadControlData(ctx)
	if err != nil {
		return redo, false, err
	}
	if redo.LSN.Scan(data["Latest checkpoint's REDO location"]) != nil {
		return redo, false, fmt.Errorf("%w: pg_controldata reports no checkpoint: %.200s", store.ErrDamaged, fmt.Sprint(data))
	}
	redo.Segment = data["Latest checkpoint's REDO WAL file"]
	return redo, data.IsShutDown(), nil
}

// InspectFiles compares the files of the stopped server with the record, and stores the result for CheckRelations.
func (g *Guard) InspectFiles(ctx context.Context) error {
	g.isChecked, g.hadNoOpenTransaction, g.scrubQueue = false, false, nil
	if err := g.record.read(); err != nil || len(g.record.Files) == 0 {
		return err
	}
	redo, isShutDown, err := g.readControlFile(ctx)
	if err != nil {
		return err
	}
	g.recoveryStart, g.wasShutDown = redo, isShutDown
	prepared, err := os.ReadDir(g.getFilePath("pg_twophase"))
	g.hadNoOpenTransaction = isShutDown && err == nil && len(prepared) == 0
	losses := map[string]pageLoss{}
	for path, file := range g.record.Files {
		if file.applyCheckpoint(redo.LSN); !isShutDown {
			file.limitPages(file.DurablePages) // A power loss can discard the rest.
		}
		measured, err := measureFile(g.getFilePath(path))
		if err != nil {
			return err
		} else if measured.pageCount < file.Pages {
			losses[path] = newSizeLoss(measured.pageCount, file.Pages)
		}
	}
	// After a power loss, a file can have the size of any truncation since the checkpoint.
	if err := g.excludeTruncations(ctx, losses, redo); err != nil {
		return err
	}
	maps.Copy(losses, g.record.Losses)
	g.record.Losses = losses
	return g.record.write()
}

// CheckRelations returns an error that wraps store.ErrDamaged if InspectFiles found a short file whose relation
// exists in the recovered database. The others were dropped, rewritten or never durably created.
func (g *Guard) CheckRelations(ctx context.Context, conn *pgx.Conn) error {
	if g.isChecked {
		return nil
	}
	relations, err := listRelations(ctx, conn)
	if err != nil {
		return err
	}
	if err := g.reportLosses(g.record.Losses, relations); err != nil {
		return err
	}
	g.record.Losses = nil
	for path, file := range g.record.Files {
		measured, err := measureFile(g.getFilePath(path))
		if err != nil {
			return err
		}
		// Recovery repeats truncations, and restores only those later pages that were used.
		file.limitPages(max(measured.pageCount, 0))
	}
	if err := g.updateRecord(ctx, conn); err != nil {
		return err
	}
	g.isChecked = true
	return nil
}

// RecordSizes compares the files' sizes with the record, and updates it. It returns an error that wraps
// store.ErrDamaged if a file has shrunk without a cause. It does nothing until CheckRelations has passed.
func (g *Guard) RecordSizes(ctx context.Context, conn *pgx.Conn) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if !g.isChecked {
		return nil
	}
	return g.updateRecord(ctx, conn)
}

func (g *Guard) updateRecord(ctx context.Context, conn *pgx.Conn) error {
	if err := g.checkCommitLog(ctx, conn); err != nil {
		return err
	}
	var redoLSN, insertLSN pglogrepl.LSN
	var flush walLocation
	var checkpointTime time.Time
	if err := conn.QueryRow(ctx, `
		SELECT redo_lsn::text, checkpoint_time, flush_lsn::text, pg_walfile_name(flush_lsn)
		FROM pg_control_checkpoint(), pg_current_wal_flush_lsn() flush_lsn`).Scan(&redoLSN, &checkpointTime, &flush.LSN, &flush.Segment); err != nil {
		return fmt.Errorf("read the store's checkpoint: %w", err)
	}
	// VACUUM logs a truncation, executes it, and then updates the catalog. Unless one is between
	// those steps, the relations and sizes that are read next reflect every truncation before flush.
	var isTruncating bool
	if err := conn.QueryRow(ctx, "SELECT EXISTS (SELECT FROM pg_stat_progress_vacuum WHERE phase IN ('truncating heap', 'performing final cleanup'))").Scan(&isTruncating); err != nil {
		return fmt.Errorf("read the progress of the store's vacuums: %w", err)
	}
	relations, err := listRelations(ctx, conn)
	if err != nil {
		return err
	}
	maps.DeleteFunc(g.record.Files, func(path string, _ *fileRecord) bool { return relations[path].Path == "" })
	measurements, losses, err := g.measureRelations(relations)
	if err != nil {
		return err
	}
	if err := g.checkLosses(ctx, conn, losses); err != nil {
		return err
	}
	if err := g.syncNewFiles(ctx, measurements, checkpointTime); err != nil {
		return err
	}
	if err := conn.QueryRow(ctx, "SELECT pg_current_wal_insert_lsn()::text").Scan(&insertLSN); err != nil {
		return fmt.Errorf("read the end of the store's WAL: %w", err)
	}
	for path, measured := range measurements {
		file := g.record.Files[path]
		if file == nil {
			file = &fileRecord{vacuumState: relations[path].vacuumState}
			g.record.Files[path] = file
		}
		file.applyCheckpoint(redoLSN)
		file.applyObservation(relations[path], measured, insertLSN)
		if redoLSN != g.redoLSN {
			file.restartGapReading()
		}
	}
	g.redoLSN = redoLSN
	if !isTruncating || g.record.WALStart == (walLocation{}) {
		g.record.WALStart = flush
	}
	if g.isChecked {
		return g.record.writeIfDue()
	}
	return g.record.write()
}

// measureRelations returns the files that exist, and the recorded pages that are missing at their ends.
func (g *Guard) measureRelations(relations map[string]relation) (map[string]*measurement, map[string]pageLoss, error) {
	measurements, losses := map[string]*measurement{}, map[string]pageLoss{}
	for path := range relations {
		measured, err := measureFile(g.getFilePath(path))
		if err != nil {
			return nil, nil, err
		} else if measured.pageCount != missingFilePages {
			measurements[path] = &measured
		}
		file := g.record.Files[path]
		switch {
		case file == nil:
		case measured.pageCount < file.Pages:
			losses[path] = newSizeLoss(measured.pageCount, file.Pages)
		case len(file.UsedPages) > 0 && !measured.getModificationTime().Equal(file.modificationTime):
			// A file that was truncated and has grown again does not have its old last page on disk yet.
			end := file.UsedPages[len(file.UsedPages)-1].End
			if err := g.findZeroedPage(path, rangeset.NewRange(end-1, end), losses); err != nil {
				return nil, nil, err
			}
		}
	}
	return measurements, losses, nil
}

// syncNewFiles makes the measured size durable for files without a record, and for all files after a clean shutdown. No other
// file is synced: its growth counts as durable after the next checkpoint, which a sync after a crash would have to wait for.
func (g *Guard) syncNewFiles(ctx context.Context, measurements map[string]*measurement, checkpointTime time.Time) error {
	directories := map[string]bool{}
	for path, measured := range measurements {
		if (g.isChecked || !g.wasShutDown) && g.record.Files[path] != nil {
			continue
		}
		directory := filepath.Dir(g.getFilePath(path))
		if err := errors.Join(ctx.Err(), syncSegments(directory, measured.segments, checkpointTime)); err != nil {
			return err
		}
		measured.isDurable, directories[directory] = true, true
	}
	for directory := range directories {
		if err := datadir.SyncDirectory(directory); err != nil {
			return err
		}
	}
	return nil
}

func (g *Guard) getFilePath(relativePath string) string {
	return filepath.Join(g.server.DataDirectory(), relativePath)
}
