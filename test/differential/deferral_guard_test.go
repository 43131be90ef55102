package differential

import (
	"fmt"
	"strings"
	"sync"
	"testing"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

const deferralGuardSetUpSQL = `
	CREATE EXTENSION tablefunc;
	CREATE TABLE other (id int PRIMARY KEY); CREATE TABLE first_altered (id int PRIMARY KEY);
	CREATE TABLE sales.account (id int PRIMARY KEY, parent_id int); INSERT INTO sales.account VALUES (1, NULL);
	CREATE TABLE sales.event (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE sales.event_1 PARTITION OF sales.event FOR VALUES IN (1);
	CREATE VIEW sales.rate AS SELECT 1 AS id, NULL::int AS parent_id;
	CREATE VIEW rate_tree AS SELECT id FROM connectby('sales.rate', 'id', 'parent_id', '1', 0) AS node(id int, parent_id int, depth int);
	CREATE FUNCTION count_accounts() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM account); EXCEPTION WHEN OTHERS THEN RETURN -1; END';
	CREATE TABLE blocked_role (name text PRIMARY KEY); GRANT SELECT ON blocked_role TO PUBLIC;
	CREATE FUNCTION check_login() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN
		IF session_user = 'role_3' AND EXISTS (SELECT FROM public.blocked_role) THEN RAISE 'the role is blocked'; END IF; END $$;
	ALTER ROLE role_1 SET search_path = sales, public`

// TestStoreRefusesDeferredTables reads through a session whose search path the gateway does not know: "$user" follows the rename
// of its role, and the test deletes the store's record of that.
func TestStoreRefusesDeferredTables(t *testing.T) {
	testsupport.SkipIfShort(t)
	t.Parallel()
	e := startEpisode(t, "", 0, deferAllArgument)
	e.runControlStatement(deferralGuardSetUpSQL)
	e.addRelay()
	e.addReplica()
	store := e.cluster.ConnectStore(t, 0)
	pgtest.Exec(t, store, holdQueueSQL)
	renamed, formerDefault, older := e.connectFreshReader("role_2"), e.connectFreshReader("role_1"), e.connectFreshReader("postgres")
	e.runControlStatement("ALTER ROLE role_2 RENAME TO sales; ALTER ROLE role_1 RESET search_path")
	expectLines := func(query string, actual answer, expected string) {
		t.Helper()
		if actual.err != nil || !strings.Contains(fmt.Sprint(actual.lines), expected) {
			t.Errorf("%s: %q and error %v, expected %q", query, actual.lines, actual.err, expected)
		}
	}
	runAsLaterQuery := func(session *reader, query string) answer {
		testsupport.RequireNoError(t, session.conn.Exec(t.Context(), "BEGIN; SELECT FROM other").Close())
		return session.runAndRollBack(t.Context(), query)
	}

	e.holdDeferredQueue("held_view")
	e.runControlStatement("CREATE OR REPLACE VIEW sales.rate AS SELECT 1 AS id, 2 AS parent_id")
	e.expectRefusal("a view in the schema of a renamed role", runAsLaterQuery(renamed, "TABLE rate"))
	pgtest.Exec(t, store, "DELETE FROM slipstream.test_hold; DELETE FROM slipstream.renamed_role")
	testsupport.RequireNoError(t, renamed.runQuery(t.Context(), "TABLE sales.rate").err)

	// The second deferral finds the guards of the first, which the open transaction keeps.
	testsupport.RequireNoError(t, older.conn.Exec(t.Context(), "BEGIN; SELECT FROM other").Close())
	for round := 1; round <= 2; round++ {
		expectLines("the cached plan", renamed.runQuery(t.Context(), "SELECT 'count ' || count_accounts()"), fmt.Sprint("count ", round))
		e.holdDeferredQueue(fmt.Sprint("held_", round))
		e.runControlStatement(fmt.Sprintf(`GRANT SELECT ON sales.account, sales.event TO role_3; CREATE TABLE sales.created_%[1]d (id int PRIMARY KEY);
			CREATE OR REPLACE VIEW sales.rate AS SELECT 1 AS id, NULL::int AS parent_id WHERE %[1]d = 0;
			ALTER TABLE blocked_role ADD reason_%[1]d text`, round))
		e.runControlStatement(fmt.Sprintf(`CREATE TABLE last_created_%[1]d (); CREATE TABLE sales.event_1%[1]d PARTITION OF sales.event FOR VALUES IN (1%[1]d);
			INSERT INTO sales.event VALUES (1%[1]d); INSERT INTO sales.created_%[1]d VALUES (1); INSERT INTO sales.account VALUES (1%[1]d, 1); TRUNCATE sales.account;
			INSERT INTO sales.account SELECT generate_series(0, %[1]d)`, round))
		testsupport.RequireNoError(t, renamed.runQuery(t.Context(), "SELECT FROM other").err)

		queries := []string{"TABLE account", "SELECT count_accounts()", "COPY account TO STDOUT", fmt.Sprint("SELECT FROM event WHERE id = 1", round)}
		for _, query := range queries {
			e.expectRefusal(query, runAsLaterQuery(renamed, query))
		}
		for _, query := range []string{"TABLE rate", "TABLE rate_tree"} {
			e.expectRefusal(query, runAsLaterQuery(formerDefault, query))
		}
		if round == 1 {
			expectLines("an older snapshot", older.runQuery(t.Context(), "SELECT 'count ' || count(*) FROM sales.event_1"), "count 0")
		}

		// The queue creates a table, and has yet to insert its row.
		pgtest.Exec(t, store, fmt.Sprintf("UPDATE slipstream.test_hold SET relname = 'last_created_%d'", round))
		createdName := fmt.Sprint("created_", round)
		pgtest.WaitUntil(t, "the queue has created a table", func() bool {
			return pgtest.QueryValue[bool](t, store, "SELECT to_regclass('sales.' || $1) IS NOT NULL", createdName)
		})
		e.runControlStatement(fmt.Sprintf("INSERT INTO other VALUES (%d)", round))
		e.expectRefusal(createdName, runAsLaterQuery(renamed, "TABLE "+createdName))

		// A first query waits for the end of the deferral.
		var waiting sync.WaitGroup
		waiting.Go(func() {
			expectLines("a first query", renamed.runQuery(t.Context(), "SELECT 'count ' || count(*) FROM "+createdName), "count 1")
		})
		pgtest.Exec(t, store, "DELETE FROM slipstream.test_hold")
		waiting.Wait()
		testsupport.RequireNoError(t, formerDefault.runQuery(t.Context(), "TABLE rate").err)
	}
	older.close()
	pgtest.WaitUntil(t, "the guards are removed", func() bool {
		return pgtest.QueryValue[bool](t, store, `SELECT NOT EXISTS (SELECT FROM slipstream.deferral_scope
			UNION ALL SELECT FROM pg_statistic_ext WHERE starts_with(stxname, 'slipstream_deferral_'))`)
	})

	if e.cluster.Installation.MajorVersion >= 17 {
		e.logInDuringDeferral()
	}
}

func (e *episode) logInDuringDeferral() {
	e.runControlStatement("CREATE EVENT TRIGGER check_login ON login EXECUTE FUNCTION check_login()")
	observer := e.connectFreshReader("postgres")
	store := e.holdDeferredQueue("held_login")
	e.runControlStatement("ALTER TABLE blocked_role ADD note text; INSERT INTO blocked_role VALUES ('role_3')")
	testsupport.RequireNoError(e.T, observer.runQuery(e.Context(), "SELECT FROM other").err)
	blocked := e.newReader(e.cluster.Replicas[0].DSN(), "role_3")
	defer blocked.close()
	e.expectRefusal("a login", answer{err: blocked.connect(e.Context())})
	pgtest.Exec(e.T, store, "DELETE FROM slipstream.test_hold")
	testsupport.RequireNoError(e.T, observer.runQuery(e.Context(), "TABLE blocked_role").err)
	if err := blocked.connect(e.Context()); !strings.Contains(fmt.Sprint(err), "the role is blocked") {
		e.Errorf("the login after the deferral returned %v, expected the trigger's error", err)
	}
}
