package router

import (
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"slipstream/internal/postgres/pgtest"
)

func testPositionStatementSurvivesWrites(t *testing.T, f *fleet) {
	const positionSQL = "SELECT slipstream.position() IS NOT NULL"
	c := f.connect(t)
	for _, name := range []string{"kept", "closed", "deallocated"} {
		c.prepare(name, positionSQL)
	}
	for range 2 {
		c.expect("SELECT add_event('position')", "1 I")
		c.expectExecution("kept", "t I")
	}
	c.expect("BEGIN", "T")
	c.send(&pgproto3.Close{ObjectType: 'S', Name: "closed"}, &pgproto3.Query{String: "COMMIT"})
	c.expectResponse("Close on the primary", "I")
	c.expectExecution("closed", "!26000 I")
	c.expect("DEALLOCATE deallocated", "I")
	c.prepare("deallocated", "SELECT 2")
	c.expect("BEGIN; EXECUTE deallocated; COMMIT", "2 I")
	c.expectExecution("kept", "t I")
	c.expect("DISCARD ALL", "I")
	c.expectExecution("kept", "!26000 I")
}

func testWriteBesideLockedTableOfAStatement(t *testing.T, f *fleet) {
	c, locker := f.connect(t), f.ConnectPrimary(t)
	c.prepare("unrelated", "SELECT count(*) FROM item")
	c.expect("PREPARE by_sql AS SELECT count(*) FROM item", "I")
	pgtest.Exec(t, locker, "BEGIN; LOCK item")
	c.expect("SELECT add_event('beside a lock')", "1 I")
	pgtest.Exec(t, locker, "ROLLBACK")
	c.expect("BEGIN; EXECUTE by_sql", "1000 T")
	c.expectExecution("unrelated", "1000 T")
}
