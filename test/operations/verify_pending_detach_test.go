package operations

import (
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
)

func TestVerifyAcceptsAPendingDetach(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Fixture: `CREATE TABLE event (id int PRIMARY KEY) PARTITION BY LIST (id);
		CREATE TABLE expired PARTITION OF event FOR VALUES IN (1); INSERT INTO event VALUES (1)`})
	pgtest.Exec(t, c.ConnectReplica(t, 0), "SET slipstream.max_staleness = off; BEGIN; TABLE event") // The store retains the link for it.
	reader, detacher := c.ConnectPrimary(t), c.ConnectPrimary(t)
	pgtest.Exec(t, reader, "BEGIN; LOCK event IN ACCESS SHARE MODE")
	detacherPID, result := detacher.PgConn().PID(), detacher.PgConn().Exec(t.Context(), "ALTER TABLE event DETACH PARTITION expired CONCURRENTLY")
	pgtest.WaitUntil(t, "the detach is pending", func() bool {
		return pgtest.QueryValue[bool](t, reader, "SELECT EXISTS (SELECT FROM pg_inherits WHERE inhdetachpending)")
	})
	if !pgtest.QueryValue[bool](t, reader, "SELECT pg_cancel_backend($1)", detacherPID) || result.Close() == nil {
		t.Fatal("the detach was not canceled")
	}
	pgtest.Exec(t, reader, "COMMIT")
	c.CompareTables(t)
	expectOutput(t, []string{"verify", "--admin-url", c.Replicas[0].AdminURL()}, 0, "tables are equal")
}
