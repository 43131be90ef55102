package access

import (
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/testsupport"
)

func TestRenamesAndOwnerChangesEndOnlyAffectedReaders(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{Fixture: `CREATE ROLE alice LOGIN PASSWORD 'secret'; CREATE SCHEMA private; CREATE TYPE mood AS ENUM ('glad');
		CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1); CREATE TABLE private.item (id int PRIMARY KEY); CREATE TABLE person (state mood PRIMARY KEY);
		CREATE TABLE event (id int PRIMARY KEY) PARTITION BY LIST (id); GRANT SELECT ON item, private.item TO PUBLIC`})
	queryAfterChange := func(change, login, query string) string {
		reader, err := pgconn.Connect(t.Context(), c.replicaDSN+login)
		testsupport.RequireNoError(t, err)
		defer func() { testsupport.RequireNoError(t, reader.Close(t.Context())) }()
		c.querySession(reader, "BEGIN; SELECT 1")
		c.exec(change)
		c.checkReplica("", "SELECT 1", "1")
		return c.querySession(reader, query)
	}
	const conflict = "40001..."
	for _, step := range []struct{ change, login, query, expected string }{
		{"CREATE TABLE staged PARTITION OF event FOR VALUES IN (1); INSERT INTO event VALUES (1); ALTER TABLE staged RENAME TO event_1", "", "TABLE event_1", conflict},
		{"CREATE SCHEMA staging; CREATE TABLE staging.event_2 PARTITION OF event FOR VALUES IN (2); INSERT INTO event VALUES (2); ALTER SCHEMA staging RENAME TO live",
			"", "TABLE live.event_2", conflict},
		{"ALTER TYPE mood OWNER TO alice; ALTER SCHEMA live OWNER TO alice", formatLogin("alice"), "TABLE item", "1"},
		{"ALTER SCHEMA private OWNER TO alice", formatLogin("alice"), "TABLE private.item", conflict},
		{"ALTER SCHEMA private OWNER TO CURRENT_USER", formatLogin("alice", "search_path", "private,public"), "TABLE item", conflict},
		{"ALTER TYPE mood RENAME TO temper", "", "TABLE item", "1"},
		{"ALTER TYPE temper RENAME TO humor", "", "SELECT 'glad'::temper", conflict},
		{"ALTER TYPE humor RENAME TO mood", "", "SELECT 'glad'::mood", conflict},
		{"ALTER TYPE mood SET SCHEMA live", "", "SELECT pg_typeof(state) FROM person", conflict},
		{"ALTER SCHEMA live RENAME TO retired", "", "TABLE item", "1"},
	} {
		if actual := queryAfterChange(step.change, step.login, step.query); !matchResult(actual, step.expected) {
			t.Errorf("after %s: %s: got %q, expected %q", step.change, step.query, actual, step.expected)
		}
	}
}
