package schema

import (
	"strings"
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
)

func TestPartitionViolationRefusesAncestors(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Fixture: `CREATE TABLE word (k text PRIMARY KEY) PARTITION BY RANGE (k);
		CREATE TABLE early_word PARTITION OF word FOR VALUES FROM ('a') TO ('n') PARTITION BY LIST (k); CREATE TABLE leaf PARTITION OF early_word DEFAULT;
		CREATE TABLE late_word PARTITION OF word FOR VALUES FROM ('n') TO ('z')`})
	reader, store := connectReplica(t, c), c.ConnectStore(t, 0)
	// A narrower bound stands for any key that the store evaluates differently.
	const boundSQL = "ALTER TABLE public.word DETACH PARTITION public.early_word; ALTER TABLE public.word ATTACH PARTITION public.early_word FOR VALUES FROM ('a') TO "
	const reason, lookupSQL = "assigns a row to another partition", "SELECT count(*) = 1 FROM word WHERE k = 'c'"
	pgtest.Exec(t, store, boundSQL+"('b')")
	insertViolatingRow := func() {
		c.ExecPrimary(t, "INSERT INTO word VALUES ('c')")
		pgtest.WaitUntil(t, "the partition is refused", func() bool {
			_, err := reader.Exec(t.Context(), "TABLE leaf")
			return err != nil && strings.Contains(err.Error(), "is not replicated")
		})
	}
	insertViolatingRow()
	c.ExecPrimary(t, "TRUNCATE leaf")
	pgtest.WaitUntil(t, "the parent is readable after TRUNCATE", func() bool {
		_, err := reader.Exec(t.Context(), lookupSQL)
		return err == nil
	})
	insertViolatingRow()
	checkRefused(t, reader, lookupSQL, reason)
	c.ExecPrimary(t, "CREATE TABLE later (id int PRIMARY KEY)")
	c.WaitUntilCaughtUp(t)
	pgtest.WaitUntil(t, "maintenance has removed a later guard", func() bool {
		return pgtest.QueryValue[bool](t, store, "SELECT NOT EXISTS (SELECT FROM pg_statistic_ext WHERE stxrelid = 'public.later'::regclass)")
	})
	checkRefused(t, reader, lookupSQL, reason)
	pgtest.Exec(t, reader, "TABLE late_word")

	pgtest.Exec(t, store, boundSQL+"('n')")
	c.ExecPrimary(t, "ALTER TABLE word ADD extra int")
	pgtest.WaitUntil(t, "the parent returns the row", func() bool {
		var isFound bool
		return reader.QueryRow(t.Context(), lookupSQL).Scan(&isFound) == nil && isFound
	})
}
