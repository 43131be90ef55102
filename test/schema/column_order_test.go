package schema

import (
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
)

func TestAddedColumnsKeepTheirOrder(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	c.ExecPrimary(t, `CREATE TABLE parent (id int PRIMARY KEY);
		CREATE TABLE child (PRIMARY KEY (id)) INHERITS (parent); INSERT INTO child VALUES (1)`)
	reader, primary := connectReplica(t, c), c.ConnectPrimary(t)
	checkRow := func(table string) {
		t.Helper()
		c.WaitUntilCaughtUp(t)
		query := "SELECT to_json(t)::text FROM " + table + " t"
		if actual, expected := pgtest.QueryValue[string](t, reader, query), pgtest.QueryValue[string](t, primary, query); actual != expected {
			t.Errorf("%s has the row %s; expected %s", table, actual, expected)
		}
	}
	c.ExecPrimary(t, "ALTER TABLE parent ADD a int; ALTER TABLE child ADD b int; ALTER TABLE parent ADD c int")
	checkRow("child")

	t.Log("the command of an early event trigger is captured before the outer one")
	for table, command := range map[string]string{"extended": "ALTER TABLE extended ADD created int DEFAULT 7", "indexed": "CREATE INDEX ON indexed (a); ALTER TABLE indexed ADD b int"} {
		c.ExecPrimary(t, `CREATE FUNCTION alter_new_table() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN `+command+`; END $$;
			CREATE EVENT TRIGGER "01_audit" ON ddl_command_end WHEN TAG IN ('CREATE TABLE') EXECUTE FUNCTION alter_new_table()`)
		c.ExecPrimary(t, "CREATE TABLE "+table+" (id int PRIMARY KEY, a int)")
		c.ExecPrimary(t, "INSERT INTO "+table+" VALUES (1, 2); DROP FUNCTION alter_new_table CASCADE")
		waitForReplica(t, reader, "SELECT count(*) = 1 FROM "+table)
		checkRow(table)
	}
}
