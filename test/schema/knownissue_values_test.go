package schema

import (
	"fmt"
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

func TestKnownIssueFirstValueOfAnUndecodableTypeCausesSeed(t *testing.T) {
	t.Parallel()
	pgtest.RequireWALDecoder(t)
	c := clustertest.Start(t, clustertest.Options{Source: "auto"})
	c.ExecPrimary(t, "CREATE TABLE filter (id int PRIMARY KEY, path jsonpath); INSERT INTO filter VALUES (1, '$.a')")
	c.WaitUntilCaughtUp(t)
	c.CompareTables(t)
	var err error
	if count := c.GetReplicaStatus(t, 0).SeedCount; count != 1 {
		err = fmt.Errorf("%d seeds, expected 1", count)
	}
	testsupport.ExpectKnownIssue(t, "Needless seeds", "^2 seeds", err)
}

// The primary stores the 128 values of 64 bytes in pg_attribute, and could not write them into a row either.
func TestKnownIssueSeedRefusesRowThatItsAddedDefaultsMakeTooLarge(t *testing.T) {
	t.Parallel()
	fixture := "CREATE TABLE wide (id int PRIMARY KEY); INSERT INTO wide VALUES (1);"
	for index := range 128 {
		fixture += fmt.Sprintf("ALTER TABLE wide ADD label_%d name DEFAULT 'a';", index)
	}
	c := clustertest.Start(t, clustertest.Options{Fixture: fixture})
	c.WaitUntilCaughtUp(t)
	_, err := connectReplica(t, c).Exec(t.Context(), "TABLE wide")
	testsupport.ExpectKnownIssue(t, "A row that added defaults make too large cannot be copied", "row is too big", err)
}
