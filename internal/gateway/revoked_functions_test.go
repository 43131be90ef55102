package gateway

import (
	"fmt"
	"testing"
)

func TestRoleCheckNeedsNoPrivilegeOnSetConfig(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	r.define("CREATE ROLE tenant; GRANT tenant TO reader; REVOKE EXECUTE ON FUNCTION set_config FROM PUBLIC")
	for _, step := range []struct{ change, expected string }{{"CREATE TABLE note ()", "tenant I"}, {"REVOKE tenant FROM reader", "!42501 I"}} {
		client := r.connect(longWaitKeywords, "slipstream.max_staleness=off")
		r.isPartitioned.Store(true)
		client.expect("SET ROLE tenant", "I")
		r.define(step.change)
		r.isPartitioned.Store(false)
		client.expect(fmt.Sprintf("SET slipstream.min_lsn = '0/%X'", r.position.Load()), "I")
		client.expectInBothProtocols("SELECT current_user", step.expected)
	}
}

func TestGatewayCommandsNeedNoPrivilegeOnBuiltinFunctions(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	r.define(runQuerySQL + `CREATE FUNCTION prepare_query() RETURNS int LANGUAGE plpgsql AS 'BEGIN PREPARE created AS TABLE counter; RETURN 1; END';
		CREATE VIEW versioned AS SELECT value, xmin FROM counter;
		REVOKE EXECUTE ON ALL FUNCTIONS IN SCHEMA pg_catalog FROM PUBLIC`)
	client := r.connect(longWaitKeywords)
	for _, sql := range []string{"TABLE counter", "COPY counter TO STDOUT", "SELECT value FROM versioned"} {
		client.expectInBothProtocols(sql, "1 I")
	}
	client.expect("SELECT prepare_query()", "1 I")
	client.expectInBothProtocols("EXECUTE created", "1 I")
	client.expect("DECLARE held CURSOR WITH HOLD FOR TABLE counter", "I")
	client.expect("FETCH held", "1 I")
}
