package gateway

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
)

func TestStatementWithLastingEffectsRunsOnce(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	r.define(`CREATE VIEW report AS SELECT generate_series(1, 9) AS id;
		CREATE FUNCTION read_next(source refcursor, OUT result int) LANGUAGE plpgsql
			AS $$ BEGIN FETCH source INTO result; ` + requireLatestSQL + ` END $$`)
	client := r.connect(longWaitKeywords)
	client.expect("DECLARE report CURSOR WITH HOLD FOR TABLE report", "I")
	r.beginNamedBarrier("report")
	client.expect("FETCH report", "1 I")
	client.expectPipeline([]string{"MOVE report", "FETCH report"}, "3 I")
	client.expectGroup("4 I", &pgproto3.Execute{Portal: "report", MaxRows: 1})
	client.expect("PREPARE listing AS TABLE report", "I")
	r.publish()

	// A retry would skip the row that the refused statement has fetched.
	r.isPartitioned.Store(true)
	client.expect("SET slipstream.wait_timeout = 0; SELECT WHERE read_next('report') < 0", "!72000 I")
	client.expect("FETCH report", "!34000 I")
}

func TestMessagesAfterAnErrorOfTheGatewayHaveNoEffect(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	r.define("CREATE VIEW report AS TABLE counter")
	parse := &pgproto3.Parse{Name: "new", Query: "SELECT 2"}
	for _, skipped := range [][]pgproto3.FrontendMessage{
		{parse}, {parse, &pgproto3.Bind{PreparedStatement: "new"}}, makeExtendedQuery("FETCH 2 held"), makeExtendedQuery("CLOSE held"),
		makeExtendedQuery("DEALLOCATE old"), makeExtendedQuery("PREPARE new AS SELECT"), {&pgproto3.Execute{Portal: "held", MaxRows: 1}},
		{&pgproto3.Close{ObjectType: 'S', Name: "old"}}, {&pgproto3.Close{ObjectType: 'P', Name: "held"}},
	} {
		client := r.connect(longWaitKeywords)
		client.expect("PREPARE old AS SELECT 7; DECLARE held CURSOR WITH HOLD FOR SELECT generate_series(1, 6); COMMIT; BEGIN; SELECT", "T")
		r.beginNamedBarrier("report")
		r.publish()
		client.expectGroup("!40001 E", slices.Concat(makeExtendedQuery("TABLE report"), skipped)...)
		client.expect("ROLLBACK; FETCH 2 held; EXECUTE old; -- after "+describeGroup(skipped), "1 2 7 I")
		client.expectGroup("I", parse)
	}
}

func TestFirstQueryWithLargeMessagesIsRepeated(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	r.define("CREATE VIEW report AS TABLE counter")
	client := r.connect(longWaitKeywords)
	for _, size := range []int{2 * clientBufferSize, 2 * maxQueuedBytes, 8 * maxIdleBufferSize} {
		padding := strings.Repeat("x", size)
		groups := append(listProtocolForms("TABLE report -- "+padding), append(makeExtendedQuery("SELECT value FROM report WHERE $1 <> ''", padding), &pgproto3.Sync{}))
		for _, messages := range groups {
			r.beginNamedBarrier("report")
			r.expectNextCounter(client, " I", messages...)
		}
	}
}

func TestWordPrepareUsesNoMemoryOfTheSession(t *testing.T) {
	t.Parallel()
	var words strings.Builder
	for index := range 300_000 {
		fmt.Fprint(&words, " w", index)
	}
	startReplica(t).connect(noWaitKeywords).expect("SELECT quote_ident('prepare') IS NULL /*"+words.String()+"*/", "f I")
}
