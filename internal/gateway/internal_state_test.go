package gateway

import (
	"errors"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"slipstream/internal/testsupport"
)

func TestClientCannotAssignAnInternalSetting(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	r.define(catchingSQL + `CREATE FUNCTION with_command() RETURNS void LANGUAGE plpgsql AS 'BEGIN SET slipstream_store.shows_catalogs = on; END';
		CREATE FUNCTION with_clause() RETURNS int LANGUAGE sql SET slipstream_gateway.reads_store_xids = on AS 'SELECT 1'`)
	r.expectLoginError("42704", "slipstream_store.shows_catalogs=on")
	r.expectLoginError("42704", "options='-c slipstream_store.shows_catalogs=on'")
	client := r.connect(noWaitKeywords)
	for _, sql := range []string{
		"SET slipstream_store.shows_catalogs = on", "SELECT set_config('slipstream_store.shows_catalogs', 'on', false)",
		"SELECT set_config('Slipstream_' || 'Store.shows_catalogs', 'on', false)", "SELECT with_command()", "SELECT with_clause()",
		"DO 'BEGIN SET slipstream_store.shows_catalogs TO on; END'", "SELECT catch('SET slipstream_' || 'store.shows_catalogs = on')",
		"DO 'BEGIN SET slipstream_store . /**/ shows_catalogs = on; END'", "DO 'BEGIN SET slipstream_store/**/.shows_catalogs = on; END'",
		`DO 'BEGIN SET /*;*/ SESSION U&"slipstream\005fstore".shows_catalogs = on; END'`, `DO 'BEGIN SET slipstream_store.U&"shows_catalogs" = on; END'`,
	} {
		client.expectInBothProtocols(sql, "!42704 I")
		client.expect("SELECT coalesce(current_setting('slipstream_store.shows_catalogs', true), '') = ''", "t I")
	}
}

func TestClientCannotReadItsTraceKey(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	r.define(catchingSQL + `ALTER ROLE reader SET log_statement = 'all'; ALTER ROLE reader SET client_min_messages = log;
		ALTER ROLE reader SET log_parameter_max_length_on_error = -1;
		CREATE OR REPLACE FUNCTION slipstream.report_trace(trace_key text, has_plans boolean, has_large_objects boolean, bound_number int) RETURNS void
			LANGUAGE plpgsql AS 'BEGIN RAISE query_canceled; END'`)
	config, err := pgconn.ParseConfig(r.getDSN())
	testsupport.RequireNoError(t, err)
	checkMessage := func(message *pgconn.PgError) {
		if strings.Contains(message.Detail+message.Where, "$1 = '") {
			t.Errorf("the client has received a parameter of the gateway: %s %s", message.Detail, message.Where)
		}
	}
	config.OnNotice = func(_ *pgconn.PgConn, notice *pgconn.Notice) { checkMessage((*pgconn.PgError)(notice)) }
	conn, err := pgconn.ConnectConfig(t.Context(), config)
	testsupport.RequireNoError(t, err)
	defer conn.Close(t.Context())
	testsupport.RequireNoError(t, conn.Exec(t.Context(), "SELECT set_config('work_mem', '5MB', false)").Close())
	canceled, isServerError := errors.AsType[*pgconn.PgError](conn.Exec(t.Context(), "SELECT catch('SELECT 1')").Close())
	if !isServerError || canceled.Code != "57014" {
		t.Fatalf("the traced query returned %v, expected 57014", canceled)
	}
	checkMessage(canceled)
}
