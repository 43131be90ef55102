package clients

import (
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

func TestReadFollowsAPreparedUtilityCommand(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Fixture: "CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (7)"})
	for sql, parameterOIDs := range map[string][]uint32{"TRUNCATE item": nil, "CREATE TEMP TABLE copied AS SELECT $1::int": {0}} {
		conn := c.ConnectReplica(t, 0)
		pgtest.Exec(t, conn, "SET slipstream.wait_timeout = '1min'")
		pgtest.Exec(t, conn, "BEGIN")
		_, err := conn.PgConn().Prepare(t.Context(), "utility", sql, parameterOIDs)
		testsupport.RequireNoError(t, err)
		if id := pgtest.QueryValue[int](t, conn, "SELECT id FROM item"); id != 7 {
			t.Errorf("after the Parse of %s, id is %d; expected 7", sql, id)
		}
	}
}
