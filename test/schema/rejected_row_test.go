package schema

import (
	"slices"
	"strings"
	"testing"

	"slipstream/internal/admin"
	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
)

// getGeneration returns a number that each copy or catch-up of the table increases.
func getGeneration(t *testing.T, c *clustertest.Cluster, table string) int {
	t.Helper()
	return pgtest.QueryValue[int](t, c.ConnectStore(t, 0), "SELECT generation FROM slipstream.table_state WHERE store_oid = $1::text::regclass", "public."+table)
}

func TestValueThatCannotBeReceivedCostsAtMostItsTable(t *testing.T) {
	t.Parallel()
	const emptyQuery, lateTime = "plainto_tsquery('english', 'the')", "'294276-12-31 23:59:59.999999'"
	clustertest.ForEachSource(t, func(t *testing.T, source string) {
		c := clustertest.Start(t, clustertest.Options{AllowsRepairs: true, Source: source, Fixture: `CREATE TABLE unrelated (id int PRIMARY KEY);
			CREATE TABLE search (id int PRIMARY KEY, query tsquery, queries tsquery[]); INSERT INTO search VALUES (1, ` + emptyQuery + `);
			CREATE TABLE seeded_vector (id int PRIMARY KEY, value int2vector); INSERT INTO seeded_vector VALUES (1, '');
			CREATE TABLE seeded_time (id int PRIMARY KEY, value timestamp(0)); INSERT INTO seeded_time VALUES (1, ` + lateTime + `);
			CREATE TABLE applied_vector (LIKE seeded_vector INCLUDING ALL); CREATE TABLE applied_time (LIKE seeded_time INCLUDING ALL);
			CREATE TABLE note (id int PRIMARY KEY, body text);
			CREATE FUNCTION convert_unchecked(bytea) RETURNS text LANGUAGE internal STRICT AS 'byteasend'`})
		generation, reader := getGeneration(t, c, "search"), connectReplica(t, c)
		pgtest.Exec(t, reader, "BEGIN; TABLE unrelated")
		for _, sql := range []string{
			"INSERT INTO search VALUES (2, " + emptyQuery + ", ARRAY['a & (b & c)', " + emptyQuery + "])",
			"INSERT INTO search SELECT n, " + emptyQuery + " FROM generate_series(3, 100) n",
			"INSERT INTO applied_vector VALUES (1, '')",
			"INSERT INTO applied_time VALUES (1, " + lateTime + "); INSERT INTO unrelated VALUES (1)",
			`INSERT INTO note VALUES (1, convert_unchecked('\x636166e9'))`,
			"CREATE TABLE created_time (LIKE seeded_time INCLUDING ALL); INSERT INTO created_time VALUES (1, " + lateTime + ")",
		} {
			c.ExecPrimary(t, sql)
		}
		refused := []string{"public.seeded_time", "public.applied_time", "public.created_time", "public.note"}
		pgtest.WaitUntil(t, "the status has the refused tables", func() bool {
			tables := c.GetReplicaStatus(t, 0).UnavailableTables
			return len(tables) == len(refused) && !slices.ContainsFunc(tables, func(table admin.TableStatus) bool { return table.State != "unreplicated" })
		})
		pgtest.Exec(t, reader, "TABLE unrelated; COMMIT")
		c.CompareTables(t, refused...)
		for _, table := range refused {
			checkRefused(t, reader, "TABLE "+table, "cannot receive one of its values")
		}
		if actual := getGeneration(t, c, "search"); actual != generation {
			t.Errorf("table search has generation %d; expected %d, without a copy", actual, generation)
		}
		checkUndisturbed(t, c)
	})
}

func TestFailingExpressionCostsOnlyItsIndexOrStatistics(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{
		AllowsRepairs: true,
		Fixture: `CREATE TABLE measured (id int PRIMARY KEY, code text) PARTITION BY RANGE (id); CREATE TABLE measured_rest PARTITION OF measured DEFAULT;
			CREATE STATISTICS of_parent ON (code::int) FROM measured; CREATE STATISTICS of_partition ON (code::int) FROM measured_rest;
			INSERT INTO measured VALUES (1, 'text');
			CREATE TABLE event (id int PRIMARY KEY, dropped text, local text); INSERT INTO event SELECT n, n, n FROM generate_series(1, 40000) n;
			CREATE INDEX by_expression ON event ((dropped::int)); CREATE INDEX by_predicate ON event (id) WHERE dropped::int > 0;
			CREATE INDEX kept ON event (lower(local));
			CREATE EXTENSION fuzzystrmatch; CREATE ROLE owner; CREATE TABLE denied (id text PRIMARY KEY); INSERT INTO denied VALUES ('a');
			CREATE STATISTICS of_denied ON (soundex(id)) FROM denied; ALTER TABLE denied OWNER TO owner; REVOKE EXECUTE ON FUNCTION soundex FROM PUBLIC;
			CREATE TABLE copied (id int PRIMARY KEY, local text)`,
		ReplicaArguments: []string{"--replica-index", "CREATE INDEX by_local ON event ((local::int))", "--replica-index", "CREATE INDEX of_copied ON copied ((local::int))"},
	})
	reader, store, generation := connectReplica(t, c), c.ConnectStore(t, 0), getGeneration(t, c, "event")
	const keptSQL = "SELECT 'public.kept'::regclass::oid"
	keptOID := pgtest.QueryValue[uint32](t, store, keptSQL)

	// The reader keeps the store from dropping the indexes.
	pgtest.Exec(t, reader, "BEGIN; SET LOCAL enable_sort = off; DECLARE by_index CURSOR FOR SELECT id FROM event ORDER BY dropped::int; FETCH by_index")
	c.ExecPrimary(t, "DROP INDEX by_expression, by_predicate; INSERT INTO event VALUES (-1, 'text', '1')")
	c.ExecPrimary(t, "UPDATE event SET dropped = 'text' WHERE id = 2")
	c.ExecPrimary(t, "INSERT INTO event VALUES (-2, '1', 'text')")
	c.CompareTables(t)
	if id := pgtest.QueryValue[int](t, reader, "FETCH by_index"); id != 2 {
		t.Errorf("the scan of a dropped index continued with row %d; expected 2", id)
	}
	pgtest.Exec(t, reader, "COMMIT")
	if getGeneration(t, c, "event") != generation || pgtest.QueryValue[uint32](t, store, keptSQL) != keptOID {
		t.Error("table event was copied, or its index kept was built again")
	}

	for _, table := range []string{"copied", "measured_rest"} {
		c.ExecPrimary(t, strings.ReplaceAll("ALTER TABLE $ REPLICA IDENTITY NOTHING; COMMIT; INSERT INTO $ VALUES (2, 'text'); COMMIT; ALTER TABLE $ REPLICA IDENTITY DEFAULT", "$", table))
	}
	c.ExecPrimary(t, "CREATE STATISTICS of_event ON (1 / (id - id)) FROM event; CREATE INDEX in_background ON event (dropped)")
	c.CompareTables(t)
	waitForReplica(t, reader, "SELECT to_regclass('in_background') IS NOT NULL")
	checkUndisturbed(t, c)
}

func TestDifferingRowsCostOneTableAndThenASeed(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{AllowsRepairs: true, Fixture: `CREATE TABLE first (id int PRIMARY KEY); INSERT INTO first VALUES (1), (2); CREATE TABLE second (id int PRIMARY KEY)`})
	store := c.ConnectStore(t, 0)
	// A sequence is not rolled back, so only one commit fails.
	pgtest.Exec(t, store, `CREATE SEQUENCE slipstream.attempt; CREATE FUNCTION slipstream.fail_once() RETURNS trigger LANGUAGE plpgsql
		AS $$ BEGIN PERFORM 1 / (nextval('slipstream.attempt') - 1); RETURN NEW; END $$`)
	pgtest.WaitUntil(t, "the trigger exists", func() bool { // Apply terminates a session that blocks it.
		_, err := c.ConnectStore(t, 0).Exec(t.Context(), `CREATE OR REPLACE TRIGGER fail_once BEFORE INSERT ON slipstream.progress FOR EACH ROW EXECUTE FUNCTION slipstream.fail_once();
			ALTER TABLE slipstream.progress ENABLE ALWAYS TRIGGER fail_once`)
		return err == nil
	})
	pgtest.Exec(t, store, "DELETE FROM public.first")
	c.ExecPrimary(t, "DELETE FROM first WHERE id = 1")
	c.CompareTables(t)
	checkUndisturbed(t, c)
	if status := c.GetReplicaStatus(t, 0); status.RepairCount < 2 {
		t.Errorf("repair_count is %d (%s); expected at least 2", status.RepairCount, status.RepairReason)
	}

	pgtest.Exec(t, store, "INSERT INTO public.second VALUES (1)")
	c.ExecPrimary(t, "INSERT INTO second VALUES (1)")
	pgtest.WaitUntil(t, "the replica seeds", func() bool { return c.GetReplicaStatus(t, 0).SeedCount == 2 })
}
