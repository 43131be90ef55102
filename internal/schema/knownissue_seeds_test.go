package schema

import (
	"testing"

	"slipstream/internal/testsupport"
)

func TestKnownIssueRenamedDatabaseCausesSeed(t *testing.T) {
	t.Parallel()
	p := startPair(t, "")
	p.exec("UPDATE pg_database SET datname = 'frächt' WHERE datname = current_database()") // ALTER DATABASE needs all sessions to end.
	testsupport.ExpectKnownIssue(t, "Needless seeds", ErrReseed.Error(), p.replay())
}

func TestKnownIssueColumnGrantAfterExplainCausesSeed(t *testing.T) {
	t.Parallel()
	p := startPair(t, "")
	p.exec(`EXPLAIN ANALYZE CREATE TABLE item AS SELECT 1 AS id, 2 AS a;
		GRANT SELECT (a) ON item TO PUBLIC; REVOKE SELECT (a) ON item FROM PUBLIC; ALTER TABLE item ADD PRIMARY KEY (id)`)
	testsupport.ExpectKnownIssue(t, "Needless seeds", ErrReseed.Error(), p.replay())
}
