package schema

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"slipstream/internal/pgclient"
	"slipstream/internal/schema/description"
	"slipstream/internal/sqltext"
)

// A concurrent build lacks the rows that were deleted before its last snapshot. PostgreSQL waits for the transactions that have an
// older one, but lists them only once, and a reader can import such a snapshot afterwards. So the transaction that makes the index valid
// sets indcheckxmin, which hides it from older snapshots. That also makes the wait unnecessary. There are two such transactions:
//
//  1. The last one of CREATE INDEX CONCURRENTLY, through an event trigger. It exists only during builds, because pg_dump would list it.
//  2. That of validateIndex, after skipSnapshotWait has cancelled the statement in that wait. The index has all its entries by then.

// snapshotWaitPhase is that wait in pg_stat_progress_create_index.
const snapshotWaitPhase = "waiting for old snapshots"

// setBuildTrigger creates or drops the event trigger. No build of this process may be running. It ends those of an earlier one.
func (s session) setBuildTrigger(ctx context.Context, isEnabled bool) error {
	statements := "DROP EVENT TRIGGER IF EXISTS slipstream_index_build;"
	if isEnabled {
		statements += `CREATE EVENT TRIGGER slipstream_index_build ON ddl_command_end WHEN TAG IN ('CREATE INDEX')
				EXECUTE FUNCTION slipstream.hide_index_from_older_snapshots();
			ALTER EVENT TRIGGER slipstream_index_build ENABLE ALWAYS`
	}
	if err := s.endIndexBuilds(ctx, indexBuilder); err != nil {
		return err
	}
	return s.exec(ctx, "%s", statements)
}

// concurrentBuild is one use of createIndex.
type concurrentBuild struct {
	session
	mutex sync.Mutex
	// isCreating is set during CREATE INDEX CONCURRENTLY, and completeOID once that has reached snapshotWaitPhase.
	isCreating  bool
	completeOID uint32
}

// createIndex builds an index whose name starts with buildingIndexPrefix. It needs the trigger of setBuildTrigger.
func (b *concurrentBuild) createIndex(ctx context.Context, name, tableName, body string, operators resolution) error {
	if err := b.checkLocales(ctx, body); err != nil {
		return err
	}
	// Either the build follows the commit of a transaction that calls endIndexBuilds, or that ends this session.
	err := b.exec(ctx, "SELECT set_config('application_name', %[1]s, false) WHERE NOT starts_with(current_setting('application_name'), %[1]s);"+
		"SELECT FROM slipstream.catalog_version FOR UPDATE; SET search_path = %[2]s", sqltext.QuoteLiteral(indexBuilder), operators.formatSearchPath())
	if err == nil {
		b.setCreating(true)
		err = b.exec(ctx, "CREATE INDEX CONCURRENTLY %s ON %s %s", name, tableName, operators.rewriteOperators(body))
	}
	completeOID := b.setCreating(false)
	resetErr := b.exec(ctx, "SET search_path = %s", resolution{}.formatSearchPath())
	if serverError, ok := errors.AsType[*pgconn.PgError](err); ok && serverError.Code == pgerrcode.QueryCanceled && completeOID != 0 && resetErr == nil {
		err = b.validateIndex(ctx, completeOID, name)
	}
	return cmp.Or(err, resetErr, b.exec(ctx, "RESET application_name"))
}

// checkLocales fails if body has the placeholder of a locale (gateway/locales.sql). A concurrent build would commit its index before it fails.
func (b *concurrentBuild) checkLocales(ctx context.Context, body string) error {
	if !strings.Contains(body, " COLLATE ") {
		return nil
	}
	name, err := pgclient.QueryValue[string](ctx, b.conn, `SELECT coalesce(min(collname::text), '') FROM pg_collation
		WHERE starts_with(collcollate::text, 'this replica lacks ')
			AND collname::text IN (SELECT btrim(parts[1], '"') FROM regexp_matches($1, ' COLLATE (?:"?pg_catalog"?[.])?("[^"]*"|[[:alnum:]_]+)', 'g') parts)`, body)
	if name != "" {
		return pgclient.UnsupportedError(fmt.Sprintf("collation %q does not exist", name))
	}
	return err
}

func (b *concurrentBuild) setCreating(isCreating bool) (completeOID uint32) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.isCreating = isCreating
	return b.completeOID
}

// skipSnapshotWait runs on another session, which has seen the build of indexOID in snapshotWaitPhase.
// The mutex delays the build's next statement until the signal has been sent, and an idle backend ignores that.
func (b *concurrentBuild) skipSnapshotWait(ctx context.Context, observer session, indexOID, processID uint32) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !b.isCreating {
		return nil
	}
	b.completeOID = indexOID
	return observer.exec(ctx, "SELECT pg_cancel_backend(%d)", processID)
}

// validateIndex leaves an index alone that apply has dropped or retired since the build has released its table.
func (s session) validateIndex(ctx context.Context, oid uint32, name string) error {
	return pgx.BeginFunc(ctx, s.conn, func(pgx.Tx) error {
		tableOID, err := pgclient.QueryValue[uint32](ctx, s.conn, "SELECT coalesce(max(indrelid), 0) FROM pg_index WHERE indexrelid = $1", oid)
		if err = cmp.Or(err, s.lockGuardedTable(ctx, tableOID)); err != nil {
			return err
		}
		result, err := s.conn.Exec(ctx, `UPDATE pg_index SET indcheckxmin = true FROM pg_class c, slipstream.table_state
			WHERE indexrelid = $1 AND indisready AND c.oid = $1 AND relname = $2 AND store_oid = indrelid AND state = 'ready'`, oid, name)
		if result.RowsAffected() == 0 {
			return err
		}
		return s.setIndexRole(ctx, oid, false, "")
	})
}

// passedSnapshotCheckSQL selects the rows of pg_index whose indcheckxmin every snapshot passes.
const passedSnapshotCheckSQL = "indcheckxmin AND indisvalid AND age(pg_index.xmin) > (SELECT max(age(backend_xmin)) FROM pg_stat_activity)"

// clearSnapshotChecks clears those flags. Otherwise the next update of an index's row in pg_index would hide the index again.
func (s session) clearSnapshotChecks(ctx context.Context, tableOID uint32) error {
	return runWithLockTimeout(ctx, s, func() error {
		if err := s.lockGuardedTable(ctx, tableOID); err != nil {
			return err
		}
		return s.exec(ctx, "UPDATE pg_index SET indcheckxmin = false WHERE indrelid = %d AND %s", tableOID, passedSnapshotCheckSQL)
	})
}

// pendingIndex is a described index that the store lacks.
type pendingIndex struct {
	OID, TableOID                      uint32
	Name, TableName, Body, Expressions string
	// Built is the qualified name of its finished build, or empty.
	Built string
}

const pendingIndexesSQL = `
	SELECT i.oid, t.store_oid, i.definition ->> 'name' AS name, t.store_oid::regclass::text AS table_name, i.definition ->> 'body' AS body,
	       coalesce(i.definition ->> 'expressions', '') AS expressions, coalesce((
	           SELECT b.oid::regclass::text FROM pg_class b JOIN pg_index ON indexrelid = b.oid
	           WHERE b.relname = ('` + buildingIndexPrefix + `' || i.oid)::name AND indrelid = t.store_oid AND indisvalid), '') AS built
	FROM slipstream.object i JOIN slipstream.table_state t ON t.id = i.parent
	WHERE i.class = 'index' AND i.error = '' AND t.state = 'ready' AND t.is_leaf AND NOT EXISTS (
		SELECT FROM pg_class c JOIN pg_index ON indexrelid = c.oid WHERE c.relname = (i.definition ->> 'name')::name AND indrelid = t.store_oid)`

// completeIndex builds the described index under a temporary name, so that apply never sees an invalid index, and then gives
// it its name. Each step runs only if the store still lacks the index.
func (m *maintainer) completeIndex(ctx context.Context, b *concurrentBuild, oid uint32) error {
	loadPending := func() ([]pendingIndex, error) {
		return pgclient.QueryRows(ctx, b.conn, pgx.RowToStructByPos[pendingIndex], pendingIndexesSQL+" AND i.oid = $1", oid)
	}
	pending, err := loadPending()
	if len(pending) > 0 && pending[0].Built == "" {
		index, startTime := pending[0], time.Now()
		if err := b.retireEarlierBuild(ctx, fmt.Sprint(buildingIndexPrefix, oid)); err != nil {
			return err
		}
		if err := b.buildCheckedIndex(ctx, index); err != nil {
			return b.recordIndexFailure(ctx, index, err, m.logger)
		}
		m.logger.Info("built an index", "index", index.Name, "table", index.TableName, "duration", time.Since(startTime).Round(time.Millisecond))
		pending, err = loadPending()
	}
	// A build can have run on a table that took the name meanwhile. The next search finds its result obsolete.
	if len(pending) == 0 || pending[0].Built == "" {
		return err
	}
	return m.changeCatalog(ctx, b.session, func() error { return m.finishIndex(ctx, b.session, pending[0]) })
}

// retireEarlierBuild frees the name of a build without waiting for readers.
func (s session) retireEarlierBuild(ctx context.Context, name string) error {
	type earlierBuild struct{ OID, TableOID uint32 }
	builds, err := pgclient.QueryRows(ctx, s.conn, pgx.RowToStructByPos[earlierBuild],
		"SELECT c.oid, indrelid FROM pg_class c JOIN pg_index ON indexrelid = c.oid WHERE relname = $1", name)
	for _, build := range builds {
		err = errors.Join(err, pgx.BeginFunc(ctx, s.conn, func(pgx.Tx) error {
			return cmp.Or(s.lockGuardedTable(ctx, build.TableOID), s.retireIndex(ctx, build.OID))
		}))
	}
	return err
}

// recordIndexFailure marks the index as not replicated, unless the error is transient or its definition has changed.
func (s session) recordIndexFailure(ctx context.Context, index pendingIndex, cause error, logger *slog.Logger) error {
	failure := pgclient.DescribeFailure(cause)
	if failure == "" {
		return fmt.Errorf("build index %q on %s: %w", index.Name, index.TableName, cause)
	}
	result, err := s.conn.Exec(ctx, `UPDATE slipstream.object SET error = $2
		WHERE class = 'index' AND oid = $1 AND definition ->> 'body' = $3 AND $4::oid::regclass::text = $5`,
		index.OID, failure, index.Body, index.TableOID, index.TableName)
	if result.RowsAffected() > 0 {
		logger.Warn("an index is not replicated", "index", index.Name, "table", index.TableName, "reason", failure)
	}
	return err
}

func (m *maintainer) finishIndex(ctx context.Context, s session, index pendingIndex) error {
	// Apply locks this row before it renames or drops the index.
	descriptions := newCatalog(s.conn)
	described, err := descriptions.find(ctx, description.ObjectKey{Class: description.ClassIndex, OID: index.OID})
	if described == nil || described.Name != index.Name {
		return err
	}
	existing, err := s.loadIndexes(ctx, index.TableOID)
	built, exists := existing[fmt.Sprint(buildingIndexPrefix, index.OID)]
	if !exists {
		return err
	}
	failure, err := s.attempt(ctx, func() error {
		if built.UserFunction != "" {
			return describeUserFunction(built.UserFunction)
		}
		if err := descriptions.checkBindings(ctx, described, "pg_class", built.OID, 0); err != nil {
			return err
		}
		if err := s.renameIndex(ctx, built.OID, index.Name); err != nil {
			return err
		}
		if err := s.setIndexRole(ctx, built.OID, false, described.Constraint); err != nil {
			return err
		}
		return s.displayRelations(ctx, described.parent)
	})
	if failure != "" {
		return s.recordIndexFailure(ctx, index, pgclient.UnsupportedError(failure), m.logger)
	}
	return err
}
