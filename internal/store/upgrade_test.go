package store

import (
	"fmt"
	"testing"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/sqltext"
)

// downgradeSQL turns a new store's commit records into the tables of release d656498.
const downgradeSQL = `
ALTER TABLE slipstream.progress DROP prepared_ids, DROP commit_time, ADD incarnation text NOT NULL DEFAULT '';
DROP TABLE slipstream.pending;
CREATE TABLE slipstream.deferred (segment text PRIMARY KEY, changes bytea NOT NULL)`

func TestRecoveryOfTheReleasedCommitRecords(t *testing.T) {
	t.Parallel()
	const prefix = "slipstream-apply:OLD:"
	for name, test := range map[string]struct {
		// Each prepared transaction inserts one row. incarnation is that of the decision, if there is one.
		preparedIDs             []string
		incarnation, extraSQL   string
		deferredCount, rowCount int
	}{
		"never applied": {extraSQL: "DROP TABLE slipstream.deferred, slipstream.undo"},
		"undecided":     {preparedIDs: []string{prefix + "10/0:1", prefix + "segment:1"}},
		"decided batch": {preparedIDs: []string{prefix + "10/0:0", prefix + "10/0:2", prefix + "segment:1", "slipstream-apply:OLDER:10/0:1"}, incarnation: "OLD", rowCount: 2},
		"decided stream": {
			preparedIDs: []string{prefix + "segment:2", prefix + "segment:3", prefix + "segment:4"},
			incarnation: fmt.Sprintf("OLD %ssegment:1 %[1]ssegment:2 %[1]ssegment:4", prefix), deferredCount: 3, rowCount: 5,
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			pgtest.Exec(t, f.conn, downgradeSQL+";"+test.extraSQL)
			for _, id := range test.preparedIDs {
				pgtest.Exec(t, f.conn, "BEGIN; INSERT INTO item VALUES (0); PREPARE TRANSACTION "+sqltext.QuoteLiteral(id))
			}
			if test.incarnation != "" {
				pgtest.Exec(t, f.conn, "INSERT INTO slipstream.progress SELECT '10/0', system_id, database_oid, timeline, $1 FROM slipstream.progress", test.incarnation)
			}
			for index := range test.deferredCount {
				pgtest.Exec(t, f.conn, "INSERT INTO slipstream.deferred VALUES ($1, $2)", fmt.Sprint(index), appendBlock(nil, []byte("INSERT INTO public.item VALUES (1)")))
			}
			if isCommitted := f.expectAtomicRecovery(test.rowCount); isCommitted != (test.incarnation != "") {
				t.Errorf("committed = %t", isCommitted)
			}
			f.expectAtomicRecovery(test.rowCount)
		})
	}
}
