package schema

import (
	"fmt"
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/testsupport"
)

func TestNestedUpsertOnPgoutputNeedsNoSeed(t *testing.T) {
	t.Parallel()
	// log_id runs between the speculative insert of an item and its confirmation.
	c := clustertest.Start(t, clustertest.Options{Source: "pgoutput", Fixture: `
		CREATE TABLE item (id int PRIMARY KEY); CREATE TABLE logged (id int PRIMARY KEY);
		CREATE FUNCTION upsert_id(int) RETURNS void LANGUAGE plpgsql AS 'BEGIN INSERT INTO public.logged VALUES ($1) ON CONFLICT DO NOTHING; END';
		CREATE FUNCTION log_id(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN PERFORM public.upsert_id($1); RETURN 0; END';
		CREATE INDEX ON item (log_id(id))`})
	expectedSeedCount := uint64(1)
	checkUpsert := func(id int) error {
		c.ExecPrimary(t, "INSERT INTO item VALUES ($1) ON CONFLICT DO NOTHING", id)
		c.CompareTables(t)
		if c.Installation.MajorVersion < 15 { // The relay cannot read the transaction from that WAL format.
			expectedSeedCount++
		}
		if status := c.GetReplicaStatus(t, 0); status.SeedCount != expectedSeedCount {
			return fmt.Errorf("%d seeds (%s), expected %d", status.SeedCount, status.SeedReason, expectedSeedCount)
		}
		return nil
	}
	testsupport.RequireNoError(t, checkUpsert(1))

	// The nested insert now writes an unpublished table. From version 15, the walsender then fails before its Begin message.
	c.ExecPrimary(t, `CREATE TABLE information_schema.logged (id int PRIMARY KEY); CREATE OR REPLACE FUNCTION upsert_id(int) RETURNS void LANGUAGE plpgsql
		AS 'BEGIN INSERT INTO information_schema.logged VALUES ($1) ON CONFLICT DO NOTHING; END'`)
	testsupport.RequireNoError(t, checkUpsert(2))

	// This transaction has no published row at all.
	c.ExecPrimary(t, "CREATE TABLE information_schema.outer_item (id int PRIMARY KEY); CREATE INDEX ON information_schema.outer_item (log_id(id))")
	c.ExecPrimary(t, "INSERT INTO item VALUES (3); COMMIT; INSERT INTO information_schema.outer_item VALUES (4) ON CONFLICT DO NOTHING; COMMIT; INSERT INTO logged VALUES (5)")
	testsupport.RequireNoError(t, checkUpsert(6))
}
