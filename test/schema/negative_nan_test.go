package schema

import (
	"fmt"
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
)

func TestNaNWithSignOrPayloadAsAnAddedDefault(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Fixture: `CREATE DOMAIN ratio AS float4; CREATE TYPE sample AS (label text, value float8);
		CREATE TYPE textual AS (permission aclitem, label text); CREATE TYPE span AS RANGE (subtype = float8)`})
	primary, reader := c.ConnectPrimary(t), connectReplica(t, c)
	for index, column := range []string{
		"float8 DEFAULT '-NaN'", "ratio DEFAULT '-NaN'", "float8 DEFAULT 'NaN'", "numeric DEFAULT 'NaN'", "float8[] DEFAULT '{1,-NaN}'",
		"sample DEFAULT '(a,-NaN)'", "textual DEFAULT ROW(makeaclitem(0, 10, 'SELECT', false), 'NaN')",
		"float8 DEFAULT 'NaN(5)'", "ratio DEFAULT '-NaN(5)'", "point DEFAULT '(0,NaN(5))'", "span DEFAULT '[1,-NaN]'",
	} {
		table := fmt.Sprint("keyless_", index)
		script := fmt.Sprintf(`CREATE TABLE %s (id int); ALTER TABLE %[1]s REPLICA IDENTITY FULL; INSERT INTO %[1]s VALUES (1); COMMIT;
			BEGIN; ALTER TABLE %[1]s ADD added %s`, table, column)
		if pgtest.Exec(t, primary, script); column[:7] == "textual" { // It has no binary format, which must not fail the command.
			pgtest.Exec(t, primary, "ALTER TABLE "+table+" DROP added")
		}
		pgtest.Exec(t, primary, "COMMIT; UPDATE "+table+" SET id = 2")
		c.CompareTables(t)
	}
	const query = `SELECT concat((SELECT float8send(added) FROM keyless_0), (SELECT float4send(added) FROM keyless_1),
		(SELECT float8send(added) FROM keyless_7), (SELECT float8send(upper(added)) FROM keyless_10))`
	if expected, actual := pgtest.QueryValue[string](t, primary, query), pgtest.QueryValue[string](t, reader, query); actual != expected {
		t.Errorf("the replica has %s, expected %s", actual, expected)
	}
	if status := c.GetReplicaStatus(t, 0); status.RepairCount != 0 || status.SeedCount != 1 {
		t.Errorf("expected no repair and no second seed, but the status is %+v", status)
	}
}
