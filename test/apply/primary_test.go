package apply

import (
	"strings"
	"syscall"
	"testing"

	"slipstream/internal/admin"
	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres"
	"slipstream/internal/postgres/pgtest"
)

// assertReadIsRefused checks that reading table on the replica is an error that names reason.
func (s *scenario) assertReadIsRefused(table, reason string) {
	s.Helper()
	s.otherTables = append(s.otherTables, s.schema+"."+table)
	s.cluster.WaitUntilCaughtUp(s.T)
	if _, err := s.connectReplica().Exec(s.Context(), "SELECT count(*) FROM "+table); err == nil || !strings.Contains(err.Error(), reason) {
		s.Errorf("reading %s returned %v, expected an error that mentions %q", table, err, reason)
	}
}

func (s *scenario) writeTable(table string) {
	s.Helper()
	s.exec("INSERT INTO "+table+" (id) VALUES (1), (2)", "UPDATE "+table+" SET id = 3 WHERE id = 1", "DELETE FROM "+table+" WHERE id = 2")
}

func (s *scenario) countRelayWALSenders() int {
	return pgtest.QueryValue[int](s.T, s.conn, "SELECT count(*) FROM pg_stat_replication")
}

func TestPrimaryIsSafe(t *testing.T) {
	runCases(t, clustertest.Options{}, []testCase{
		{"tables_without_an_identity", `
			CREATE TABLE keyless (id int);
			CREATE TABLE deferrable_key (id int PRIMARY KEY DEFERRABLE);
			CREATE TABLE generated_full (id int, twice int GENERATED ALWAYS AS (id * 2) STORED); ALTER TABLE generated_full REPLICA IDENTITY FULL;`,
			func(s *scenario) {
				for _, table := range []string{"keyless", "deferrable_key", "generated_full"} {
					s.writeTable(table)
				}
			}},
		{"tables_that_lose_their_identity", `
			CREATE TABLE dropped_key (id int PRIMARY KEY);
			CREATE TABLE dropped_column (k serial PRIMARY KEY, id int);
			CREATE TABLE dropped_index (id int NOT NULL); CREATE UNIQUE INDEX identity ON dropped_index (id); ALTER TABLE dropped_index REPLICA IDENTITY USING INDEX identity;
			CREATE TABLE no_identity (id int PRIMARY KEY);`,
			func(s *scenario) {
				for table, statement := range map[string]string{
					"dropped_key": "ALTER TABLE dropped_key DROP CONSTRAINT dropped_key_pkey", "dropped_column": "ALTER TABLE dropped_column DROP k",
					"dropped_index": "DROP INDEX identity", "no_identity": "ALTER TABLE no_identity REPLICA IDENTITY NOTHING",
				} {
					s.exec("BEGIN", statement)
					s.writeTable(table)
					s.exec("COMMIT")
				}
				s.assertReadIsRefused("dropped_index", "not replicated")
				s.assertReadIsRefused("no_identity", "not replicated")
			}},
		{"table_created_without_a_key", "", func(s *scenario) {
			s.mayCopyTables = true // It is published only at the commit.
			s.exec("BEGIN", "CREATE TABLE created (id int)")
			s.writeTable("created")
			s.exec("COMMIT")
		}},
		{"row_level_security", insertItems(1, 100) + `
			ALTER TABLE items ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; CREATE POLICY even ON items USING (id % 2 = 0);`,
			func(s *scenario) { s.exec(insertItems(101, 200), updateItems(50, 150, "updated")) }},
		{"wildcard_synchronous_standby", "", func(s *scenario) {
			s.exec("ALTER SYSTEM SET synchronous_standby_names = '*'", "SELECT pg_reload_conf()")
			pgtest.WaitUntil(s.T, "the relay disconnects and says why", func() bool {
				return s.countRelayWALSenders() == 0 && strings.Contains(s.cluster.GetRelayStatus(s.T, 0).Reason, "synchronous_standby_names")
			})
			s.exec("ALTER SYSTEM RESET synchronous_standby_names", "SELECT pg_reload_conf()", insertItems(1, 10))
		}},
		{"shutdown_with_a_paused_relay", "", func(s *scenario) {
			relay, primary := s.cluster.Relays[0], s.cluster.Primary
			s.requireNoError(relay.Signal(syscall.SIGSTOP))
			s.exec(insertItems(1, 10))
			// Stop kills a server that does not shut down in time.
			primary.Stop()
			s.requireNoError(relay.Signal(syscall.SIGCONT))
			output, err := primary.NewCommand(s.Context(), "pg_controldata", postgres.ChildDirectory+"/data").CombinedOutput()
			if err != nil || !strings.Contains(string(output), " shut down\n") {
				s.Errorf("the primary did not shut down cleanly: %v\n%s", err, output)
			}
			s.requireNoError(primary.Start(s.Context()))
		}},
	})
}

// The primary has a foreign encoding and locale, an open write transaction and one slot to spare.
func TestAttachingToAnExistingPrimary(t *testing.T) {
	t.Parallel()
	clustertest.ForEachSource(t, func(t *testing.T, source string) {
		server := pgtest.StartPrimary(t, map[string]string{"max_replication_slots": "2"})
		locale := "LOCALE_PROVIDER icu ICU_LOCALE 'sv'"
		hasICU := pgtest.QueryValue[bool](t, server.Open(t), "SELECT EXISTS (SELECT FROM pg_collation WHERE collname = 'sv-x-icu')")
		if server.Installation().MajorVersion < 15 || !hasICU {
			locale = ""
		}
		pgtest.Exec(t, server.Open(t), "CREATE DATABASE shop TEMPLATE template0 ENCODING 'LATIN1' "+locale)
		dsn := strings.Replace(server.TCPDSN(), "/postgres?", "/shop?", 1)
		writer := clustertest.Connect(t, dsn+"&client_encoding=UTF8")
		pgtest.Exec(t, writer, `CREATE TABLE "wörter" ("wört" text PRIMARY KEY); INSERT INTO "wörter" VALUES ('a'), ('B'), ('ä')`)
		pgtest.Exec(t, writer, `BEGIN; INSERT INTO "wörter" VALUES ('å')`)

		c := clustertest.Start(t, clustertest.Options{PrimaryDSN: dsn, Source: source, ReplicaCount: 2, SkipReadyWait: true})
		observer := server.Open(t)
		pgtest.WaitUntil(t, "the relay creates its slot", func() bool {
			return pgtest.QueryValue[bool](t, observer, "SELECT EXISTS (SELECT FROM pg_replication_slots)")
		})
		if state := c.GetReplicaStatus(t, 0).State; state == admin.ReplicaServing {
			t.Error("a replica serves reads before the open transaction has ended")
		}
		pgtest.Exec(t, writer, `INSERT INTO "wörter" VALUES ('Z'); COMMIT`)
		c.AwaitReady(t)
		pgtest.Exec(t, writer, `INSERT INTO "wörter" VALUES ('Ö'); UPDATE "wörter" SET "wört" = 'é' WHERE "wört" = 'ä'`)
		c.WaitUntilCaughtUp(t)

		const query = `SELECT current_setting('server_encoding') || string_agg("wört", '' ORDER BY "wört") FROM "wörter"`
		expected := pgtest.QueryValue[string](t, writer, query)
		for _, replica := range c.Replicas {
			reader := clustertest.Connect(t, replica.DSN()+"&client_encoding=UTF8&options=-cslipstream.max_staleness%3Doff")
			if actual := pgtest.QueryValue[string](t, reader, query); actual != expected {
				t.Errorf("%s returns %q, expected %q", replica.Name, actual, expected)
			}
		}
	})
}
