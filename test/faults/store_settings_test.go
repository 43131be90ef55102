package faults_test

import (
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
)

func TestStoreSettingsForReadersDoNotChangeAppliedValues(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{
		Fixture:          "CREATE TABLE note (id int PRIMARY KEY, body text); INSERT INTO note VALUES (0, chr(233))",
		ReplicaArguments: []string{"--store-setting", "client_encoding=LATIN1"}})
	c.ExecPrimary(t, "INSERT INTO note VALUES (1, chr(233))")
	c.WaitUntilCaughtUp(t)
	if actual := pgtest.QueryValue[int](t, c.ConnectReplica(t, 0), "SELECT max(octet_length(body)) FROM note"); actual != 2 {
		t.Errorf("the longest value has %d bytes, expected 2", actual)
	}
}
