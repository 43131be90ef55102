package gateway

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"slipstream/internal/postgres/pgtest"
)

func TestPrivilegeErrorWaitsForTheRestOfItsCommit(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	r.define("CREATE TABLE item AS SELECT 7")
	client, older := r.connect(longWaitKeywords), r.connect(longWaitKeywords)
	older.expect("BEGIN; SELECT", "T")
	r.publisher.Suspend(true)
	r.exec("REVOKE SELECT ON item FROM reader")
	older.expect("TABLE item", "!40001 E")
	r.publisher.Resume()
	r.expectAfterCommit(client, "SELECT", "7 I", &pgproto3.Query{String: "TABLE item"})
	r.exec("REVOKE SELECT ON item FROM reader")
	r.publish()
	client.expect("TABLE item", "!42501 I")
}

func TestQueryOnARetainedBlockIsRepeated(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	client := r.connect(longWaitKeywords)
	const countSQL = "SELECT count(*) FROM (SELECT generate_series(1, value * %d) FROM counter) numbers"
	short, endless := &pgproto3.Query{String: fmt.Sprintf(countSQL, 0)}, &pgproto3.Query{String: fmt.Sprintf(countSQL, 1<<60)}
	pgtest.WaitUntil(t, "a query reuses a block", func() bool {
		r.define("UPDATE counter SET value = 1")
		client.send(short, short, endless)
		client.expectResponse(short.String, "0 I")
		client.expectResponse(short.String, "0 I")
		pgtest.WaitUntil(t, "the endless query is running", func() bool {
			return pgtest.QueryValue[bool](t, r.admin, "SELECT count(*) > 0 FROM pg_stat_activity WHERE query = $1", endless.String)
		})
		r.beginNamedBarrier("counter")
		r.define("UPDATE counter SET value = 0")
		r.exec(fmt.Sprintf("SELECT pg_cancel_backend(%d)", client.conn.PID())) // The gateway finds a conflict at the next response.
		client.expectResponse(endless.String, "0 I")
		return readCounterMetric(t, r.server.metrics.reusedSnapshots) > 0
	})
}

func TestFirstQueryIsRepeatedIfItsFunctionGainsATrait(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	const defineFunction = "CREATE OR REPLACE FUNCTION get_total(OUT total text) LANGUAGE plpgsql AS $$ BEGIN %s INTO total; END $$"
	client := r.connect(longWaitKeywords)
	for code, expected := range map[string]string{
		"EXECUTE 'SELECT 2'":                        "2 I",
		"SELECT set_config('app.total', '3', true)": "3 I",
		"SELECT pg_last_wal_receive_lsn() IS NULL":  "false I",
		"EXECUTE 'SELECT xm' || 'in FROM counter'":  "!55000 I",
	} {
		for _, messages := range listProtocolForms("SELECT get_total()") {
			r.define(fmt.Sprintf(defineFunction, "SELECT 1"))
			r.beginNamedBarrier("get_total")
			r.expectAfterCommit(client, fmt.Sprintf(defineFunction, code), expected, messages...)
		}
	}
}
