package router

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

func testRestorationFollowsLock(t *testing.T, f *fleet) {
	f.migrate(t, "CREATE TABLE ledger (amount int PRIMARY KEY); GRANT ALL ON ledger TO app")
	const sumSQL = "SELECT sum(amount) FROM ledger"
	writer, observer := f.ConnectPrimary(t), f.ConnectPrimary(t)
	var pipeline []pgproto3.FrontendMessage
	for _, sql := range []string{"LOCK ledger", "DO 'BEGIN EXECUTE ''SELECT 1''; END'", sumSQL} {
		pipeline = append(pipeline, &pgproto3.Parse{Query: sql}, &pgproto3.Bind{}, &pgproto3.Execute{})
	}
	for name, group := range map[string]struct {
		messages []pgproto3.FrontendMessage
		expected string
	}{
		"query":    {[]pgproto3.FrontendMessage{&pgproto3.Query{String: "SET LOCAL lock_timeout = 0; LOCK ledger; EXECUTE total"}}, "10 T"},
		"pipeline": {append(pipeline, &pgproto3.Sync{}), "parsed parsed parsed 10 T"},
	} {
		f.migrate(t, "DELETE FROM ledger")
		c := f.connect(t)
		c.prepare("total", sumSQL)
		pgtest.Exec(t, writer, "BEGIN; INSERT INTO ledger VALUES (10)")
		c.expect("BEGIN ISOLATION LEVEL REPEATABLE READ", "T")
		c.send(group.messages...)
		pgtest.WaitUntil(t, "LOCK waits", func() bool {
			return pgtest.QueryValue[bool](t, observer, "SELECT EXISTS (SELECT FROM pg_locks WHERE relation = 'ledger'::regclass AND NOT granted)")
		})
		pgtest.Exec(t, writer, "COMMIT")
		c.expectResponse(name, group.expected)
		c.expect("COMMIT", "I")
	}

	c := f.connect(t)
	c.prepare("total", sumSQL)
	c.expect("BEGIN", "T")
	c.expect("LOCK missing; EXECUTE total", "!42P01 E")
	c.expect("ROLLBACK; BEGIN", "T")
	c.expect("SET TRANSACTION ISOLATION LEVEL SERIALIZABLE; EXECUTE total; COMMIT", "10 I")
}

func testRestoredProcedureCommits(t *testing.T, f *fleet) {
	f.migrate(t, "CREATE PROCEDURE commit_batch(INOUT label text) LANGUAGE plpgsql AS 'BEGIN COMMIT; END'")
	c := f.connect(t)
	c.prepare("call", `CALL commit_batch('\')`)
	c.expect("SET TIME ZONE 'Asia/Tokyo'", "TimeZone=Asia/Tokyo I")
	f.evictPrimaryConnections(t)
	c.expectExecution("call", `\ I`)
	c.expect("SHOW TimeZone", "Asia/Tokyo I")
}

func testPrepareKeepsFormatsOfItsQuery(t *testing.T, f *fleet) {
	c := f.connect(t, "timezone=UTC")
	c.expect("BEGIN; PREPARE midnight AS SELECT '2020-01-01'::timestamptz = '2020-01-01 00:00 UTC'; COMMIT; SET TIME ZONE 'Asia/Tokyo'",
		"TimeZone=Asia/Tokyo I")
	c.expect("EXECUTE midnight; "+onReplica, "t t I")

	c.expect("BEGIN; SET LOCAL DateStyle = 'ISO, DMY'; PREPARE day AS SELECT '01/02/2020'::date; COMMIT", "I")
	var checkErr error
	if response := c.query("EXECUTE day"); response != "2020-02-01 I" {
		checkErr = fmt.Errorf("got %s", response)
	}
	testsupport.ExpectKnownIssue(t, "A prepared constant can get the formats of the end of its request", "2020-01-02", checkErr)
}

// evictPrimaryConnections lets other clients take both connections of the router's pool for the primary.
func (f *fleet) evictPrimaryConnections(t *testing.T) {
	others := []*client{f.connect(t), f.connect(t)}
	for _, other := range others {
		other.expect("BEGIN; SELECT 1", "1 T")
	}
	for _, other := range others {
		other.expect("COMMIT", "I")
	}
}
