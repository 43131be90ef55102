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
		CREATE EXTENSION seg; CREATE TABLE rounded (length seg)`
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

		c := clustertest.Start(t, clustertest.Options{Source: source, PrimaryDSN: server.TCPDSN(), AllowsRepairs: true})
		pgtest.Exec(t, conn, "INSERT INTO document VALUES (1, '<a/>')")
		c.WaitUntilCaughtUp(t)
		reader, tables := c.ConnectReplica(t, 0), pgtest.QueryValue[[]string](t, conn, `SELECT ARRAY(SELECT format('public.%I', relname)
			FROM pg_class WHERE relnamespace = 'public'::regnamespace AND relkind IN ('r', 'p', 'm'))`)
		pgtest.WaitUntil(t, "the tables that preflight has listed are altered", func() bool {
			actual := pgtest.QueryValue[[]string](t, conn, fullTablesSQL)
			return slices.Equal(slices.Sorted(slices.Values(actual)), slices.Sorted(slices.Values(altered)))
		})
		pgtest.WaitUntil(t, "the tables that preflight has listed are refused", func() bool {
			var actual []string
			for _, table := range tables {
				if _, err := reader.Exec(t.Context(), "TABLE "+table); pgtest.GetSQLState(err) == "55000" {
					actual = append(actual, table)
				}
			}
			return slices.Equal(slices.Sorted(slices.Values(actual)), slices.Sorted(slices.Values(refused)))
		})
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
