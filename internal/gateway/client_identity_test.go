package gateway

import (
	"testing"

	"slipstream/internal/postgres/pgtest"
)

func TestFunctionsReportTheIdentityOfClients(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	r.define(`CREATE ROLE other LOGIN PASSWORD 'secret'; CREATE ROLE monitor IN ROLE pg_read_all_stats;
		CREATE FUNCTION get_address() RETURNS inet SECURITY DEFINER RETURN (SELECT client_addr FROM pg_stat_activity WHERE usename = 'other');
		ALTER FUNCTION get_address OWNER TO monitor`)
	client := r.connect(longWaitKeywords)
	r.connect(longWaitKeywords, "user=other")
	client.expect("SELECT get_address()", "127.0.0.1 I")
	client.expect("SELECT count(slipstream.get_client_info(pid)) FROM pg_stat_activity WHERE usename = 'other'", "0 I")
	client.expect("SELECT slipstream.read_client_file(1)", "!42501 I")
	if pgtest.QueryValue[bool](t, r.admin, `SELECT to_regproc('"system_user"') IS NOT NULL`) {
		r.define("CREATE VIEW identity AS SELECT system_user AS name")
		client.expect("SELECT system_user; TABLE identity", "md5:reader md5:reader I")
	}
}
