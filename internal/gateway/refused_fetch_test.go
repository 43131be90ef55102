package gateway

import (
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgproto3"
)

func TestRefusedFetchClosesItsCursor(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	r.define(`CREATE FUNCTION list_numbers() RETURNS SETOF int LANGUAGE sql AS $$ SELECT set_config('slipstream.max_staleness', '0', true); SELECT generate_series(1, 4) $$;
		CREATE FUNCTION read_next(source refcursor, OUT result int) LANGUAGE plpgsql AS $$ BEGIN PERFORM set_config('slipstream.max_staleness', '0', true); FETCH source INTO result; END $$`)
	const query = "SELECT * FROM list_numbers()"
	declare, execute := makeExtendedQuery("DECLARE numbers CURSOR FOR "+query), []pgproto3.FrontendMessage{&pgproto3.Execute{Portal: "numbers", MaxRows: 1}}
	client := r.connect(longWaitKeywords)
	for _, test := range []struct{ open, move []pgproto3.FrontendMessage }{
		{declare, makeExtendedQuery("FETCH numbers")},
		{declare, makeExtendedQuery("MOVE numbers")},
		{declare, makeExtendedQuery("SELECT read_next('numbers')")},
		{declare, execute},
		{[]pgproto3.FrontendMessage{&pgproto3.Parse{Query: query}, &pgproto3.Bind{DestinationPortal: "numbers"}}, execute},
	} {
		client.expect("BEGIN; SELECT", "T")
		client.expectGroup("T", test.open...)
		client.expect("SAVEPOINT first", "T")
		client.send(test.move...)
		client.send(&pgproto3.Sync{})
		client.lastError.Code = ""
		if client.receive(false); client.lastError.Code != pgerrcode.SnapshotTooOld {
			t.Errorf("%s: got SQLSTATE %q, expected %s", describeGroup(test.move), client.lastError.Code, pgerrcode.SnapshotTooOld)
		}
		client.expect("ROLLBACK TO first; FETCH numbers", "!34000 E")
		client.expect("ROLLBACK", "I")
	}
}
