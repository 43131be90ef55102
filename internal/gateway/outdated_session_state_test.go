package gateway

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"slipstream/internal/change"
	"slipstream/internal/postgres/pgtest"
)

func TestExecuteOfComputedSQLIsRepeated(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	const defineFunction = "CREATE OR REPLACE FUNCTION get_total(OUT total int) LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'SELECT ' || %d INTO total; END $$"
	r.define(fmt.Sprintf(defineFunction, 1))
	client := r.connect(longWaitKeywords)
	client.expect("PREPARE total AS SELECT get_total()", "I")
	r.beginNamedBarrier("get_total")
	r.expectAfterCommit(client, fmt.Sprintf(defineFunction, 2), "2 I", &pgproto3.Query{String: "EXECUTE total"})
}

func TestNameOfClosedHeldCursorNeedsASnapshot(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	r.define(`CREATE FUNCTION open_cursor() RETURNS bool LANGUAGE plpgsql AS $$DECLARE c refcursor := 'held'; BEGIN OPEN c FOR TABLE counter; RETURN true; END$$;
		CREATE DOMAIN checked AS int CHECK (open_cursor())`)
	client := r.connect(longWaitKeywords)
	client.expect("DECLARE held CURSOR WITH HOLD FOR SELECT 7", "I")
	r.isPartitioned.Store(true)
	client.expect("SET slipstream.wait_timeout = 0; SET slipstream.max_staleness = 0", "I")
	client.expect("CLOSE held", "I")
	client.expect("PREPARE opener AS SELECT '{1}'::checked[]; FETCH held", "!72000 I")
}

func TestRevocationWaitsForTheRestOfItsCommit(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	r.define("CREATE TABLE item AS SELECT 7")
	client := r.connect(longWaitKeywords)
	const privilegeSQL = "SELECT has_table_privilege('item', 'SELECT')"
	revokePrivilege := func() {
		r.publisher.RecordVisibilityChanges([]change.VisibilityChange{{Names: []string{"item"}, IsRevocation: true}})
		r.exec("REVOKE SELECT ON item FROM reader")
	}
	for sql, expected := range map[string]string{privilegeSQL: "t I", "PREPARE listing AS TABLE item": "I"} {
		revokePrivilege()
		r.publisher.Suspend(true)
		r.exec("REVOKE USAGE ON SCHEMA public FROM PUBLIC")
		r.publisher.Resume()
		r.expectAfterCommit(client, "GRANT USAGE ON SCHEMA public TO PUBLIC", expected, &pgproto3.Query{String: sql})
	}
	revokePrivilege()
	client.expect(privilegeSQL, "f I")
}

func TestSystemUserInParallelWorker(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	if pgtest.QueryValue[bool](t, r.admin, `SELECT to_regproc('"system_user"') IS NOT NULL`) {
		r.define("CREATE FUNCTION get_login() RETURNS text LANGUAGE plpgsql PARALLEL SAFE AS 'BEGIN RETURN system_user; END'; CREATE ROLE tenant ROLE reader")
		r.connect(longWaitKeywords).expect("SET ROLE tenant; SET debug_parallel_query = on; SET max_parallel_workers_per_gather = 1; SELECT get_login()", "md5:reader I")
	}
}

func TestLaterRequirementChecksARoleOfAnyOrigin(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	r.define("CREATE ROLE tenant")
	for _, step := range []struct{ keywords, before, after string }{
		{"", "SET ROLE tenant", "BEGIN; SET LOCAL ROLE reader; COMMIT"},
		{"", "SET ROLE tenant", "SET default_text_search_config = simple"},
		{"", "DO $$BEGIN SET ROLE tenant; END$$", "RESET work_mem"},
		{"role=tenant", "RESET work_mem", "RESET work_mem"},
	} {
		r.define("GRANT tenant TO reader")
		r.isPartitioned.Store(true)
		client := r.connect(longWaitKeywords, "slipstream.max_staleness=off", step.keywords)
		client.expect(step.before, "I")
		r.define("REVOKE tenant FROM reader")
		r.isPartitioned.Store(false)
		client.expect(step.after, "I")
		client.expect(fmt.Sprintf("SET slipstream.min_lsn = '0/%X'", r.position.Load()), "I")
		client.expect(fmt.Sprintf("SELECT 1 -- %v", step), "!42501 I")
	}
}

func TestFetchInAFunctionHasTheRequirementsOfItsCursor(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	r.define(`CREATE FUNCTION read_fresh() RETURNS int LANGUAGE plpgsql AS $$ BEGIN PERFORM set_config('slipstream.max_staleness', '0', true); RETURN (TABLE counter); END $$;
		CREATE FUNCTION fetch_row(c refcursor, OUT result int) LANGUAGE plpgsql AS $$BEGIN FETCH c INTO result; END$$`)
	client := r.connect(longWaitKeywords)
	for _, sql := range []string{"SELECT WHERE fetch_row('c') IS NULL", "SELECT WHERE cursor_to_xml('c', 1, true, true, '') IS NULL", "DO $$BEGIN EXECUTE 'MO' || 'VE c'; END$$"} {
		client.expect("BEGIN; SELECT 1", "1 T")
		client.expect("DECLARE c CURSOR FOR SELECT read_fresh() FROM generate_series(1, 3) ORDER BY 1; SAVEPOINT first", "T")
		client.expect(sql, "!72000 E")
		client.expect("ROLLBACK TO first; FETCH c", "!34000 E")
		client.expect("ROLLBACK", "I")
	}
}
