package pgoutput

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/change"
	"slipstream/internal/primary"
)

const (
	statusBatchSize       = 50_000
	queryTimeout          = 10 * time.Second
	walSenderQueryTimeout = 2 * time.Second
)

// statusSQL returns the server's start time, the ids in $1 that have aborted, and one that is too
// old to have a status. It widens each id with the epoch of the nearest 64-bit id.
const statusSQL = `
WITH latest AS (SELECT pg_snapshot_xmax(pg_current_snapshot())::text::int8 AS full_xid),
statuses AS MATERIALIZED (
    SELECT xid, pg_xact_status((full_xid + ((xid - full_xid + 2147483648) & 4294967295) - 2147483648)::text::xid8) AS status
    FROM latest, unnest($1::int8[]) xid)
SELECT extract(epoch FROM pg_postmaster_start_time())::text,
       coalesce(array_agg(xid) FILTER (WHERE status = 'aborted'), '{}'), min(xid) FILTER (WHERE status IS NULL)
FROM statuses`

// rowTypeSQL returns whether a type in $1 is or contains a row type, or has been dropped. It follows only references that no DDL changes.
const rowTypeSQL = `
WITH RECURSIVE used(oid) AS (
    SELECT unnest($1::oid[])
    UNION
    SELECT part.oid FROM used JOIN pg_type t USING (oid), LATERAL (
        SELECT t.typbasetype UNION ALL SELECT t.typelem
        UNION ALL SELECT rngsubtype FROM pg_range WHERE t.oid IN (rngtypid, rngmultitypid)) part(oid)
    WHERE part.oid <> 0)
SELECT bool_or(coalesce(typtype = 'c', true)) FROM used LEFT JOIN pg_type USING (oid)`

// inspector asks the primary, on an ordinary connection, what the replication stream does not say.
// It lives for one call of Source.Run, whose context it holds.
type inspector struct {
	ctx     context.Context
	session *primary.Session
	server  serverState
	// walSenderPID is the process id of the replication connection's backend.
	walSenderPID uint32
	wal          walWindow
}

// findAborted implements primaryInspector.
//
// A commit can be decoded while pg_xact_status still reports it as in progress, for as long as it
// waits for a synchronous standby. That needs no wait here: a backend records a subtransaction's
// abort before it writes the commit record, so whatever has not aborted by then survives.
func (i *inspector) findAborted(xids iter.Seq[uint32]) (map[uint32]bool, error) {
	aborted := map[uint32]bool{}
	var batch []int64
	for xid := range xids {
		if batch = append(batch, int64(xid)); len(batch) == statusBatchSize {
			if err := i.collectAborted(batch, aborted); err != nil {
				return nil, err
			}
			batch = batch[:0]
		}
	}
	if len(batch) == 0 {
		return aborted, nil
	}
	return aborted, i.collectAborted(batch, aborted)
}

func (i *inspector) collectAborted(xids []int64, aborted map[uint32]bool) error {
	var startTime string
	var abortedXIDs []int64
	var truncatedXID *int64
	err := i.session.Run(i.ctx, queryTimeout, func(ctx context.Context, conn *pgx.Conn) error {
		return conn.QueryRow(ctx, statusSQL, xids).Scan(&startTime, &abortedXIDs, &truncatedXID)
	})
	switch {
	case err != nil:
		return fmt.Errorf("read the status of %d transactions: %w", len(xids), err)
	case startTime != i.server.startTime:
		return fmt.Errorf("the primary restarted or failed over: its start time changed from %s to %s", i.server.startTime, startTime)
	case truncatedXID != nil:
		return fmt.Errorf("%w: the primary no longer has the status of transaction %d", change.ErrGap, *truncatedXID)
	}
	for _, xid := range abortedXIDs {
		aborted[uint32(xid)] = true
	}
	return nil
}

// isOrphaned implements primaryInspector. A crash also ends the replication connection, so only a
// transaction that was complete when this one began needs a query.
func (i *inspector) isOrphaned(xid uint32) (bool, error) {
	// TRUNCATE of a locked, partitioned table without partitions assigns its subtransaction no id.
	// The server queues the record under transaction 0, which has no rows and never commits.
	if xid == 0 {
		return true, nil
	}
	if int32(xid-i.server.snapshotXmax) >= 0 {
		return false, nil
	}
	aborted, err := i.findAborted(slices.Values([]uint32{xid}))
	return aborted[xid], err
}

// containsRowType implements primaryInspector.
func (i *inspector) containsRowType(typeOIDs []uint32) (hasRowType bool, err error) {
	err = i.session.Run(i.ctx, queryTimeout, func(ctx context.Context, conn *pgx.Conn) error {
		return conn.QueryRow(ctx, rowTypeSQL, typeOIDs).Scan(&hasRowType)
	})
	if err != nil {
		return false, fmt.Errorf("read the types with the OIDs %d: %w", typeOIDs, err)
	}
	return hasRowType, nil
}

// isWALSenderBusy reports whether the walsender is alive and has read no status update that was
// sent after since. An idle walsender that receives none exits, and one that receives them replies,
// so silence is then caused by its work and not by the network.
func (i *inspector) isWALSenderBusy(since time.Time) bool {
	var busy bool
	err := i.session.Run(i.ctx, walSenderQueryTimeout, func(ctx context.Context, conn *pgx.Conn) error {
		// reply_time is the client's timestamp, so no clocks are compared.
		return conn.QueryRow(ctx, `
			SELECT extract(epoch FROM pg_postmaster_start_time())::text = $1
			   AND EXISTS (SELECT FROM pg_stat_replication WHERE pid = $2 AND coalesce(reply_time < $3, true))`,
			i.server.startTime, int64(i.walSenderPID), since).Scan(&busy)
	})
	return err == nil && busy
}
