package operations

import (
	"slices"
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/primary/setup"
)

func TestPreflightPredictsWhatIsAlteredAndRefused(t *testing.T) {
	t.Parallel()
	const fixture = `CREATE TYPE mood AS ENUM ('sad'); CREATE FUNCTION twice(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 * 2';
		CREATE TABLE keyed (id int PRIMARY KEY); CREATE TABLE "Event Log" (body text); CREATE TABLE deferred (id int PRIMARY KEY DEFERRABLE);
		CREATE TABLE chosen (id int); ALTER TABLE chosen REPLICA IDENTITY FULL;
		CREATE TABLE omitted (id int); ALTER TABLE omitted REPLICA IDENTITY NOTHING;
		CREATE UNLOGGED TABLE scratch (id int); CREATE TABLE with_oids (relation regclass); CREATE MATERIALIZED VIEW report AS SELECT 1 AS id;
		CREATE TABLE computed (id int PRIMARY KEY, doubled int GENERATED ALWAYS AS (twice(id)) STORED);
		CREATE TABLE by_function (id int) PARTITION BY LIST (twice(id)); CREATE TABLE by_mood (m mood) PARTITION BY HASH (m);
		CREATE TABLE document (id int PRIMARY KEY, body xml);
		CREATE TABLE with_privilege (id int PRIMARY KEY, privilege aclitem);
		CREATE EXTENSION seg; CREATE TABLE rounded (length seg);
		CREATE TABLE by_moods (m mood[]) PARTITION BY HASH (m);
		CREATE OPERATOR CLASS by_value FOR TYPE int USING hash AS OPERATOR 1 =, FUNCTION 2 hashint4extended(int, int8);
		CREATE TABLE by_class (id int) PARTITION BY HASH (id by_value);
		CREATE TABLE class_part PARTITION OF by_class (PRIMARY KEY (id)) FOR VALUES WITH (MODULUS 1, REMAINDER 0);
		CREATE TABLE ancestor (id int PRIMARY KEY); CREATE TABLE parent (PRIMARY KEY (id)) INHERITS (ancestor);
		CREATE UNLOGGED TABLE child () INHERITS (parent);
		CREATE TABLE by_setting (id int PRIMARY KEY, weight float8, label text GENERATED ALWAYS AS (weight::text) STORED);
		CREATE TABLE by_hash (m mood PRIMARY KEY, hash int GENERATED ALWAYS AS (hashenum(m)) STORED);
		CREATE TABLE by_abbreviation (time timestamptz PRIMARY KEY, local timestamp GENERATED ALWAYS AS (timezone('IST', time)) STORED);
		CREATE TABLE by_zone (time timestamptz PRIMARY KEY, local timestamp GENERATED ALWAYS AS (timezone('Asia/Kolkata', time)) STORED);
		CREATE TABLE unconfirmed (time timestamptz PRIMARY KEY, m mood,
			local timestamp GENERATED ALWAYS AS (CASE m WHEN 'sad' THEN timezone('Asia/Kolkata', time) END) STORED);
		CREATE TABLE with_row (id int PRIMARY KEY, value computed); CREATE TYPE row_holder AS (value computed[]);
		CREATE TABLE with_nested_row (id int PRIMARY KEY, value row_holder); CREATE TABLE with_parent_row (id int PRIMARY KEY, value by_mood);
		CREATE TABLE with_readable_row (id int PRIMARY KEY, value by_setting);
		CREATE OPERATOR CLASS by_order FOR TYPE int USING btree AS OPERATOR 1 <, OPERATOR 3 =, FUNCTION 1 btint4cmp(int, int);
		CREATE TYPE span AS RANGE (subtype = int, subtype_opclass = by_order); CREATE TABLE with_span (id int PRIMARY KEY, value span)`
	const fullTablesSQL = `SELECT ARRAY(SELECT format('public.%I', relname) FROM pg_class
		WHERE relnamespace = 'public'::regnamespace AND relreplident = 'f' AND relname <> 'chosen')`
	clustertest.ForEachSource(t, func(t *testing.T, source string) {
		server := pgtest.StartPrimary(t, nil)
		conn := server.Open(t)
		pgtest.Exec(t, conn, fixture)
		arguments := []string{"preflight", "--primary", server.TCPDSN(), "--source", source}
		expectOutput(t, arguments, 0, "source: "+source, "transactions a second",
			`public."Event Log" will get REPLICA IDENTITY FULL`, "altered: 4")
		report := runJSON[setup.Report](t, 0, arguments...)
		var altered, refused []string
		for _, table := range report.AlteredTables {
			altered = append(altered, table.Name)
		}
		for _, table := range report.RefusedTables {
			refused = append(refused, table.Name)
		}
		if actual := pgtest.QueryValue[[]string](t, conn, fullTablesSQL); len(actual) > 0 {
			t.Errorf("preflight has altered %q", actual)
		}

		pgtest.Exec(t, conn, "BEGIN; LOCK by_zone, by_setting, by_moods")
		if count := len(runJSON[setup.Report](t, 0, arguments...).RefusedTables); count != len(refused) {
			t.Errorf("preflight lists %d tables beside exclusive locks, expected %d", count, len(refused))
		}
		pgtest.Exec(t, conn, "COMMIT")

		c := clustertest.Start(t, clustertest.Options{Source: source, PrimaryDSN: server.TCPDSN(), AllowsRepairs: true})
		pgtest.Exec(t, conn, "INSERT INTO document VALUES (1, '<a/>')")
		c.WaitUntilCaughtUp(t)
		reader, tables := c.ConnectReplica(t, 0), pgtest.QueryValue[[]string](t, conn, `SELECT ARRAY(SELECT format('public.%I', relname)
			FROM pg_class WHERE relnamespace = 'public'::regnamespace AND relkind IN ('r', 'p', 'm'))`)
		pgtest.WaitUntil(t, "the tables that preflight has listed are altered", func() bool {
			actual := pgtest.QueryValue[[]string](t, conn, fullTablesSQL)
			return slices.Equal(slices.Sorted(slices.Values(actual)), slices.Sorted(slices.Values(altered)))
		})
		var actual []string
		defer func() { t.Logf("preflight lists %q, and the replica refuses %q", refused, actual) }()
		pgtest.WaitUntil(t, "the tables that preflight has listed are refused", func() bool {
			actual = nil
			for _, table := range tables {
				if _, err := reader.Exec(t.Context(), "TABLE "+table); pgtest.GetSQLState(err) == "55000" {
					actual = append(actual, table)
				}
			}
			slices.Sort(actual)
			slices.Sort(refused)
			return slices.Equal(actual, refused)
		})
		if count := len(runJSON[setup.Report](t, 0, arguments...).RefusedTables); count != len(refused) {
			t.Errorf("preflight lists %d tables after set-up, expected %d", count, len(refused))
		}
		c.WaitUntilCaughtUp(t)
		if status := c.GetReplicaStatus(t, 0); status.SeedCount != 1 {
			t.Errorf("the replica has seeded %d times, expected 1: %s", status.SeedCount, status.SeedReason)
		}
	})
}

func TestPreflightExplainsTheSlowerSource(t *testing.T) {
	t.Parallel()
	server := pgtest.StartPrimary(t, nil)
	conn := server.Open(t)
	pgtest.Exec(t, conn, `DO $$ BEGIN
		EXECUTE format('COPY (VALUES (''host all all all trust''), (''local all all trust'')) TO %L', current_setting('hba_file')); END $$;
		SELECT pg_reload_conf()`)
	arguments := []string{"preflight", "--primary", server.TCPDSN()}
	pgtest.WaitUntil(t, "preflight chooses pgoutput", func() bool {
		return runJSON[setup.Report](t, 0, arguments...).Source.Name == "pgoutput"
	})
	expectOutput(t, arguments, 0, "warning: relays will use the slower source pgoutput", "One walsender")
	expectOutput(t, append(arguments, "--source", "wal"), 1, "does not support source wal", "is not ready")
}
