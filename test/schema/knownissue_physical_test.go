package schema

import (
	"fmt"
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

func TestKnownIssueRowHasAnotherAddress(t *testing.T) {
	t.Parallel()
	const query = "SELECT ctid::text FROM item"
	c := clustertest.Start(t, clustertest.Options{Fixture: "CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1), (2); DELETE FROM item WHERE id = 1"})
	var err error
	if expected, actual := pgtest.QueryValue[string](t, c.ConnectPrimary(t), query), pgtest.QueryValue[string](t, connectReplica(t, c), query); actual != expected {
		err = fmt.Errorf("the row has the address %s, expected %s", actual, expected)
	}
	testsupport.ExpectKnownIssue(t, "Physical facts are a replica's own", "the row has the address", err)
}
