package capture

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"
)

// FileCheck is a commit at which pg_class has the content of a probe, provided that Snapshot sees every earlier commit.
type FileCheck struct {
	XID uint32
	// Snapshot has no Hash.
	Snapshot RoleSnapshot
}

// WriteFileCheck commits a transaction between two reads of pg_class. It returns nil if a published table's row was written between them,
// or if the content is not that of the connection's latest ProbeCatalogs.
func WriteFileCheck(ctx context.Context, primary *pgx.Conn) (*FileCheck, error) {
	var check FileCheck
	var versionBefore, versionAfter *string
	var batch pgx.Batch // One message, so that neither the network nor a paused relay separates the reads.
	batch.Queue("BEGIN ISOLATION LEVEL READ COMMITTED, READ WRITE")
	batch.Queue("SET LOCAL synchronous_commit = local")
	batch.Queue("SELECT slipstream.emit_file_check()").QueryRow(func(row pgx.Row) error { return row.Scan(&check.XID) })
	batch.Queue("SELECT slipstream.probe_published_class_rows()::text").QueryRow(func(row pgx.Row) error { return row.Scan(&versionBefore) })
	batch.Queue("COMMIT")
	batch.Queue(`SELECT slipstream.probe_published_class_rows()::text, pg_snapshot_xmax(s)::xid, ARRAY(SELECT pg_snapshot_xip(s)::xid)
		FROM pg_current_snapshot() s`).QueryRow(func(row pgx.Row) error {
		return row.Scan(&versionAfter, &check.Snapshot.NextXID, &check.Snapshot.RunningXIDs)
	})
	if err := primary.SendBatch(ctx, &batch).Close(); err != nil {
		if primary.PgConn().TxStatus() != 'I' {
			_ = primary.Close(ctx) // It is in a failed transaction.
		}
		return nil, fmt.Errorf("commit between two reads of pg_class: %w", err)
	}
	if versionBefore == nil || versionAfter == nil || *versionBefore != *versionAfter {
		return nil, nil
	}
	return &check, nil
}
