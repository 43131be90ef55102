// Package backup runs an online backup of a store, and knows the files and pages of a data directory. Base images and clones share it.
package backup

import (
	"context"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/change"
)

// FileList receives the parts of a backup, by their paths in the data directory.
type FileList interface {
	AddDirectory(path string)
	// AddFile adds the first size bytes of a file, which have to be read before Stop or, for the WAL, after it.
	AddFile(path string, size int64)
	AddContent(path string, content []byte)
}

// Backup is a running backup. It ends with its session. The caller keeps the WAL from StartLSN on.
type Backup struct {
	StartLSN change.Position

	conn                                  *pgx.Conn
	directory, firstSegment, stopFunction string
}

// Start begins a backup of the server in directory, and adds the data files to list. It waits for a checkpoint, which is paced unless isImmediate.
func Start(ctx context.Context, conn *pgx.Conn, directory string, majorVersion int, isImmediate bool, list FileList) (*Backup, error) {
	b, startFunction := &Backup{conn: conn, directory: directory, stopFunction: "pg_backup_stop(false)"}, "pg_backup_start('slipstream', $1::boolean)"
	if majorVersion < 15 {
		startFunction, b.stopFunction = "pg_start_backup('slipstream', $1::boolean, false)", "pg_stop_backup(false, false)"
	}
	// All types are exact, because users' implicit casts make others ambiguous.
	if err := conn.QueryRow(ctx, "SELECT lsn - '0/0'::pg_lsn, pg_walfile_name(lsn) FROM "+startFunction+" lsn", isImmediate).
		Scan((*uint64)(&b.StartLSN), &b.firstSegment); err != nil {
		return nil, err
	}
	return b, addDataFiles(ctx, list, directory)
}

// Stop ends the backup, and adds its label and its WAL to list. Recovery needs that WAL through the returned position.
func (b *Backup) Stop(ctx context.Context, list FileList) (stopLSN change.Position, _ error) {
	var lastSegment, label string
	if err := b.conn.QueryRow(ctx, "SELECT lsn - '0/0'::pg_lsn, pg_walfile_name(lsn - 1::numeric), labelfile FROM "+b.stopFunction).
		Scan((*uint64)(&stopLSN), &lastSegment, &label); err != nil {
		return 0, err
	}
	list.AddContent("backup_label", []byte(label))
	return stopLSN, addWAL(ctx, list, b.directory, b.firstSegment, lastSegment)
}
