package operations

import (
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
)

func TestDatabaseSnapshotWaitsForOutdatedGeneratedValues(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{ReplicaCount: -1, Fixture: eventFixture + `; CREATE TEXT SEARCH CONFIGURATION site (COPY = english);
		CREATE TABLE article (body text PRIMARY KEY, words tsvector GENERATED ALWAYS AS (to_tsvector('site', body)) STORED)`})
	writer := c.ConnectPrimary(t)
	pgtest.Exec(t, c.ConnectPrimary(t), "BEGIN; INSERT INTO unrelated DEFAULT VALUES")
	pgtest.Exec(t, writer, "BEGIN; INSERT INTO article VALUES ('running')")
	c.ExecPrimary(t, "ALTER TEXT SEARCH CONFIGURATION site ALTER MAPPING FOR asciiword WITH simple")
	expectSnapshotToWait(t, c, func() { pgtest.Exec(t, writer, "COMMIT") })
}
