package wal

import (
	"fmt"
	"testing"

	"slipstream/internal/testsupport"
)

// Nodes tell two commits at one position, before and after a restore, apart only by their change.CommitTime.
func TestCommitsWithOneOriginTimeDiffer(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.exec("CREATE TABLE item (id serial PRIMARY KEY)", "CALL publish('item')", "SELECT pg_replication_origin_create('upstream')")
	f.decoder = newFollower(t, f.newSource())
	f.decoder.begin()
	count := len(f.decoder.waitForNonce(f.writeHeartbeat()))
	const insertSQL = "SELECT pg_replication_origin_xact_setup('1/1', '2020-01-01'); INSERT INTO item DEFAULT VALUES"
	f.exec("SELECT pg_replication_origin_session_setup('upstream')", insertSQL, insertSQL, "SELECT pg_replication_origin_session_reset()")
	commits := f.decoder.waitForNonce(f.writeHeartbeat())[count:]
	var err error
	if commits[0].Time == commits[1].Time {
		err = fmt.Errorf("both commits have the time %d", commits[0].Time)
	}
	testsupport.ExpectKnownIssue(t, "A restore can go unnoticed if a replication origin repeats a commit's time", "both commits have the time", err)
}
