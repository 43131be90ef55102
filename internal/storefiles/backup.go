package storefiles

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/change"
	"slipstream/internal/datadir"
	"slipstream/internal/scheduling"
	"slipstream/internal/store"
	"slipstream/internal/storefiles/backup"
	"slipstream/internal/storefiles/image"
)

// maxImageWorkers keep a backup short: the server logs page images during it, and the image includes that WAL.
const maxImageWorkers = 6

// FileCheck returns an error that wraps store.ErrDamaged if the files of the running store have lost pages.
type FileCheck func(context.Context, *pgx.Conn) error

// SaveSeed writes the first image of a store in memory that has been seeded at position.
func (m *Medium) SaveSeed(ctx context.Context, database string, history change.History, position change.Position) error {
	if _, err := m.prepareLog(history, position); err != nil || m.files == nil {
		return err
	}
	return m.writeImage(ctx, database, normalPriority, func(context.Context, *pgx.Conn) error { return nil })
}

// writeImage replaces the image with an online backup of the store. Apply continues meanwhile.
func (m *Medium) writeImage(ctx context.Context, database string, priority cpuPriority, checkFiles FileCheck) error {
	startTime := time.Now()
	writer, err := image.NewWriter(m.files.path, m.getImagePath())
	if err != nil {
		return err
	}
	// The end of the session ends the backup and drops its slot.
	err = store.UseDatabase(ctx, m.server, database, func(conn *pgx.Conn) error { return m.runBackup(ctx, conn, writer, priority, checkFiles) })
	if err = errors.Join(err, writer.Close()); err != nil {
		return fmt.Errorf("write the base image: %w", err)
	}
	fileBytes, storedBytes := m.manifest.GetSizes()
	m.logger.Info("wrote a base image", "position", m.manifest.Position, "file_bytes", fileBytes, "image_bytes", storedBytes,
		"written_bytes", writer.GetWrittenBytes(), "duration", time.Since(startTime).Round(time.Millisecond))
	m.log.TrimThrough(m.manifest.Position)
	return errors.Join(m.removeOtherLogs(), datadir.RemoveWithMarker(m.getPreviousPath(), markerName))
}

func (m *Medium) runBackup(ctx context.Context, conn *pgx.Conn, writer *image.Writer, priority cpuPriority, checkFiles FileCheck) error {
	// The slot keeps checkpoints from recycling the backup's WAL. All types are exact, because users' implicit casts make others ambiguous.
	if _, err := conn.Exec(ctx, "SELECT pg_create_physical_replication_slot($1::name, true, true)", fmt.Sprint("slipstream_image_", conn.PgConn().PID())); err != nil {
		return err
	}
	running, err := backup.Start(ctx, conn, m.files.path, m.server.Installation().MajorVersion, true, writer)
	if err != nil {
		return err
	}
	jobCount := min(max(scheduling.GetCount()/2, 1), maxImageWorkers)
	if err := writer.StoreFiles(ctx, jobCount, priority.runImageJob); err != nil {
		return err
	}
	// Recovery replays the WAL to the end of the backup, so the image has whatever has committed by now.
	var position change.Position
	var requests uint64
	m.runLocked(func() { position, requests = m.flushed, m.imageRequests })
	if _, err := running.Stop(ctx, writer); err != nil {
		return err
	}
	if err := writer.StoreFiles(ctx, jobCount, priority.runImageJob); err != nil {
		return err
	}
	// A file that is missing counts as dropped, which is true only if the session has kept its slot and nobody else has deleted files.
	if err := conn.Ping(ctx); err != nil {
		return err
	} else if !m.files.hasStore() {
		return fmt.Errorf("%s has been deleted", m.files.path)
	}
	// The previous image is the only repair for a lost page, and nothing would detect that loss after a restore of this one.
	if err := checkFiles(ctx, conn); err != nil {
		return err
	}
	// With this, a restore reaches the end of the log and so the image's position.
	if err := m.log.Sync(ctx); err != nil {
		return err
	}
	manifest, err := writer.Commit(position, m.logName)
	if err == nil {
		m.runLocked(func() {
			m.manifest, m.savedPosition, m.savedRequests, m.imageCount = manifest, position, requests, m.imageCount+1
		})
	}
	return err
}
