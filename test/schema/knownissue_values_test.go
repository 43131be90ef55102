package schema

import (
	"fmt"
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/testsupport"
)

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
