package access

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

// PostgreSQL resolves names with the newest catalog, also in a transaction whose snapshot is older.
func TestOlderSnapshotSeesTheCatalogAsOnAStandby(t *testing.T) {
	t.Parallel()
	primary := pgtest.StartPrimary(t, nil)
	c := startCluster(t, clustertest.Options{PrimaryDSN: primary.TCPDSN(), Fixture: `
		CREATE ROLE app LOGIN PASSWORD 'secret';
		CREATE TABLE note (id int PRIMARY KEY); CREATE TABLE word (text text PRIMARY KEY);
		INSERT INTO word VALUES ('glad'); GRANT SELECT ON word, note TO app`})
	standby := primary.StartStandby(t, nil)
	standbyAdmin := standby.Open(t)
	pgtest.Exec(t, primary.Open(t), "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT") // No cleanup may cause a recovery conflict.
	for _, step := range []struct{ change, query, expected string }{
		{"CREATE TABLE later (id int PRIMARY KEY)", "SELECT to_regclass(reverse('retal')) FROM word", "later"},
		{"ALTER TABLE note ENABLE ROW LEVEL SECURITY", "SELECT row_security_active(reverse('eton')) FROM word", "t"},
	} {
		readers := map[string]*pgconn.PgConn{}
		for name, dsn := range map[string]string{"replica": c.replicaDSN, "standby": standby.TCPDSN()} {
			reader, err := pgconn.Connect(t.Context(), dsn+formatLogin("app"))
			testsupport.RequireNoError(t, err)
			if before := c.querySession(reader, step.query); before == step.expected {
				t.Fatalf("%s: %s gives %q before the change", name, step.query, before)
			}
			c.querySession(reader, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
			readers[name] = reader
		}
		c.exec(step.change)
		c.checkReplica("", "SELECT 1", "1")
		position := c.query(primary.TCPDSN(), "SELECT pg_current_wal_lsn()")
		pgtest.WaitUntil(t, "the standby has replayed the change", func() bool {
			return pgtest.QueryValue[bool](t, standbyAdmin, fmt.Sprintf("SELECT pg_last_wal_replay_lsn() >= '%s'", position))
		})
		onStandby, onReplica := c.querySession(readers["standby"], step.query), c.querySession(readers["replica"], step.query)
		if onReplica != onStandby || onStandby != step.expected {
			t.Errorf("after %s: %s gave %q on the replica and %q on the standby, expected %q", step.change, step.query, onReplica, onStandby, step.expected)
		}
		for _, reader := range readers {
			testsupport.RequireNoError(t, reader.Close(t.Context()))
		}
	}
}
