package replica_test

import (
	"strings"
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres"
	"slipstream/internal/postgres/pgtest"
)

func TestRowAboveOneGibibyteIsReplicated(t *testing.T) {
	if postgres.GetMemoryBytes() < 24<<30 {
		t.Skip("the test needs 24 GiB of memory")
	}
	t.Parallel()
	clustertest.ForEachSource(t, func(t *testing.T, source string) {
		c := clustertest.Start(t, clustertest.Options{
			Source: source, Executable: clustertest.BuildStaticExecutable(t), // The race detector would multiply the memory.
			Fixture: `DO $$ BEGIN
					EXECUTE format('ALTER DATABASE %I SET default_toast_compression = lz4; SET default_toast_compression = lz4', current_database());
				EXCEPTION WHEN invalid_parameter_value THEN NULL; -- A build without lz4 only takes longer.
				END $$;
				CREATE TABLE booking (id int PRIMARY KEY);
				CREATE TABLE file (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, a text NOT NULL, "b; %s" text, c text, value text);
				INSERT INTO file (a) VALUES (repeat('0123456789', 27000000)), ('small')`,
		})
		c.ExecPrimary(t, `INSERT INTO booking VALUES (1); INSERT INTO file (a, "b; %s", c, value) SELECT a, a, a, a FROM file; INSERT INTO booking VALUES (2)`)
		const query = `SELECT string_agg(concat_ws(' ', id, hashtext(a), octet_length("b; %s"), octet_length(c), hashtext(value)), ',' ORDER BY id)
			|| (SELECT sum(id) FROM booking) FROM file`
		waitUntilEqual := func() {
			expected := pgtest.QueryValue[string](t, c.ConnectPrimary(t), query)
			c.WaitUntilCaughtUp(t)
			reader := c.ConnectReplica(t, 0)
			pgtest.WaitUntil(t, "the table is readable", func() bool {
				var actual string
				err := reader.QueryRow(t.Context(), query).Scan(&actual)
				if err == nil && actual != expected {
					t.Fatalf("the replica has %s; expected %s", actual, expected)
				}
				return err == nil
			})
		}
		waitUntilEqual()
		c.ExecPrimary(t, "UPDATE file SET c = 'changed'")
		waitUntilEqual()
		expectedCount := uint64(1)
		if c.Installation.MajorVersion < 15 { // The relay cannot read the transaction from that WAL format.
			expectedCount = 2
		}
		if count := c.GetReplicaStatus(t, 0).SeedCount; count != expectedCount {
			t.Errorf("%d seeds; expected %d", count, expectedCount)
		}
	})
}

func TestRowThatTheStoreRejectsForItsSizeCostsOnlyItsTable(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Fixture: "CREATE TABLE booking (id int PRIMARY KEY); CREATE TABLE file (id int PRIMARY KEY, body text)"})
	pgtest.Exec(t, c.ConnectStore(t, 0), "ALTER TABLE public.file ALTER body SET STORAGE PLAIN")
	c.ExecPrimary(t, "INSERT INTO file SELECT 1, string_agg(md5(n::text), '') FROM generate_series(1, 300) n; INSERT INTO booking VALUES (1)")
	pgtest.WaitUntil(t, "the status names the reason", func() bool {
		tables := c.GetReplicaStatus(t, 0).UnavailableTables
		return len(tables) == 1 && tables[0].State == "unreplicated" && strings.Contains(tables[0].Reason, "row is too big")
	})
	c.WaitUntilCaughtUp(t)
	reader := c.ConnectReplicaWithLongWait(t, 0)
	if _, err := reader.Exec(t.Context(), "TABLE file"); pgtest.GetSQLState(err) != "55000" || pgtest.QueryValue[int](t, reader, "SELECT count(*) FROM booking") != 1 {
		t.Errorf("error = %v; expected a refusal of table file, and one booking", err)
	}
	c.ExecPrimary(t, "UPDATE file SET body = 'small'; ALTER TABLE file ADD note text")
	c.CompareTables(t)
	if count := c.GetReplicaStatus(t, 0).SeedCount; count != 1 {
		t.Errorf("%d seeds; expected 1", count)
	}
}
