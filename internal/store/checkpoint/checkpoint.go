// Package checkpoint starts the store's checkpoints by the estimated duration of its crash recovery.
//
// PostgreSQL starts them by the size of the WAL. But every checkpoint causes new page images, so a size that bounds
// the redo makes random updates checkpoint without a pause, also on a disk that is too slow to keep that bound.
package checkpoint

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/notify"
	"slipstream/internal/postgres"
)

const (
	period     = 200 * time.Millisecond
	maxTimeout = 15 * time.Minute
	// maxWALBacklogBytes is the unflushed WAL above which the disk counts as saturated.
	maxWALBacklogBytes = 112 << 20
	// maxUrgentWALBytes is more WAL than redoLimit admits, so it shows that the disk is slow.
	maxUrgentWALBytes = 1536 << 20
	// minWALMebibytes is the least max_wal_size with which the server starts: two of the store's segments.
	minWALMebibytes = 128
	// retainedWALMebibytes is min_wal_size.
	retainedWALMebibytes = 704
	maxWALMebibytes      = 8 << 10
)

// DeriveSettings returns the server's parameters between two checkpoints, for a file system that has freeBytes.
func DeriveSettings(freeBytes int64) map[string]string {
	return map[string]string{
		"max_wal_size":                 fmt.Sprintf("%dMB", min(max(freeBytes>>20/4, retainedWALMebibytes), maxWALMebibytes)),
		"min_wal_size":                 fmt.Sprintf("%dMB", retainedWALMebibytes),
		"checkpoint_completion_target": fmt.Sprint(completionTarget),
		"checkpoint_timeout":           fmt.Sprintf("%ds", maxTimeout/time.Second),
		"checkpoint_warning":           "0",
	}
}

// IsScheduledByUser reports whether userSettings say when checkpoints start, so that Schedule must not run.
func IsScheduledByUser(userSettings map[string]string) bool {
	for name := range userSettings {
		if strings.EqualFold(name, "max_wal_size") || strings.EqualFold(name, "checkpoint_timeout") {
			return true
		}
	}
	return false
}

// Schedule starts and paces the checkpoints of server, to which conn is connected, until ctx ends.
// In each period it passes the estimated duration of redo to reportRedoTime.
func Schedule(ctx context.Context, server *postgres.Server, conn *pgx.Conn, reportRedoTime func(time.Duration)) error {
	sampler := walSampler{directory: filepath.Join(server.DataDirectory(), "pg_wal")}
	var bufferCount, maxWALBytes int64
	if err := conn.QueryRow(ctx, `
		SELECT pg_size_bytes(current_setting('wal_segment_size')), pg_size_bytes($1),
			pg_size_bytes(current_setting('shared_buffers')) / current_setting('block_size')::int`,
		server.GetSettings()["max_wal_size"]).Scan(&sampler.segmentBytes, &maxWALBytes, &bufferCount); err != nil {
		return fmt.Errorf("read the store's WAL settings: %w", err)
	}
	var chooser policy
	// After a crash, the server's first checkpoint must leave the disk to the start of apply. The next call repeats a failed reset.
	defer func() { _ = server.OverrideSettings(nil) }()
	return notify.RepeatPeriodically(ctx, period, func() (err error) {
		observed := observation{maxWALBytes: maxWALBytes}
		var insertLSN, writeLSN int64
		if err := conn.QueryRow(ctx, `
			SELECT redo_lsn - '0/0', greatest(checkpoint_time, pg_postmaster_start_time()), pg_current_wal_flush_lsn() - '0/0', pg_current_wal_lsn() - '0/0', pg_current_wal_insert_lsn() - '0/0'
			FROM pg_control_checkpoint()`).Scan(&observed.redoLSN, &observed.redoStartTime, &observed.flushLSN, &writeLSN, &insertLSN); err != nil {
			return fmt.Errorf("read the store's WAL positions: %w", err)
		}
		if observed.walContents, err = sampler.estimateContents(observed.redoLSN, writeLSN); err != nil {
			return err
		}
		observed.time, observed.redoTime = time.Now(), observed.estimateRedoTime(bufferCount, chooser.pageWriteTime)
		observed.isWALBacklogged = insertLSN-observed.flushLSN > maxWALBacklogBytes
		if chooser.request != nil {
			if err := conn.QueryRow(ctx, `SELECT NOT EXISTS (SELECT FROM pg_stat_get_activity(NULL) WHERE wait_event = 'CheckpointerMain')`).Scan(&observed.isCheckpointRunning); err != nil {
				return fmt.Errorf("read the checkpointer's state: %w", err)
			}
		}
		reportRedoTime(observed.redoTime)
		return server.OverrideSettings(chooser.chooseSettings(observed))
	})
}

// RunBeforeRestart runs an immediate checkpoint, unless the disk is too slow for it to end before the restart.
// If the suspected hang was only that disk, the checkpoint would saturate it for a long time.
func RunBeforeRestart(ctx context.Context, conn *pgx.Conn) error {
	var walBytes int64
	if err := conn.QueryRow(ctx, "SELECT pg_current_wal_lsn() - redo_lsn FROM pg_control_checkpoint()").Scan(&walBytes); err != nil || walBytes > maxUrgentWALBytes {
		return err
	}
	_, err := conn.Exec(ctx, "CHECKPOINT")
	return err
}
