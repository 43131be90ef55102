package scan

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/change"
	"slipstream/internal/primary"
)

const (
	// locateRoundTime is the time for which attempts share the position after which a relay examines the commits.
	locateRoundTime     = time.Second
	locateRetryInterval = 500 * time.Millisecond
	writerPollInterval  = 20 * time.Millisecond
)

// Locator returns the position whose state snapshot shows, or 0 if there is none.
type Locator func(ctx context.Context, history change.History, snapshot *change.Snapshot) (change.Position, error)

// sensitiveRelationsSQL selects the relations whose open writers a snapshot of the whole database must await. A rename of an
// enum label or a change of a composite type waits for no writer for long, so their rows can have an earlier format.
// The same goes for the descriptions in uncommitted DDL, and for values that are generated with a user's text search object.
const sensitiveRelationsSQL = `slipstream.find_type_users(ARRAY(SELECT oid FROM pg_type WHERE oid >= 16384 AND typtype IN ('e', 'c')))
	|| ARRAY(SELECT coalesce(adrelid, objid) FROM pg_depend LEFT JOIN pg_attrdef a ON classid = a.tableoid AND objid = a.oid
		WHERE refclassid IN ('pg_ts_config'::regclass, 'pg_ts_dict'::regclass) AND (adrelid IS NOT NULL OR objsubid > 0))
	|| 'slipstream.schema_change'::regclass::oid`

// blockerSQL tests whether one of the writers %[2]s, or a prepared transaction, whose identifier may have changed, is still open.
const blockerSQL = `SELECT EXISTS (SELECT ` + writerLocksSQL + ` AND (l.virtualtransaction = ANY ('%[2]s'::text[]) OR l.pid IS NULL))`

// activeSQL lists the transactions that can have written their commit record without being visible yet. A backend
// that waits for its client, for a lock or in pg_sleep has not, and one of another database is irrelevant.
const activeSQL = `
SELECT ARRAY(SELECT l.transactionid FROM pg_locks l WHERE l.locktype = 'transactionid' AND l.mode = 'ExclusiveLock' AND l.granted AND NOT EXISTS (
    SELECT FROM pg_stat_activity a WHERE a.pid = l.pid AND (a.datname <> current_database() OR a.backend_type = 'client backend'
        AND (a.state = 'idle in transaction' OR a.wait_event_type = 'Lock' OR a.wait_event IN ('ClientRead', 'PgSleep')))))`

// findLocatedView returns an ordinary snapshot that equals the state at a position, for tables or, if that is nil, for the
// whole database. It waits only for the writers of those tables, or of sensitiveRelationsSQL, that are open when it begins.
//
// A commit becomes visible some time after its record is written, and not in the order of the records. So it takes
// snapshots until a relay, which knows each commit's transaction id, finds that one sees a prefix of the commits.
func (s *Snapshot) findLocatedView(ctx context.Context, tables []change.TableID, locate Locator) (_ view, err error) {
	found, err := s.openOrdinaryView(ctx)
	if err != nil {
		return view{}, err
	}
	defer found.closeOnError(&err)
	found.tables = tables
	var earlierTypes string
	for {
		types, err := found.exporter.readTypeDigest(ctx)
		if err == nil && types != earlierTypes {
			earlierTypes, err = types, found.waitForEarlierWriters(ctx)
		}
		if err == nil {
			err = found.attemptRound(ctx, locate)
		}
		if err != nil {
			return view{}, err
		}
		if found.position == 0 {
			continue
		}
		// A writer that began after the wait can precede a later change of a type.
		if types, err = found.exporter.readTypeDigest(ctx); err != nil {
			return view{}, err
		} else if types == earlierTypes {
			return found, nil
		}
		if found.position, err = 0, found.exporter.exec(ctx, "ROLLBACK"); err != nil {
			return view{}, err
		}
	}
}

// readTypeDigest returns a value that changes whenever an enum label or a composite type that a column can hold does.
func (s *session) readTypeDigest(ctx context.Context) (digest string, err error) {
	if err := s.queryRow(ctx, []any{&digest},
		"SELECT coalesce(sum(hashtextextended(key || ' ' || version, 0)), 0)::text FROM ("+typeVersionsSQL+") t(key, name, version)"); err != nil {
		return "", fmt.Errorf("read the versions of the types: %w", err)
	}
	return digest, nil
}

func (v *view) waitForEarlierWriters(ctx context.Context) error {
	oids := formatOIDArray(v.tables)
	if v.tables == nil {
		// A transaction that excludes readers would block the scan, and can be in its first DDL statement.
		if err := v.exporter.queryRow(ctx, []any{&oids}, "SELECT ("+sensitiveRelationsSQL+` || ARRAY(
			SELECT relation FROM pg_locks WHERE locktype = 'relation' AND mode = 'AccessExclusiveLock' AND granted))::text`); err != nil {
			return fmt.Errorf("list the tables with columns of user-defined types: %w", err)
		}
	}
	writers, err := v.listWriters(ctx, oids)
	for isBlocked := true; err == nil; err = sleep(ctx, writerPollInterval) {
		if err := v.exporter.queryRow(ctx, []any{&isBlocked}, fmt.Sprintf(blockerSQL, oids, writers)); err != nil || !isBlocked {
			return err
		}
	}
	return err
}

// attemptRound leaves the exporter in a snapshot and sets v.position, unless no attempt succeeds within locateRoundTime.
func (v *view) attemptRound(ctx context.Context, locate Locator) error {
	var snapshot change.Snapshot
	err := v.exporter.query(ctx, func(ctx context.Context, conn *pgx.Conn) (err error) {
		if snapshot.After, err = primary.ReadInsertPosition(ctx, conn); err != nil {
			return err
		}
		return conn.QueryRow(ctx, activeSQL).Scan(&snapshot.Active)
	})
	for deadline := time.Now().Add(locateRoundTime); err == nil && time.Now().Before(deadline); {
		if err = v.exporter.query(ctx, func(ctx context.Context, conn *pgx.Conn) error {
			if _, err := conn.Exec(ctx, beginSQL); err != nil {
				return err
			}
			return conn.QueryRow(ctx, "SELECT pg_snapshot_xmax(s)::xid, ARRAY(SELECT pg_snapshot_xip(s)::xid) FROM pg_current_snapshot() s").
				Scan(&snapshot.NextXID, &snapshot.Running)
		}); err != nil {
			break
		}
		locateCtx, cancel := context.WithTimeout(ctx, logCheckTimeout)
		position, locateErr := locate(locateCtx, v.history, &snapshot)
		cancel()
		if locateErr == nil && position != 0 {
			v.position = position
			return nil
		}
		if err = v.exporter.exec(ctx, "ROLLBACK"); err == nil && locateErr != nil {
			return sleep(ctx, locateRetryInterval) // A relay may catch up or return. Meanwhile a slot is being created.
		}
	}
	if err != nil {
		return fmt.Errorf("take an ordinary snapshot: %w", err)
	}
	return nil
}
