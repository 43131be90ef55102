package pgoutput

import (
	"testing"

	"slipstream/internal/postgres/pgtest"
)

// A new connection spills the open transaction. The commit of CLUSTER causes its first chunk, which is
// interrupted at the last change of the savepoint. The server sends no Stream Abort for that savepoint.
func TestStreamThatMissedClusterWithoutAStreamAbort(t *testing.T) {
	t.Parallel()
	h := newHarness(t, itemsDDL+"; CREATE TABLE target (id int PRIMARY KEY); CREATE TABLE uncached (id int PRIMARY KEY)")
	h.start()
	h.catchUp()
	large := h.server.Open(t)
	pgtest.Exec(t, large, "BEGIN;"+insertItems(1, 1000)+"SAVEPOINT a;"+insertItems(1001, 6000)+"INSERT INTO uncached VALUES (1)")
	h.catchUp()
	h.stop()
	h.exec("CLUSTER target USING target_pkey")
	pgtest.Exec(t, large, "ROLLBACK TO a; RELEASE a; ALTER TABLE target ADD extra int DEFAULT 7; INSERT INTO target VALUES (1, 42); COMMIT")
	h.start()
	h.assertTableMatches("target")
	h.assertTableMatches("items")
}
