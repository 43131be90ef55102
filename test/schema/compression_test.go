package schema

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"slipstream/internal/admin"
	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
)

// Both values fit into an index entry only with lz4. With pglz, hugeValue exceeds the 8 KiB above which the error names no index.
const (
	largeValue = "repeat('a', 500000)"
	hugeValue  = "repeat((SELECT string_agg(md5(n::text), '') FROM generate_series(1, 30) n) || repeat('a', 4200), 12)"
)

// startLZ4Primary skips the test if the server lacks lz4.
func startLZ4Primary(t *testing.T) (dsn string) {
	server := pgtest.StartPrimary(t, nil)
	if !pgtest.QueryValue[bool](t, server.Open(t), "SELECT 'lz4' = ANY (enumvals) FROM pg_settings WHERE name = 'default_toast_compression'") {
		t.Skip("this build of PostgreSQL lacks lz4")
	}
	return server.TCPDSN()
}

func TestStoreCompressesAsThePrimaryDoes(t *testing.T) {
	t.Parallel()
	const setDefault = "ALTER DATABASE postgres SET default_toast_compression = "
	c := clustertest.Start(t, clustertest.Options{PrimaryDSN: startLZ4Primary(t), Fixture: setDefault + `lz4; SET default_toast_compression = lz4;
		CREATE TABLE by_default (k text PRIMARY KEY); CREATE INDEX by_expression ON by_default (upper(k)); INSERT INTO by_default VALUES (` + largeValue + ")"})
	c.ExecPrimary(t, "INSERT INTO by_default VALUES ("+largeValue+" || 'applied')")
	c.ExecPrimary(t, "CREATE TABLE copied AS TABLE by_default; ALTER TABLE copied ADD PRIMARY KEY (k)")
	c.CompareTables(t)
	reader := connectReplica(t, c)
	waitForReplica(t, reader, "SELECT to_regclass('by_expression') IS NOT NULL")

	c.ExecPrimary(t, setDefault+"pglz")
	store := c.ConnectStore(t, 0)
	pgtest.WaitUntil(t, "the store uses pglz", func() bool { return pgtest.QueryValue[string](t, store, "SHOW default_toast_compression") == "pglz" })
	c.ExecPrimary(t, `CREATE TABLE by_column (k text COMPRESSION lz4 PRIMARY KEY, v text); CREATE INDEX by_v ON by_column (v); COMMIT;
		ALTER TABLE by_column ALTER v SET COMPRESSION lz4; COMMIT; INSERT INTO by_column VALUES (`+largeValue+","+largeValue+")")
	c.CompareTables(t)
	checkUndisturbed(t, c)
	if status := c.GetReplicaStatus(t, 0); len(status.SchemaProblems) > 0 || !pgtest.QueryValue[bool](t, reader, "SELECT to_regclass('by_v') IS NOT NULL") {
		t.Errorf("index by_v is missing, or the replica has the problems %q", status.SchemaProblems)
	}
}

// Each schema has a table indexed, whose index by_a is too small for a value, and a table keyed, whose key index is.
func TestOversizedIndexEntryCostsOnlyItsIndexOrTable(t *testing.T) {
	t.Parallel()
	const create = `CREATE SCHEMA %[1]s; SET search_path = %[1]s;
		CREATE TABLE indexed (id int PRIMARY KEY, a text, b text); CREATE INDEX by_a ON indexed (a); CREATE INDEX by_b ON indexed (b);
		CREATE TABLE keyed (k text PRIMARY KEY);`
	formatInserts := func(schema, value string) string {
		return fmt.Sprintf("SET default_toast_compression = lz4; INSERT INTO %[1]s.indexed VALUES (1, %[2]s); INSERT INTO %[1]s.keyed VALUES (%[2]s);", schema, value)
	}
	c := clustertest.Start(t, clustertest.Options{PrimaryDSN: startLZ4Primary(t), Fixture: fmt.Sprintf(create, "seeded") + formatInserts("seeded", largeValue) +
		fmt.Sprintf(create, "applied") + fmt.Sprintf(create, "unnamed")})
	c.ExecPrimary(t, formatInserts("applied", largeValue))
	c.ExecPrimary(t, formatInserts("unnamed", hugeValue))
	c.ExecPrimary(t, fmt.Sprintf(create, "created")+formatInserts("created", largeValue))

	schemas := []string{"seeded", "applied", "unnamed", "created"}
	pgtest.WaitUntil(t, "the status names each index by_a and each table keyed", func() bool {
		status := c.GetReplicaStatus(t, 0)
		return strings.Count(strings.Join(status.SchemaProblems, "\n"), "index by_a: index row") == len(schemas) && len(status.UnavailableTables) == len(schemas) &&
			!slices.ContainsFunc(status.UnavailableTables, func(table admin.TableStatus) bool { return !strings.Contains(table.Reason, "index row") })
	})
	if problems := strings.Join(c.GetReplicaStatus(t, 0).SchemaProblems, "\n"); !strings.Contains(problems, "index row requires") {
		t.Errorf("hugeValue has not exceeded 8 KiB: %s", problems)
	}
	c.CompareTables(t, "seeded.keyed", "applied.keyed", "unnamed.keyed", "created.keyed")
	reader := connectReplica(t, c)
	waitForReplica(t, reader, fmt.Sprint("SELECT count(*) = ", len(schemas), " FROM pg_indexes WHERE indexname = 'by_b'"))
	for _, schema := range schemas {
		checkRefused(t, reader, "TABLE "+schema+".keyed", "index row")
		c.ExecPrimary(t, fmt.Sprintf("UPDATE %[1]s.keyed SET k = 'short'; ALTER TABLE %[1]s.keyed ADD extra int", schema))
	}
	c.CompareTables(t)
	checkUndisturbed(t, c)
}

func TestRowThatOnlyTheStoreRejectsCausesNoSeed(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{
		Fixture: `CREATE TABLE t (id int PRIMARY KEY, a text); CREATE TABLE site (id int PRIMARY KEY, location point); CREATE INDEX kept ON site (id DESC);
			CREATE TABLE word (k text PRIMARY KEY) PARTITION BY RANGE (k); CREATE TABLE early_word PARTITION OF word FOR VALUES FROM ('a') TO ('n')`,
		ReplicaArguments: []string{"--replica-index", "CREATE INDEX by_a ON t (a)", "--replica-index", "CREATE INDEX by_location ON site USING spgist (location)"},
	})
	reader := connectReplica(t, c)
	waitForReplica(t, reader, "SELECT count(*) = 3 FROM pg_indexes WHERE tablename = 'site'")
	// A narrower bound stands for a collation library with another order.
	pgtest.Exec(t, c.ConnectStore(t, 0), "ALTER TABLE public.word DETACH PARTITION public.early_word; ALTER TABLE public.word ATTACH PARTITION public.early_word FOR VALUES FROM ('a') TO ('b')")
	c.ExecPrimary(t, "INSERT INTO site SELECT n, point(CASE n WHEN 900 THEN 'NaN' ELSE n::float8 END, n) FROM generate_series(1, 1000) n")
	c.ExecPrimary(t, "INSERT INTO t VALUES (1, "+largeValue+")")
	c.ExecPrimary(t, "INSERT INTO word VALUES ('c')")
	pgtest.WaitUntil(t, "the partition is refused", func() bool {
		_, err := reader.Exec(t.Context(), "TABLE word")
		return err != nil && strings.Contains(err.Error(), "assigns a row to another partition")
	})
	c.CompareTables(t, "public.word", "public.early_word")
	waitForReplica(t, reader, "SELECT count(*) = 2 FROM pg_indexes WHERE tablename = 'site'")
	checkUndisturbed(t, c)
}

func TestLargeValuesUseLZ4UnlessAnIndexHasALongValue(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{PrimaryDSN: startLZ4Primary(t), Fixture: `ALTER DATABASE postgres SET default_toast_compression = pglz;
		CREATE TABLE documents (id int PRIMARY KEY, title text, body text); CREATE INDEX by_title ON documents (title)`})
	waitForReplica(t, connectReplica(t, c), "SELECT to_regclass('by_title') IS NOT NULL")
	for _, sql := range []string{
		"INSERT INTO documents VALUES (1, 'short', repeat('large', 700000)), (2, 'short', '')",
		"UPDATE documents SET body = repeat('updated', 500000) WHERE id = 2; INSERT INTO documents VALUES (3, 'short', repeat('small', 1000))",
		"INSERT INTO documents VALUES (4, repeat('long', 1000), repeat('large', 700000))",
		"INSERT INTO documents SELECT 5, 'incompressible', string_agg(md5(n::text), '') FROM generate_series(1, 300000) n",
	} {
		c.ExecPrimary(t, sql)
		c.CompareTables(t)
	}
	const methodsSQL, expected = "SELECT string_agg(pg_column_compression(body), ' ' ORDER BY id) FROM public.documents WHERE id < 5", "lz4 lz4 pglz pglz"
	if actual := pgtest.QueryValue[string](t, c.ConnectStore(t, 0), methodsSQL); actual != expected {
		t.Errorf("the store's compression methods are %q; expected %q", actual, expected)
	}
	checkUndisturbed(t, c)
}
