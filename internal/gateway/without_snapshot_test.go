package gateway

import (
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
)

func TestPrepareAndHeldCursorsNeedNoSnapshot(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	client := r.connect(longWaitKeywords)
	client.expect("DECLARE held CURSOR WITH HOLD FOR SELECT 7 FROM generate_series(1, 20)", "I")
	client.expectInBothProtocols("BEGIN ; PREPARE first AS TABLE counter ; FETCH held ; SET LOCAL slipstream.max_staleness = 0 ; EXECUTE first ; DEALLOCATE first ; COMMIT", "7 1 I")

	client.expect("SET slipstream.max_staleness = 0", "I")
	for _, messages := range listProtocolForms("PREPARE listing AS TABLE report") {
		r.expectAfterCommit(client, "CREATE VIEW report AS SELECT 5", "I", messages...)
		client.expect("EXECUTE listing; DEALLOCATE listing", "5 I")
		r.define("DROP VIEW report")
	}

	r.isPartitioned.Store(true)
	client.expect("SET slipstream.wait_timeout = 0", "I")
	client.expectInBothProtocols("DEALLOCATE ALL ; PREPARE second AS TABLE counter ; MOVE held ; FETCH held ; EXECUTE second", "7 !72000 I")
	client.expectInBothProtocols("PREPARE third AS TABLE missing", "!72000 I")
	client.expectGroup("7 I", &pgproto3.Execute{Portal: "held", MaxRows: 1})
	client.expectGroup("7 I", &pgproto3.Parse{Name: "fetch", Query: "FETCH held"}, &pgproto3.Bind{PreparedStatement: "fetch"}, &pgproto3.Execute{})
}
