package scan

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/change"
)

const (
	// The pause between two attempts grows from the first to the second, because each reads pg_locks.
	minAttemptInterval = time.Millisecond
	maxAttemptInterval = 50 * time.Millisecond
	// logCheckTimeout bounds the time for which an attempt holds its snapshot while a relay lags.
	logCheckTimeout = 2 * time.Second
)

// LogFilter returns those of tables that no commit with a position in (after, through] can have changed.
type LogFilter func(ctx context.Context, history change.History, after, through change.Position, tables []change.TableID) ([]change.TableID, error)

// writerLocksSQL selects the locks l under which a transaction can change the tables t in the array %[1]s.
// Each is held until the commit is visible. A change of a type locks no table but slipstream.type_change. That lock counts if
// the table contains an enum with an updated label, or a row type that the same transaction locks.
const writerLocksSQL = `
FROM unnest('%[1]s'::oid[]) t(oid) JOIN pg_locks l ON l.relation IN (t.oid, 'slipstream.type_change'::regclass)
WHERE l.locktype = 'relation' AND l.granted AND l.database = (SELECT oid FROM pg_database WHERE datname = current_database())
  AND l.mode IN ('RowExclusiveLock', 'ShareRowExclusiveLock', 'ExclusiveLock', 'AccessExclusiveLock')
  AND (l.relation = t.oid OR EXISTS (
    WITH RECURSIVE contained(oid) AS (
        SELECT atttypid FROM pg_attribute WHERE attrelid = t.oid
        UNION SELECT unnest(ARRAY[typelem, typbasetype] || ARRAY(SELECT rngsubtype FROM pg_range WHERE y.oid IN (rngtypid, rngmultitypid))
            || ARRAY(SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid))
        FROM contained c, LATERAL (SELECT * FROM pg_type WHERE oid = c.oid OFFSET 0) y)
    SELECT FROM contained c WHERE EXISTS (SELECT FROM pg_enum WHERE enumtypid = c.oid AND xmax <> '0')
        OR (SELECT typrelid FROM pg_type WHERE oid = c.oid) IN (SELECT relation FROM pg_locks WHERE virtualtransaction = l.virtualtransaction)))`

// attemptSQL takes a snapshot between two positions, and lists the tables that a commit before the first can still
// be changing. A client that is idle in its transaction, or waits for a lock, has not written a commit record.
// The writers in the array %[2]s are awaited all the same: they can predate the DDL that requires the copy,
// and so commit rows that the log lacks or has in an earlier format.
// An extension's C code can release the lock on its own table before the commit.
const attemptSQL = `
BEGIN;
SELECT pg_current_wal_insert_lsn();
SELECT t.oid ` + writerLocksSQL + `
  AND NOT (l.relation = t.oid AND l.mode = 'RowExclusiveLock' AND l.virtualtransaction <> ALL ('%[2]s'::text[]) AND EXISTS (
    SELECT FROM pg_stat_activity a WHERE a.pid = l.pid AND a.backend_type = 'client backend' AND (a.state = 'idle in transaction' OR a.wait_event_type = 'Lock')))
UNION SELECT objid FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = ANY ('%[1]s'::oid[]) AND deptype = 'e';
COMMIT;
` + beginSQL + `;
SELECT pg_current_wal_insert_lsn()`

// findQuiescentView returns an ordinary snapshot that equals the state at a position for some of tables.
// It takes no lock on them, and ignores the transactions that hold none.
//
// A commit becomes visible some time after its record is written, so an ordinary snapshot is no prefix of
// the commit order. For one table it is, if
//
//  1. after position A, no transaction that locks the table can be between those two steps,
//  2. the snapshot is taken next, and then position B is read, and
//  3. the log has no change of the table in (A, B].
//
// By 1 the snapshot has every change through A, and by 2 none after B.
func (s *Snapshot) findQuiescentView(ctx context.Context, tables []change.TableID, filterByLog LogFilter) (_ view, err error) {
	found, err := s.openOrdinaryView(ctx)
	if err != nil {
		return view{}, err
	}
	defer found.closeOnError(&err)
	oids := formatOIDArray(tables)
	earlierWriters, err := found.listWriters(ctx, oids)
	if err != nil {
		return view{}, err
	}

	for attemptCount := time.Duration(0); ; attemptCount++ {
		var after change.Position
		if after, err = found.attemptSnapshot(ctx, fmt.Sprintf(attemptSQL, oids, earlierWriters), tables); err != nil {
			return view{}, fmt.Errorf("take an ordinary snapshot: %w", err)
		}
		if len(found.tables) > 0 && after < found.position {
			logCtx, cancel := context.WithTimeout(ctx, logCheckTimeout)
			found.tables, err = filterByLog(logCtx, found.history, after, found.position, found.tables)
			cancel()
			if err != nil && !errors.Is(err, context.DeadlineExceeded) {
				return view{}, fmt.Errorf("read the log from %s through %s: %w", after, found.position, err)
			}
		}
		if err == nil && len(found.tables) > 0 {
			return found, nil
		}
		if err := found.exporter.exec(ctx, "ROLLBACK"); err != nil {
			return view{}, err
		}
		if err := sleep(ctx, min(minAttemptInterval+attemptCount*minAttemptInterval/8, maxAttemptInterval)); err != nil {
			return view{}, err
		}
	}
}

// attemptSnapshot runs attemptSQL, sets the position to B and the tables to those that meet condition 1, and returns A.
func (v *view) attemptSnapshot(ctx context.Context, sql string, tables []change.TableID) (after change.Position, err error) {
	err = v.exporter.query(ctx, func(ctx context.Context, conn *pgx.Conn) error {
		results, err := conn.PgConn().Exec(ctx, sql).ReadAll()
		if err != nil {
			return err
		}
		v.tables = slices.DeleteFunc(slices.Clone(tables), func(table change.TableID) bool {
			return slices.ContainsFunc(results[2].Rows, func(row [][]byte) bool { return string(row[0]) == fmt.Sprint(table) })
		})
		if after, err = change.ParsePosition(string(results[1].Rows[0][0])); err == nil {
			v.position, err = change.ParsePosition(string(results[5].Rows[0][0]))
		}
		return err
	})
	return after, err
}

// openOrdinaryView returns a view with its history, whose exporter is outside a transaction.
func (s *Snapshot) openOrdinaryView(ctx context.Context) (_ view, err error) {
	var opened view
	if opened.exporter, err = s.openSession(ctx, ""); err != nil {
		return view{}, err
	}
	defer opened.closeOnError(&err)
	var systemID int64
	if err := opened.exporter.queryRow(ctx, []any{&systemID, &opened.history.DatabaseOID, &opened.history.Timeline}, `
		SELECT (pg_control_system()).system_identifier, (SELECT oid FROM pg_database WHERE datname = current_database()),
		       ('x' || left(pg_walfile_name(pg_current_wal_lsn()), 8))::bit(32)::int8`); err != nil {
		return view{}, fmt.Errorf("read the primary's history: %w", err)
	}
	opened.history.SystemID = uint64(systemID)
	return opened, nil
}

// listWriters returns an array literal with the virtual ids of the transactions that can change the tables in the array literal oids.
func (v *view) listWriters(ctx context.Context, oids string) (writers string, err error) {
	if err := v.exporter.queryRow(ctx, []any{&writers}, fmt.Sprintf("SELECT ARRAY(SELECT DISTINCT l.virtualtransaction "+writerLocksSQL+")::text", oids)); err != nil {
		return "", fmt.Errorf("list the writers of the tables: %w", err)
	}
	return writers, nil
}

func formatOIDArray(tables []change.TableID) string {
	return strings.ReplaceAll("{"+strings.Trim(fmt.Sprint(tables), "[]")+"}", " ", ",")
}
