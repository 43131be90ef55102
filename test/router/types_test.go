package router

import (
	"fmt"
	"reflect"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

// testCachedTypes registers types with the primary's OIDs, as a driver does that shares them among its connections.
func testCachedTypes(t *testing.T, f *fleet) {
	_, err := f.ConnectStore(t, 1).Exec(t.Context(), "SELECT lo_unlink(lo_create(0)) FROM generate_series(1, 1000)") // It consumes OIDs.
	testsupport.RequireNoError(t, err)
	f.ExecPrimary(t, "CREATE TYPE mood AS ENUM ('sad', 'glad'); CREATE TYPE pair AS (first int, second mood[])")
	f.WaitUntilCaughtUp(t)
	conn := clustertest.Connect(t, f.getDSN())
	types, err := f.ConnectPrimary(t).LoadTypes(t.Context(), []string{"mood", "_mood", "pair", "_pair", "item"})
	testsupport.RequireNoError(t, err)
	conn.TypeMap().RegisterTypes(types)
	_, err = conn.LoadType(t.Context(), "pair")
	testsupport.RequireNoError(t, err)

	expected := []any{[]any{map[string]any{"first": int32(1), "second": []any{"glad"}}}, map[string]any{"id": int32(1), "name": "item 1"}}
	for index := range 2 {
		f.useOnly(t, index)
		for _, mode := range []pgx.QueryExecMode{pgx.QueryExecModeCacheStatement, pgx.QueryExecModeCacheDescribe, pgx.QueryExecModeDescribeExec} {
			actual := make([]any, 2)
			err := conn.QueryRow(t.Context(), "SELECT ARRAY[(1, $1)::pair], item FROM item WHERE id = 1", mode, []string{"glad"}).Scan(&actual[0], &actual[1])
			if err != nil || !reflect.DeepEqual(actual, expected) {
				t.Errorf("replica %d, mode %s: got %#v, %v; expected %v", index, mode, actual, err, expected)
			}
		}
	}
}

func testStatementNoticesReplacedType(t *testing.T, f *fleet) {
	f.ExecPrimary(t, "CREATE TYPE size AS (width int)")
	f.WaitUntilCaughtUp(t)
	c := f.connect(t)
	c.prepare("read", "SELECT '(1)'::size")
	f.ExecPrimary(t, "DROP TYPE size; CREATE TYPE size AS (width real)")
	f.WaitUntilCaughtUp(t)
	f.useOnly(t, 1)
	c.expectExecution("read", "!0A000 I")
}

// createLocalType occupies the primary's next OIDs on replica 1, so that the type color keeps the store's own there.
func (f *fleet) createLocalType(t *testing.T) (drop func()) {
	var nextOID uint32
	testsupport.RequireNoError(t, f.ConnectPrimary(t).QueryRow(t.Context(), "SELECT pg_nextoid('pg_type', 'oid', 'pg_type_oid_index')").Scan(&nextOID))
	pgtest.Exec(t, f.ConnectStore(t, 1), fmt.Sprintf(`DO $$ BEGIN FOR free_oid IN %d .. %[1]d + 50 LOOP
		EXECUTE format('CREATE TYPE slipstream.occupant_%%s', free_oid);
		PERFORM slipstream.assign_type_oids(oid, ARRAY[free_oid]) FROM pg_type WHERE typname = 'occupant_' || free_oid;
	END LOOP; END $$`, nextOID+1))
	f.ExecPrimary(t, "CREATE TYPE color AS ENUM ('red')")
	f.WaitUntilCaughtUp(t)
	if reason, expected := f.GetReplicaStatus(t, 1).LocalTypesReason, "type public.color could not get it"; reason != expected {
		t.Errorf("replica 1 serves the type with local_types_reason %q, expected %q", reason, expected)
	}
	return func() {
		f.ExecPrimary(t, "DROP TYPE color")
		pgtest.WaitUntil(t, "replica 1 has the primary's OIDs", func() bool { return f.GetReplicaStatus(t, 1).LocalTypesReason == "" })
	}
}

func testWriterAvoidsLocalTypes(t *testing.T, f *fleet) {
	f.useOnly(t, 1)
	dropType := f.createLocalType(t)
	c := f.connect(t)
	c.expect(onReplica, "t I")
	c.expect(onReplica+", 'red'::color", "f red I")
	f.connect(t).expect("BEGIN READ ONLY; "+onReplica+"; COMMIT", "f I")
	f.addRoute(t, 0)
	c.expect(onReplica+", 'red'::color, inet_server_port()", "t red "+f.getPort(0)+" I")
	c.expect("BEGIN READ ONLY; SELECT 'red'::color, inet_server_port(); COMMIT", "red "+f.getPort(0)+" I")
	dropType()
}

func testLocalTypesEndSession(t *testing.T, f *fleet) {
	dropType := f.createLocalType(t)
	const readTypeSQL = "SELECT typname FROM pg_type WHERE typname = 'color'"
	caching, other := f.connect(t), f.connect(t)
	caching.expect(readTypeSQL, "color I")
	other.prepare("read", "SELECT 'red'::color")
	f.useOnly(t, 1)
	other.expectExecution("read", "red I")
	if caching.expect("SELECT 'red'::color", "!57P01 closed"); !strings.Contains(caching.lastError, "OIDs of types") {
		t.Errorf("the error is %q, expected one about OIDs of types", caching.lastError)
	}

	// A session stays with the OIDs that it has read, even if another replica is fresher.
	other.expect(readTypeSQL, "color I")
	f.addRoute(t, 0)
	f.relayLinks[1].refuse()
	other.expect("SET slipstream.max_staleness = 0; SET slipstream.wait_timeout = '1ms'", "I")
	other.expect("SELECT 'red'::color", "!72000 I")
	f.relayLinks[1].heal()
	dropType()
}
