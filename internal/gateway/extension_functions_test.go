package gateway

import (
	"fmt"
	"testing"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/sqltext"
)

func TestFunctionWithExternalEffectsRunsOnce(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	directory := pgtest.QueryValue[string](t, r.admin, "SHOW unix_socket_directories")
	dsn := fmt.Sprintf("host=%s port=%d user=postgres dbname=%s", directory, r.store.Port(), pgtest.Database)
	arguments := "(" + sqltext.QuoteLiteral(dsn) + ", 'INSERT INTO audit DEFAULT VALUES RETURNING 1') AS inserted(id int)"
	r.define(`CREATE EXTENSION dblink; ALTER FUNCTION dblink(text, text) SECURITY DEFINER; CREATE TABLE audit ();
		CREATE FUNCTION run_remotely(text, text) RETURNS SETOF record LANGUAGE c SECURITY DEFINER AS '$libdir/dblink', 'dblink_record';
		CREATE VIEW by_oid AS SELECT id FROM dblink` + arguments + `;
		CREATE VIEW by_other_name AS SELECT id FROM run_remotely` + arguments + `;
		CREATE FUNCTION read_view(name text, OUT id int) LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'TABLE ' || name INTO id; END $$`)
	client := r.connect(longWaitKeywords)
	for _, source := range []string{"by_oid", "by_other_name", "read_view('by_' || 'other_name') id"} {
		r.exec("TRUNCATE audit")
		client.expect(fmt.Sprintf("SELECT set_config('slipstream.max_staleness', (id - 1)::text, true) FROM %s", source), "!72000 I", "0 I") // A heartbeat can precede the snapshot.
		if rowCount := pgtest.QueryValue[int](t, r.admin, "SELECT count(*) FROM audit"); rowCount != 1 {
			t.Errorf("a query of %s inserted %d rows, expected 1", source, rowCount)
		}
	}
}

func TestFunctionThatRunsSQLIsCheckedUnderAnyName(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	const arguments = "('node', 'id', 'parent_id', '1', 0) AS tree(id int, parent_id int, depth int)"
	r.define(`CREATE EXTENSION tablefunc; CREATE VIEW node AS SELECT 1 AS id, NULL::int AS parent_id;
		CREATE FUNCTION walk(text, text, text, text, int) RETURNS SETOF record STABLE LANGUAGE c AS '$libdir/tablefunc', 'connectby_text';
		CREATE VIEW by_oid AS SELECT id FROM connectby` + arguments + `;
		CREATE VIEW by_other_name AS SELECT id FROM walk` + arguments)
	for _, view := range []string{"by_oid", "by_other_name"} {
		client := r.connect()
		client.expect("TABLE "+view, "1 I")
		client.expect("BEGIN; SELECT", "T")
		r.beginNamedBarrier("node")
		r.define("CREATE OR REPLACE VIEW node AS SELECT 1 AS id, NULL::int AS parent_id")
		client.expect("TABLE "+view, "!40001 E")
		client.expect("ROLLBACK", "I")
	}
}

func TestSetClauseOfAnExtensionIsRefusedInAParallelWorker(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	r.define(`CREATE EXTENSION tablefunc;
		CREATE FUNCTION get_fresh(amount int) RETURNS int LANGUAGE plpgsql STABLE PARALLEL SAFE SET slipstream.max_staleness = 0 AS 'BEGIN RETURN amount; END';
		ALTER EXTENSION tablefunc ADD FUNCTION get_fresh;
		CREATE FUNCTION call_fresh(amount int) RETURNS int LANGUAGE plpgsql STABLE PARALLEL SAFE AS 'BEGIN RETURN get_fresh(amount); END'`)
	client := r.connect("parallel_setup_cost=0 parallel_tuple_cost=0 min_parallel_table_scan_size=0 parallel_leader_participation=off")
	for _, function := range []string{"get_fresh", "call_fresh"} {
		client.expect("SELECT sum("+function+"(value)) FROM counter", "!55000 I")
	}
	client.expect("SELECT value AS get_fresh FROM counter", "1 I")
}
