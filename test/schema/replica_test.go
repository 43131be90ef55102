package schema

import (
	"context"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/admin"
	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
)

func TestUnreplicatedObjectsAreRefused(t *testing.T) {
	t.Parallel()
	clustertest.ForEachSource(t, func(t *testing.T, source string) {
		c := clustertest.Start(t, clustertest.Options{RefusesKeylessTables: true, Source: source, Fixture: `
			CREATE TABLE keyless (a int); CREATE TABLE t (id serial PRIMARY KEY); INSERT INTO t DEFAULT VALUES; SELECT lo_from_bytea(4242, 'x')`})
		c.ExecPrimary(t, `INSERT INTO keyless VALUES (1), (2); UPDATE keyless SET a = 3 WHERE a = 1; ALTER TABLE t SET UNLOGGED; INSERT INTO t DEFAULT VALUES;
			CREATE MATERIALIZED VIEW m AS TABLE t WITH NO DATA; CREATE VIEW v AS TABLE keyless;
			CREATE FUNCTION f(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN PERFORM 1; RETURN $1; END'; CREATE INDEX by_f ON t (f(id))`)
		c.WaitUntilCaughtUp(t)
		reader := connectReplica(t, c)
		for name, reason := range map[string]string{"keyless": "no primary key", "v": "no primary key", "t": "unlogged", "m": "materialized", "t_id_seq": "sequence"} {
			checkRefused(t, reader, "TABLE "+name, reason)
		}
		checkRefused(t, reader, "SELECT lo_get(4242)", "large objects")
		if _, err := reader.PgConn().CopyTo(t.Context(), io.Discard, "COPY keyless TO STDOUT"); pgtest.GetSQLState(err) != "55000" {
			t.Errorf("COPY of an unreplicated table: %v, expected SQLSTATE 55000", err)
		}
		pgtest.WaitUntil(t, "the status gives the reason", func() bool {
			status := c.GetReplicaStatus(t, 0)
			return strings.HasPrefix(strings.Join(status.SchemaProblems, ""), "index by_f: it calls") && slices.ContainsFunc(status.UnavailableTables, func(table admin.TableStatus) bool {
				return table.Name == "public.t" && strings.Contains(table.Reason, "unlogged")
			})
		})

		c.ExecPrimary(t, "DROP MATERIALIZED VIEW m; ALTER TABLE keyless REPLICA IDENTITY FULL; DELETE FROM keyless WHERE a = 2; ALTER TABLE t SET LOGGED")
		c.CompareTables(t)
		checkUndisturbed(t, c)
	})
}

func TestWideKeylessTable(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	c.ExecPrimary(t, `DO $$ BEGIN EXECUTE (SELECT format('CREATE TABLE wide (%s)', string_agg(format('c%s text', n), ', ')) FROM generate_series(1, 1100) n); END $$;
		ALTER TABLE wide REPLICA IDENTITY FULL; INSERT INTO wide (c1, c1100) VALUES ('a', 'x'), ('a', 'y')`)
	c.ExecPrimary(t, "DELETE FROM wide WHERE c1100 = 'y'")
	c.CompareTables(t)
	checkUndisturbed(t, c)
}

func TestRevocationsReachTheReplica(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Fixture: `
		CREATE ROLE staff; CREATE ROLE alice LOGIN PASSWORD 'one' IN ROLE staff; CREATE TABLE t (who name PRIMARY KEY); GRANT SELECT ON t TO staff;
		INSERT INTO t VALUES ('alice'), ('bob'); ALTER TABLE t ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON t USING (who = current_user)`})
	config, err := pgx.ParseConfig(c.Replicas[0].DSN())
	if err != nil {
		t.Fatal(err)
	}
	config.User = "alice"
	// waitForOutcome waits until alice gets the rows, or the SQLSTATE, that is expected.
	waitForOutcome := func(password, expected string) {
		t.Helper()
		config.Password = password
		defer func(started time.Time) { t.Logf("%q after %v", expected, time.Since(started).Round(time.Millisecond)) }(time.Now())
		pgtest.WaitUntil(t, "alice gets "+expected, func() bool {
			var rows string
			conn, err := pgx.ConnectConfig(t.Context(), config)
			if err == nil {
				defer conn.Close(context.Background())
				err = conn.QueryRow(t.Context(), "SELECT string_agg(who, ' ') FROM t").Scan(&rows)
			}
			return rows+pgtest.GetSQLState(err) == expected
		})
	}
	waitForOutcome("one", "alice")
	c.ExecPrimary(t, "ALTER ROLE alice PASSWORD 'two'")
	waitForOutcome("one", "28P01")
	waitForOutcome("two", "alice")
	c.ExecPrimary(t, "REVOKE staff FROM alice")
	waitForOutcome("two", "42501")
	c.ExecPrimary(t, "GRANT SELECT ON t TO alice; ALTER ROLE alice BYPASSRLS")
	waitForOutcome("two", "alice bob")
	c.ExecPrimary(t, "REVOKE CONNECT ON DATABASE "+pgx.Identifier{config.Database}.Sanitize()+" FROM PUBLIC")
	waitForOutcome("two", "42501")
	c.ExecPrimary(t, "ALTER ROLE alice NOLOGIN")
	waitForOutcome("two", "28000")
	c.ExecPrimary(t, "DROP OWNED BY alice; DROP ROLE alice")
	waitForOutcome("two", "28P01")
	c.CompareTables(t)
}

func TestSubsetAndReplicaIndex(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{
		Fixture:          "CREATE TABLE item (id int PRIMARY KEY, name text); CREATE TABLE log_old (id int PRIMARY KEY)",
		ReplicaArguments: []string{"--exclude-table", "log_*", "--replica-index", "CREATE INDEX by_name ON item (lower(name))"},
	})
	c.ExecPrimary(t, `CREATE TABLE log_new (id int PRIMARY KEY); INSERT INTO log_new VALUES (1); INSERT INTO log_old VALUES (1);
		INSERT INTO item VALUES (1, 'a'); ALTER TABLE item ALTER name TYPE varchar(9)`)
	c.CompareTables(t, "public.log_old", "public.log_new")
	reader := connectReplica(t, c)
	checkRefused(t, reader, "TABLE log_old", "patterns exclude it")
	checkRefused(t, reader, "TABLE log_new", "patterns exclude it")
	waitForReplica(t, reader, "SELECT to_regclass('by_name') IS NOT NULL")
	checkUndisturbed(t, c)
}

func TestTablesWithCastsAreApplied(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{RefusesKeylessTables: true, Fixture: `CREATE TYPE e AS ENUM ('a', 'b', 'c');
		CREATE FUNCTION to_text(e) RETURNS text IMMUTABLE LANGUAGE plpgsql AS
			'BEGIN IF session_user = ''slipstream_store'' THEN RAISE query_canceled; END IF; RETURN upper(format(''%s'', $1)); END';
		CREATE CAST (e AS text) WITH FUNCTION to_text AS IMPLICIT; CREATE CAST (varchar AS e) WITH INOUT AS IMPLICIT;
		CREATE CAST (text AS uuid) WITH INOUT AS IMPLICIT; CREATE CAST (int AS text) WITH INOUT AS IMPLICIT;
		CREATE TABLE keyed (k e PRIMARY KEY, v e[]); ALTER TABLE keyed REPLICA IDENTITY FULL;
		 CREATE TABLE keyless (v e); ALTER TABLE keyless REPLICA IDENTITY FULL;
		INSERT INTO keyed VALUES ('a'), ('b'); INSERT INTO keyless VALUES ('a'), ('b')`})
	c.ExecPrimary(t, `UPDATE keyed SET v = '{c}'; DELETE FROM keyed WHERE length(k) = 1 AND k::text = 'A';
		UPDATE keyless SET v = 'c' WHERE v::text = 'A'; CREATE TABLE later (k e PRIMARY KEY); CREATE INDEX ON keyed (v)`)
	c.WaitUntilCaughtUp(t)
	if text := pgtest.QueryValue[string](t, connectReplica(t, c), "SELECT string_agg(k, '') FROM keyed"); text != "B" {
		t.Errorf("the replica returns %q, expected B", text)
	}
	checkRefused(t, connectReplica(t, c), "TABLE later", "makes = ambiguous")
	c.ExecPrimary(t, "DROP CAST (e AS text); INSERT INTO later VALUES ('a'); UPDATE later SET k = 'b'")
	c.CompareTables(t)
	checkUndisturbed(t, c)
}

// The table stays published until a relay's next poll, so its rows still reach the replica.
func TestRowsOfATableThatAwaitsUnpublishingAreIgnored(t *testing.T) {
	t.Parallel()
	clustertest.ForEachSource(t, func(t *testing.T, source string) {
		c := clustertest.Start(t, clustertest.Options{Source: source, RefusesKeylessTables: true, Fixture: `CREATE TYPE e AS ENUM ('a');
			CREATE TABLE t (id int, k e DEFAULT 'a', PRIMARY KEY (id, k)); INSERT INTO t VALUES (0)`})
		c.ExecPrimary(t, `INSERT INTO t SELECT generate_series(1, 10000); CREATE CAST (e AS text) WITH INOUT AS IMPLICIT;
			UPDATE t SET id = -id; COMMIT; DELETE FROM t WHERE id % 2 = 0`)
		c.WaitUntilCaughtUp(t)
		checkRefused(t, connectReplica(t, c), "TABLE t", "makes = ambiguous")
		c.ExecPrimary(t, "DROP CAST (e AS text); INSERT INTO t VALUES (1)")
		c.CompareTables(t)
		checkUndisturbed(t, c)
	})
}

// One table is seeded, one is created later, and one is copied by itself.
func TestNonASCIINamesInLATIN1(t *testing.T) {
	t.Parallel()
	clustertest.ForEachSource(t, func(t *testing.T, source string) {
		dsn := pgtest.StartPrimary(t, nil, "--encoding=LATIN1").TCPDSN()
		writer := clustertest.Connect(t, dsn+"&client_encoding=UTF8")
		pgtest.Exec(t, writer, `CREATE TABLE größe (ä text PRIMARY KEY); INSERT INTO größe VALUES ('é')`)
		c := clustertest.Start(t, clustertest.Options{Source: source, PrimaryDSN: dsn})
		pgtest.Exec(t, writer, `UPDATE größe SET ä = 'ü'; CREATE TABLE año (ä text PRIMARY KEY); INSERT INTO año VALUES ('ñ');
			CREATE TABLE été AS TABLE größe; ALTER TABLE été ADD PRIMARY KEY (ä)`)
		reader := clustertest.Connect(t, c.Replicas[0].DSN()+"&client_encoding=UTF8&options=-cslipstream.max_staleness%3Doff")
		waitForReplica(t, reader, `SELECT (TABLE größe) || (TABLE año) || (TABLE été) = 'üñü'`)
		checkUndisturbed(t, c)
	})
}

// Without the audit, the replica would round the price for good and keep the old label.
func TestDirectCatalogWriteIsRepaired(t *testing.T) {
	t.Parallel()
	clustertest.ForEachSource(t, func(t *testing.T, source string) {
		c := clustertest.Start(t, clustertest.Options{Source: source, Fixture: `CREATE TYPE mood AS ENUM ('sad');
			CREATE TABLE item (id int PRIMARY KEY, m mood, price numeric(8, 2)); INSERT INTO item VALUES (1, 'sad', NULL)`})
		c.ExecPrimary(t, `UPDATE pg_attribute SET atttypmod = atttypmod + 2 WHERE attrelid = 'item'::regclass AND attname = 'price';
			UPDATE pg_enum SET enumlabel = 'blue'`)
		c.ExecPrimary(t, "INSERT INTO item VALUES (2, NULL, 1.2345)")
		pgtest.WaitUntil(t, "the replica seeds again", func() bool {
			return strings.Contains(c.GetReplicaStatus(t, 0).SeedReason, "without an event trigger")
		})
		c.CompareTables(t)
	})
}
