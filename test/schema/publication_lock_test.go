package schema

import (
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
)

func TestTableLosesItsKeyWhileAnotherTransactionHasCreatedOne(t *testing.T) {
	t.Parallel()
	clustertest.ForEachSource(t, func(t *testing.T, source string) {
		c := clustertest.Start(t, clustertest.Options{RefusesKeylessTables: true, Source: source, Fixture: `
			CREATE TABLE rekeyed (id int PRIMARY KEY, amount int); INSERT INTO rekeyed VALUES (1, 1);
			CREATE TABLE keyless (LIKE rekeyed INCLUDING ALL); INSERT INTO keyless VALUES (1, 1);
			CREATE TABLE unlogged (LIKE rekeyed INCLUDING ALL)`})
		job := c.ConnectPrimary(t)
		pgtest.Exec(t, job, "BEGIN; CREATE TABLE staging (id int PRIMARY KEY); INSERT INTO staging VALUES (1)")
		c.ExecPrimary(t, "ALTER TABLE rekeyed DROP CONSTRAINT rekeyed_pkey; UPDATE rekeyed SET amount = 2; ALTER TABLE rekeyed ADD PRIMARY KEY (id)")
		c.ExecPrimary(t, "ALTER TABLE keyless DROP CONSTRAINT keyless_pkey")
		c.ExecPrimary(t, "ALTER TABLE unlogged SET UNLOGGED")
		c.ExecPrimary(t, "UPDATE keyless SET amount = 2; UPDATE rekeyed SET amount = 3")
		c.WaitUntilCaughtUp(t)
		checkRefused(t, connectReplica(t, c), "TABLE keyless", "no primary key")
		pgtest.Exec(t, job, "COMMIT")
		waitForReplica(t, connectReplica(t, c), "SELECT amount = 3 FROM rekeyed")
		c.CompareTables(t, "public.keyless")
		checkUndisturbed(t, c)
	})
}
