package schema

import (
	"fmt"
	"strings"
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

// expectStoredRows fails unless the replica has the primary's rows of table or, with a reason, refuses it for that.
func expectStoredRows(t *testing.T, c *clustertest.Cluster, table, reason string) {
	t.Helper()
	sql := fmt.Sprintf("SELECT md5(string_agg(t::text, ' ' ORDER BY t::text)) FROM %s t", table)
	expected := pgtest.QueryValue[string](t, c.ConnectPrimary(t), sql)
	var actual string
	switch err := connectReplica(t, c).QueryRow(t.Context(), sql).Scan(&actual); {
	case err == nil && actual != expected:
		t.Errorf("the replica has other rows of %s than the primary", table)
	case err != nil && (reason == "" || !strings.Contains(err.Error(), reason)):
		t.Errorf("reading %s returned %v, expected its rows or the reason %q", table, err, reason)
	}
}

func TestGeneratedValueOfAnotherSessionIsNeverRecomputed(t *testing.T) {
	t.Parallel()
	const local = "local timestamp GENERATED ALWAYS AS (moment AT TIME ZONE 'UTC') STORED"
	const columns = "moment timestamptz DEFAULT 'epoch', body text, copy text GENERATED ALWAYS AS (body) STORED, " + local
	const keyed, longText = "(id int PRIMARY KEY, " + columns + ")", "(SELECT string_agg(md5(n::text), '') FROM generate_series(1, 500) n)"
	// Each script runs once as it is, and once on another table with a redefined UTC from the comment on.
	scripts := map[string]string{
		"inserted": "/**/ INSERT INTO $t VALUES (2)",
		"updated":  "/**/ UPDATE $t SET moment = moment",
		"moved":    "/**/ UPDATE $t SET id = 2, moment = moment",
		"keyless":  "CREATE TABLE $t (id int, " + columns + "); INSERT INTO $t VALUES (1); COMMIT; /**/ UPDATE $t SET moment = moment",
		"altered":  "CREATE TABLE $t (id int PRIMARY KEY, moment timestamptz); COMMIT; ALTER TABLE $t ADD " + local + "; /**/ INSERT INTO $t VALUES (1, 'epoch')",
		// The WAL source cannot decode aclitem.
		"undecodable": "CREATE TABLE $t (id int, privilege aclitem GENERATED ALWAYS AS (NULL) STORED, " + columns + "); " +
			"INSERT INTO $t VALUES (1), (2); COMMIT; /**/ UPDATE $t SET moment = moment WHERE id = 1",
		"loaded": "CREATE TABLE $t " + keyed + "; INSERT INTO $t SELECT generate_series(1, 20000); /**/ INSERT INTO $t VALUES (0)",
	}
	var fixture string
	for name, script := range scripts {
		if !strings.HasPrefix(script, "CREATE") {
			fixture += fmt.Sprintf(`CREATE TABLE %s %s; INSERT INTO %[1]s VALUES (1, 'epoch', %[3]s);
				CREATE TABLE %[1]s_shifted (LIKE %[1]s INCLUDING ALL); INSERT INTO %[1]s_shifted VALUES (1, 'epoch', %[3]s);`, name, keyed, longText)
		}
	}
	for _, source := range []string{"auto", "pgoutput"} {
		t.Run(source, func(t *testing.T) {
			t.Parallel()
			c := clustertest.Start(t, clustertest.Options{Source: source, Fixture: fixture, AllowsRepairs: true})
			c.WaitUntilCaughtUp(t)
			for name, script := range scripts {
				c.ExecPrimary(t, strings.ReplaceAll(script, "$t", name))
			}
			waitForCopies(t, c)
			if status := c.GetReplicaStatus(t, 0); status.RepairCount > 0 {
				t.Errorf("equal values caused %d repairs", status.RepairCount)
			}
			for name, script := range scripts {
				expectStoredRows(t, c, name, "")
				c.ExecPrimary(t, strings.NewReplacer("$t", name+"_shifted", "/**/", "SET LOCAL TimeZone = 'UTC+3';").Replace(script))
			}
			waitForCopies(t, c)
			for name := range scripts {
				expectStoredRows(t, c, name+"_shifted", "generated")
			}
		})
	}
}

func TestValueThatViolatesItsModifierIsNeverConverted(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{AllowsRepairs: true, Fixture: `
		CREATE UNLOGGED TABLE price (id int, amount numeric(10, 2)); INSERT INTO price SELECT generate_series(1, 20000), 1.5;
		CREATE TABLE inserted (id int PRIMARY KEY, amount numeric(10, 4));
		CREATE TABLE updated (LIKE inserted INCLUDING ALL); INSERT INTO updated VALUES (1, 1);
		CREATE TABLE widened (id int PRIMARY KEY, moment timestamp(0));
		UPDATE pg_attribute SET atttypmod = atttypmod + 2 WHERE attrelid = 'price'::regclass AND attname = 'amount'`})
	c.WaitUntilCaughtUp(t)
	c.ExecPrimary(t, `INSERT INTO widened VALUES (1, now()); COMMIT; ALTER TABLE widened ALTER moment TYPE timestamp(5); INSERT INTO widened VALUES (2, '2020-01-01 00:00:00.5')`)
	waitForCopies(t, c)
	if status := c.GetReplicaStatus(t, 0); status.RepairCount > 0 {
		t.Errorf("a wider modifier caused %d repairs", status.RepairCount)
	}
	c.ExecPrimary(t, `INSERT INTO inserted TABLE price LIMIT 1; COMMIT;
		UPDATE updated SET amount = price.amount FROM price WHERE price.id = updated.id; COMMIT;
		CREATE TABLE loaded AS TABLE price; ALTER TABLE loaded ADD PRIMARY KEY (id)`)
	waitForCopies(t, c)
	expectStoredRows(t, c, "widened", "")
	for _, table := range []string{"inserted", "updated", "loaded"} {
		expectStoredRows(t, c, table, "")
	}
}

func TestTimestampsOfATriggerThatIgnoresTheirPrecisionAreExact(t *testing.T) {
	t.Parallel()
	definitions := map[string]string{
		"keyed":     "id int PRIMARY KEY, moment timestamp(3)",
		"timed":     "id int, moment timestamptz(0), PRIMARY KEY (moment, id)",
		"keyless":   "id int, moment timestamptz(0)",
		"numbered":  "id int GENERATED ALWAYS AS IDENTITY, moment timestamp(0), PRIMARY KEY (moment, id)",
		"generated": "id int PRIMARY KEY, moment timestamptz(0), local timestamp GENERATED ALWAYS AS (moment AT TIME ZONE 'UTC') STORED",
		"textual":   "id int PRIMARY KEY, moment timestamp(0), extra $type",
		"large":     "id int PRIMARY KEY, moment timestamp(0), filler char(900) DEFAULT '', rounded timestamp(1) GENERATED ALWAYS AS (moment) STORED",
	}
	fixture := "CREATE EXTENSION moddatetime; CREATE EXTENSION seg;"
	var tables []string
	for table, definition := range definitions {
		tables = append(tables, table)
		fixture += fmt.Sprintf(`CREATE TABLE %[1]s (%s, note varchar(9));
			CREATE TRIGGER touch BEFORE UPDATE ON %[1]s FOR EACH ROW EXECUTE FUNCTION moddatetime(moment);
			INSERT INTO %[1]s (id, moment) OVERRIDING SYSTEM VALUE SELECT generate_series(1, 101), 'epoch';
			UPDATE %[1]s SET note = 'seeded' WHERE id <= 100;`, table, definition)
	}
	fixture += "INSERT INTO large (id, moment) SELECT generate_series(102, 3000), 'epoch'" // A seed gives a table of this size a frozen copy.
	clustertest.ForEachSource(t, func(t *testing.T, source string) {
		typeWithoutBinaryFormat := map[string]string{"pgoutput": "aclitem", "wal": "seg"}[source]
		fixture := strings.ReplaceAll(fixture, "$type", typeWithoutBinaryFormat)
		c := clustertest.Start(t, clustertest.Options{Source: source, Fixture: fixture, ReplicaArguments: []string{"--seed-method", "logical"}})
		compareTables := func() {
			t.Helper()
			waitForCopies(t, c)
			c.CompareTables(t)
		}
		compareTables()
		for _, script := range []string{
			"UPDATE $t SET note = 'applied' WHERE id IN (1, 101); COMMIT; DELETE FROM $t WHERE id IN (2, 101)",
			"INSERT INTO $t (id, moment) OVERRIDING SYSTEM VALUE SELECT -id, moment FROM $t WHERE id <= 100",
			"CREATE TABLE $t_load AS SELECT id, moment FROM $t WHERE id <= 100",
			"CREATE TEMPORARY TABLE $t_saved ON COMMIT DROP AS TABLE $t; TRUNCATE $t; INSERT INTO $t (id, moment) OVERRIDING SYSTEM VALUE SELECT id, moment FROM $t_saved",
			"UPDATE $t SET note = 'all'",
		} {
			for _, table := range tables {
				c.ExecPrimary(t, strings.ReplaceAll(script, "$t", table))
			}
			compareTables()
		}
		c.ExecPrimary(t, "ALTER TABLE keyed ALTER moment TYPE timestamp(4); UPDATE keyed SET note = 'wider' WHERE id = 3")
		compareTables()
		checkCommand(t, c, true, "", append([]string{"resync"}, tables...)...)
		compareTables()
		_, err := c.AddReplica()
		testsupport.RequireNoError(t, err)
		c.AwaitReady(t)
		compareTables()
		checkCommand(t, c, true, "tables are equal", "verify")
	})
}

func TestModifiersFollowTheAttributesOfARowType(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{AllowsRepairs: true, Fixture: `
		CREATE TYPE price AS (code char(3), note text); CREATE TYPE offer AS (prices price[]); CREATE TABLE item (id int PRIMARY KEY, offer offer);
		CREATE UNLOGGED TABLE imported AS SELECT 1.5::numeric(10, 2) AS amount;
		UPDATE pg_attribute SET atttypmod = atttypmod + 2 WHERE attrelid = 'imported'::regclass AND attname = 'amount'`})
	c.WaitUntilCaughtUp(t)
	c.ExecPrimary(t, `INSERT INTO item VALUES (1, ROW(ARRAY['(EUR,net)'::price])); COMMIT; ALTER TYPE price DROP ATTRIBUTE code; COMMIT;
		INSERT INTO item VALUES (2, ROW(ARRAY['(gross)'::price]))`)
	waitForCopies(t, c)
	if status := c.GetReplicaStatus(t, 0); status.RepairCount > 0 {
		t.Errorf("the modifier of a dropped attribute caused %d repairs", status.RepairCount)
	}
	c.ExecPrimary(t, `ALTER TYPE price ADD ATTRIBUTE amount numeric(10, 4); COMMIT;
		INSERT INTO item SELECT 3, ROW(ARRAY[ROW('net', amount)::price])::offer FROM imported`)
	waitForCopies(t, c)
	expectStoredRows(t, c, "item", "offer")
}

func TestOpenTransactionDelaysNoOtherTableWithGeneratedValues(t *testing.T) {
	t.Parallel()
	const createSQL = `CREATE TABLE %s (id int PRIMARY KEY, moment timestamptz DEFAULT 'epoch', local timestamp GENERATED ALWAYS AS (moment AT TIME ZONE 'UTC') STORED);
		INSERT INTO %[1]s VALUES (1)`
	clustertest.ForEachSource(t, func(t *testing.T, source string) {
		c := clustertest.Start(t, clustertest.Options{Source: source})
		pgtest.Exec(t, c.ConnectPrimary(t), "BEGIN;"+fmt.Sprintf(createSQL, "job"))
		c.ExecPrimary(t, fmt.Sprintf(createSQL, "event"))
		c.WaitUntilCaughtUp(t)
		if expectStoredRows(t, c, "event", ""); !t.Failed() {
			c.ExecPrimary(t, "SET TimeZone = 'UTC+3'; INSERT INTO event VALUES (2)")
			waitForCopies(t, c)
			expectStoredRows(t, c, "event", "generated")
		}
	})
}
