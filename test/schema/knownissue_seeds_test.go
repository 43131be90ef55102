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
	c.ExecPrimary(t, "INSERT INTO item VALUES (1) ON CONFLICT DO NOTHING")
	c.CompareTables(t)
	var checkErr error
	if status := c.GetReplicaStatus(t, 0); status.SeedCount != 1 {
		checkErr = fmt.Errorf("%d seeds (%s), expected 1", status.SeedCount, status.SeedReason)
	}
	testsupport.ExpectKnownIssue(t, "pgoutput decodes open transactions again, or cannot decode one", `\d+ seeds`, checkErr)
}
