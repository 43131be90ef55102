package router

import (
	"errors"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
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
	c, locker, observer := f.connect(t), f.ConnectPrimary(t), f.ConnectPrimary(t)
	c.prepare("unrelated", "SELECT count(*) FROM item")
	pgtest.Exec(t, locker, "BEGIN; LOCK item")
	c.sendQuery("SELECT add_event('beside a lock')")
	var checkErr error
	pgtest.WaitUntil(t, "the write waits or has committed", func() bool {
		if pgtest.QueryValue[bool](t, observer, "SELECT EXISTS (SELECT FROM pg_locks WHERE relation = 'item'::regclass AND NOT granted)") {
			checkErr = errors.New("the write to event waits for the lock on item")
		}
		return checkErr != nil || pgtest.QueryValue[bool](t, observer, "SELECT EXISTS (SELECT FROM event WHERE name = 'beside a lock')")
	})
	pgtest.Exec(t, locker, "ROLLBACK")
	c.expectResponse("the write", "1 I")
	testsupport.ExpectKnownIssue(t, "A routed write can wait for an unrelated table", "waits for the lock on item", checkErr)
}
