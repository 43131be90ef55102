package schema

import (
	"fmt"
	"strings"
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

// keylessTableShapes define a table @ with the columns id and amount.
var keylessTableShapes = map[string]string{
	"plain":        "CREATE TABLE @ (id int, amount int, body json DEFAULT '{}')",
	"deferred":     "CREATE TABLE @ (id int PRIMARY KEY DEFERRABLE, amount int)",
	"computed":     "CREATE TABLE @ (id int, label text GENERATED ALWAYS AS (repeat('x', 9000) || id) STORED, amount int)",
	"computed_key": "CREATE TABLE @ (doubled int GENERATED ALWAYS AS (id * 2) STORED PRIMARY KEY, id int, amount int)",
	"selected":     "CREATE TABLE @ AS SELECT -n AS id, n AS amount FROM generate_series(100, 103) n",
	"lost_key":     "CREATE TABLE @ (id int PRIMARY KEY, amount int); INSERT INTO @ VALUES (-100, 0); ALTER TABLE @ DROP CONSTRAINT @_pkey",
	"inheriting":   "CREATE TABLE @_base (id int PRIMARY KEY, amount int); CREATE TABLE @ () INHERITS (@_base)",
	"partitioned": `CREATE TABLE @ (id int, amount int) PARTITION BY RANGE (id);
		CREATE TABLE @_low PARTITION OF @ FOR VALUES FROM (MINVALUE) TO (3); CREATE TABLE @_high PARTITION OF @ DEFAULT`,
}

func TestTablesWithoutAUsableKeyAreReplicated(t *testing.T) {
	t.Parallel()
	const (
		fill  = "INSERT INTO @ (id, amount) SELECT n, 0 FROM generate_series(1, 5) n;"
		write = "UPDATE @ SET id = id * 10 WHERE id < 3; UPDATE @ SET amount = amount + 1; DELETE FROM @ WHERE id = 4;"
	)
	clustertest.ForEachSource(t, func(t *testing.T, source string) {
		c := clustertest.Start(t, clustertest.Options{Source: source, Fixture: expandShapes("earlier", "#;"+fill)})
		c.ExecPrimary(t, expandShapes("earlier", write))
		c.ExecPrimary(t, expandShapes("later", "#;"))
		c.ExecPrimary(t, expandShapes("later", fill+write))
		c.ExecPrimary(t, expandShapes("loaded", "#;"+fill))
		c.ExecPrimary(t, expandShapes("loaded", write)+expandShapes("rewritten", "#;"+fill+write))
		c.CompareTables(t)
		c.ExecPrimary(t, `ALTER TABLE earlier_plain ADD PRIMARY KEY (id); ALTER TABLE later_partitioned ADD PRIMARY KEY (id);
			UPDATE earlier_plain SET amount = 7; UPDATE later_partitioned SET amount = 7;
			ALTER TABLE later_plain ADD tripled int GENERATED ALWAYS AS (id * 3) STORED; UPDATE later_plain SET id = id + 1;
			ALTER TABLE earlier_computed ADD PRIMARY KEY (id); UPDATE earlier_computed SET id = -id;
			UPDATE later_computed SET amount = 7; ALTER TABLE later_computed ALTER label DROP EXPRESSION; UPDATE later_computed SET label = id`)
		c.CompareTables(t)
		c.ExecPrimary(t, `UPDATE later_plain SET id = id + 1; TRUNCATE loaded_computed_key;
			INSERT INTO loaded_computed_key (id) SELECT generate_series(1, 20000); UPDATE loaded_computed_key SET id = -id WHERE id % 3 = 0`)
		c.ExecPrimary(t, "UPDATE loaded_computed_key SET amount = id")
		c.CompareTables(t)
		checkUndisturbed(t, c)
		if count := c.GetRelayStatus(t, 0).UndescribedCommits; source == "wal" && count != 0 {
			t.Errorf("%d commits changed a catalog without a description, expected 0", count)
		}
	})
}

// expandShapes repeats script for each of keylessTableShapes. It replaces # by the definition, and @ by the table's name.
func expandShapes(prefix, script string) (sql string) {
	for name, definition := range keylessTableShapes {
		sql += strings.ReplaceAll(strings.ReplaceAll(script, "#", definition), "@", prefix+"_"+name)
	}
	return sql
}

func TestNewKeylessPartitionNeedsNoCopy(t *testing.T) {
	t.Parallel()
	clustertest.ForEachSource(t, func(t *testing.T, source string) {
		c := clustertest.Start(t, clustertest.Options{Source: source,
			Fixture: "CREATE TABLE event (month int, body text) PARTITION BY LIST (month)"})
		primary, store := c.ConnectPrimary(t), c.ConnectStore(t, 0)
		for month := range 3 {
			pgtest.Exec(t, primary, fmt.Sprintf(`CREATE TABLE event_%[1]d PARTITION OF event FOR VALUES IN (%[1]d);
				INSERT INTO event VALUES (%[1]d, 'a'), (%[1]d, 'a'); UPDATE event SET body = body || 'b'`, month))
		}
		c.CompareTables(t)
		// Each change of a table's state increments its generation.
		if generation := pgtest.QueryValue[int](t, store, "SELECT max(generation) FROM slipstream.table_state"); generation != 1 {
			t.Errorf("a table has the generation %d, expected 1", generation)
		}
	})
}

func TestKeylessTablesOption(t *testing.T) {
	t.Parallel()
	const identitySQL = "SELECT string_agg(relreplident::text, '' ORDER BY relname) FROM pg_class WHERE relname IN ('earlier', 'later')"
	c := clustertest.Start(t, clustertest.Options{Fixture: "CREATE TABLE earlier AS SELECT 1 AS id", RefusesKeylessTables: true})
	primary, reader := c.ConnectPrimary(t), connectReplica(t, c)
	pgtest.Exec(t, primary, "CREATE TABLE later AS SELECT 1 AS id")
	c.WaitUntilCaughtUp(t)
	checkRefused(t, reader, "TABLE earlier", "no primary key")
	checkRefused(t, reader, "TABLE later", "no primary key")
	if identities := pgtest.QueryValue[string](t, primary, identitySQL); identities != "dd" {
		t.Errorf("the replica identities are %q, expected dd", identities)
	}

	restartRelay := func(policy, expectedIdentities string) {
		relay := c.Relays[0]
		testsupport.RequireNoError(t, relay.Stop())
		relay.Arguments = []string{"--keyless-tables", policy}
		testsupport.RequireNoError(t, relay.Start())
		pgtest.WaitUntil(t, "the identities are "+expectedIdentities, func() bool {
			pgtest.Exec(t, primary, "UPDATE earlier SET id = id + 1; UPDATE later SET id = id + 1")
			return pgtest.QueryValue[string](t, primary, identitySQL) == expectedIdentities
		})
	}
	restartRelay("replicate", "ff")
	c.CompareTables(t)
	restartRelay("refuse", "dd")
	c.WaitUntilCaughtUp(t)
	checkRefused(t, reader, "TABLE earlier", "no primary key")
	checkUndisturbed(t, c)
}

func TestRowIndexFollowsTheTypesOfItsLeadingColumns(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Fixture: `CREATE DOMAIN number AS int;
		CREATE TABLE log (day date, time timestamp, id int, other int2);
		INSERT INTO log VALUES ('2020-01-01', '2020-01-01', 1, 1), (NULL, NULL, NULL, NULL),
			('4713-01-02 BC', '4713-01-02 BC', -32767, -32767)`})
	for _, clause := range []string{
		"ALTER id TYPE number", "DROP day", "ALTER time TYPE timestamptz", "ALTER id TYPE int8",
		"ALTER time TYPE text", "ALTER id TYPE oid USING 1",
	} {
		c.ExecPrimary(t, "SET TimeZone = UTC; ALTER TABLE log "+clause)
		c.ExecPrimary(t, "INSERT INTO log TABLE log; UPDATE log SET other = other + 1; DELETE FROM log WHERE ctid = (SELECT min(ctid) FROM log)")
		c.CompareTables(t)
	}
	checkUndisturbed(t, c)
}

// A mass update would repeat a scan for each batch, and so take quadratic time.
func TestKeylessUpdateReadsFewRows(t *testing.T) {
	t.Parallel()
	const rowCount = 2000
	var constantColumns string
	for index := range 100 {
		constantColumns += fmt.Sprintf("0 AS constant_%d, ", index)
	}
	c := clustertest.Start(t, clustertest.Options{Fixture: fmt.Sprintf(`CREATE TYPE pair AS (a int, b timestamptz);
		CREATE TABLE indexed AS SELECT 0 AS amount, n::text AS value FROM generate_series(1, %d) n;
		CREATE TABLE composite AS SELECT amount, (value::int, now())::pair AS value FROM indexed;
		CREATE TABLE query AS SELECT amount, ('a & !' || value)::tsquery AS value FROM indexed;
		CREATE TABLE wide AS SELECT amount, %s value FROM indexed`, rowCount, constantColumns)})
	tables := []string{"indexed", "composite", "query", "wide"}
	if c.GetRelayStatus(t, 0).Source == "wal" {
		c.ExecPrimary(t, `CREATE TABLE document (amount int, value xml)`)
		c.ExecPrimary(t, `INSERT INTO document SELECT amount, ('<?xml version="1.0"?><a>' || value || '</a>')::xml FROM indexed`)
		tables = append(tables, "document")
	}
	c.ExecPrimary(t, "ALTER TYPE pair ADD ATTRIBUTE c int")
	c.WaitUntilCaughtUp(t)
	store := c.ConnectStore(t, 0)
	for _, table := range tables {
		getStatistic := func(expression string) int {
			return pgtest.QueryValue[int](t, store, "SELECT "+expression+" FROM pg_stat_user_tables WHERE relid = $1::text::regclass", table)
		}
		c.ExecPrimary(t, "UPDATE "+table+" SET amount = 1 WHERE ctid = '(0,1)'")
		pgtest.WaitUntil(t, "the store has reported the update of table "+table, func() bool {
			c.ExecPrimary(t, "INSERT INTO "+table+" (amount) VALUES (2)") // A backend reports its statistics only after a transaction.
			return getStatistic("n_tup_del") == 1 && getStatistic("idx_scan") > 0
		})
		if readCount := getStatistic("idx_tup_fetch"); readCount >= rowCount {
			t.Errorf("an update of one row of table %s read %d rows, expected fewer than %d", table, readCount, rowCount)
		}
	}
	// These outdate the digests. Half of the identical rows are written afterwards.
	runWithoutCopies(t, c, "ALTER TYPE pair DROP ATTRIBUTE a", "INSERT INTO composite TABLE composite", "UPDATE composite SET amount = amount + 1")
}
