package gateway

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
)

// requireLatestSQL is a statement of PL/pgSQL, and with SELECT in place of PERFORM one of SQL.
const requireLatestSQL = "PERFORM set_config('slipstream.max_staleness', '0', true);"

func (r *testReplica) expectSetCommandError(sql string, keywords ...string) {
	r.t.Helper()
	for _, messages := range listProtocolForms(sql) {
		client := r.connect(append(keywords, noWaitKeywords)...)
		client.send(messages...)
		if client.expectResponse(sql, "!0A000 closed"); !strings.Contains(client.lastError.Hint, "set_config") {
			r.t.Errorf("%s: the hint %q does not name set_config", sql, client.lastError.Hint)
		}
	}
}

func TestSetCommandIsAnErrorHoweverItIsReached(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	r.define(fmt.Sprintf(indirectCallsSQL, "SET LOCAL slipstream.max_staleness = 0"))
	for _, sql := range indirectCalls {
		r.expectSetCommandError(sql)
	}
	r.expectSetCommandError(indirectCalls[2], "client_encoding=WIN1252")

	// The store cannot answer before the rollback.
	for _, rollback := range []string{"ROLLBACK", "ROLLBACK TO first"} {
		client := r.connect(noWaitKeywords)
		client.expect("BEGIN; SAVEPOINT first; SELECT state()", "!22012 E")
		client.expect(rollback, "!0A000 closed")
	}
}

func TestSetCommandIsAnErrorInEveryForm(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	r.define(`CREATE FUNCTION with_clause() RETURNS int LANGUAGE sql SET slipstream.min_lsn = 'F/0' AS 'TABLE counter';
		CREATE FUNCTION in_sql() RETURNS int LANGUAGE sql AS 'SET slipstream.confirm_min_lsn = off; TABLE counter';
		CREATE DOMAIN checked AS int CHECK (in_sql() = 1); CREATE TYPE wrapper AS (field checked)`)
	for _, code := range []string{
		"SET LOCAL slipstream.max_staleness = 0; PERFORM FROM counter; RESET ALL", "RESET slipstream.wait_timeout",
		`SET "SlipStream"."MIN_lsn" = 'F/0'`, "EXECUTE 'SE' || 'T slipstream.max_' || 'staleness = 0'",
	} {
		r.expectSetCommandError("DO $$ BEGIN " + code + "; END $$")
	}
	for _, sql := range []string{"SELECT with_clause()", "SELECT in_sql()", "SELECT ROW(1)::wrapper"} {
		r.expectSetCommandError(sql)
	}

	client := r.connect("options='-c slipstream.max_staleness=1h --slipstream.wait-timeout=5s -c app.text=a\\\\ b' slipstream.min_lsn=0/1")
	client.expectInBothProtocols(`DO $$ BEGIN IF false THEN SET slipstream.max_staleness = 0; END IF; SET LOCAL work_mem = '1MB'; RESET ALL; END $$`, "I")
	client.expectInBothProtocols("SELECT current_setting((SELECT 'Slipstream.max_staleness' FROM counter)), current_setting('app.text'), random() < 2", "1h a b t I")
	client.expectInBothProtocols("SELECT set_config((SELECT 'SLIPSTREAM.wait_timeout'), (random() * 0)::text, true), current_setting('slipstream.min_lsn')", "0 0/1 I")
	client.expectInBothProtocols(`SET"slipstream" . wait_timeout FROM CURRENT ; SHOW slipstream.wait_timeout`, "5s I")
	client.send(&pgproto3.Query{String: "SHOW slipstream.min_lsn"})
	message, err := client.conn.Frontend().Receive()
	if description, ok := message.(*pgproto3.RowDescription); !ok || string(description.Fields[0].Name) != minLSNSetting {
		t.Errorf("SHOW gave %+v and %v, expected the column %s", message, err, minLSNSetting)
	}
}
