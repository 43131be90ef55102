package schema

import (
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

func TestOpenTransactionReadsTheParentOfANewPartition(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Fixture: "CREATE TABLE booking (month int PRIMARY KEY) PARTITION BY LIST (month)"})
	reader := connectReplica(t, c)
	pgtest.Exec(t, reader, "BEGIN; SELECT 1")
	c.ExecPrimary(t, "CREATE TABLE booking_1 PARTITION OF booking FOR VALUES IN (1)")
	c.WaitUntilCaughtUp(t)
	_, err := reader.Exec(t.Context(), "TABLE booking")
	testsupport.ExpectKnownIssue(t, "A new partition ends an older transaction that reads its parent", "booking_1 was created or replaced after", err)
}
