package gateway

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
)

func TestFirstQuerySeesDefinitionsThatFollowBegin(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	const defineFunction = "CREATE OR REPLACE FUNCTION get_version() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN %d; END'"
	client := r.connect(longWaitKeywords, "slipstream.max_staleness=0")
	for _, messages := range listProtocolForms("SELECT get_version()") {
		r.define(fmt.Sprintf(defineFunction, 1))
		for range 2 { // A cache miss would make the backend read its invalidation messages.
			client.expect("BEGIN; SELECT get_version(); COMMIT", "1 I")
		}
		client.expect("BEGIN", "T")
		r.expectAfterCommit(client, fmt.Sprintf(defineFunction, 2), "2 T", messages...)
		client.expect("COMMIT", "I")
	}
}

func TestSetRoleSeesMembershipsThatFollowBegin(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	r.define("CREATE ROLE tenant")
	client := r.connect(longWaitKeywords)
	for _, begin := range []string{"BEGIN", "BEGIN; SAVEPOINT first"} {
		for _, step := range []struct{ sql, expected string }{{"SELECT", "!42501 E"}, {"GRANT tenant TO reader", "T"}, {"REVOKE tenant FROM reader", "!42501 E"}} {
			client.expect(begin, "T")
			r.define(step.sql)
			client.expect("SET LOCAL ROLE tenant", step.expected)
			client.expect("ROLLBACK", "I")
		}
	}
}

func TestLaterRequirementChecksTheRoleAgain(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	r.define("CREATE ROLE tenant")
	for setRole, status := range map[string]struct{ before, after string }{"BEGIN; SET LOCAL ROLE tenant": {"T", "E"}, "SET ROLE tenant": {"I", "I"}} {
		r.define("GRANT tenant TO reader")
		client := r.connect(longWaitKeywords)
		r.isPartitioned.Store(true)
		client.expect(setRole, status.before)
		client.expect(fmt.Sprintf("SET slipstream.min_lsn = '0/%X'", r.position.Load()+1), status.before)
		r.expectAfterCommit(client, "REVOKE tenant FROM reader", "!42501 "+status.after, &pgproto3.Query{String: "SELECT 1"})
		client.expect("ROLLBACK; RESET ROLE; SELECT 1", "1 I")
	}
}

func TestLaterRequirementChecksParameterTypesInEveryProtocol(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	r.define("CREATE TABLE task AS SELECT 1 AS id, date '2030-01-01' AS changed, date '2030-01-01' AS unchanged")
	const due = "2030-01-01 12:00"
	bind := func(name string) *pgproto3.Bind {
		return &pgproto3.Bind{PreparedStatement: name, Parameters: [][]byte{[]byte(due)}}
	}
	expectedByColumn := map[string]string{"changed": "!72000 I", "unchanged": "1 I"}
	client := r.connect(longWaitKeywords)
	r.isPartitioned.Store(true)
	for column := range expectedByColumn {
		sql := "SELECT id FROM task WHERE " + column + " = $1"
		client.expect(fmt.Sprintf(`/* first */ PREPARE "sql %s" AS %s`, column, sql), "I")
		client.expectPipeline([]string{fmt.Sprintf(`PREPARE "extended %s"(unknown) AS %s`, column, sql)}, "I")
		client.expectGroup("I", &pgproto3.Parse{Name: "separate " + column, Query: sql})
		client.expectGroup("1 I", &pgproto3.Parse{Name: "bound " + column, Query: sql}, bind("bound "+column), &pgproto3.Execute{})
	}
	r.define("ALTER TABLE task ALTER changed TYPE timestamp USING changed + time '12:00'")
	r.isPartitioned.Store(false)
	client.expect(fmt.Sprintf("SET slipstream.min_lsn = '0/%X'", r.position.Load()), "I")
	for column, expected := range expectedByColumn {
		for _, method := range []string{"sql ", "extended ", "separate ", "bound "} {
			client.expectInBothProtocols(fmt.Sprintf(`EXECUTE "%s"('%s')`, method+column, due), expected)
			client.expectGroup(expected, bind(method+column), &pgproto3.Execute{})
		}
	}
}
