package gateway

import (
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
)

func TestRequirementOfADomainCheckStaysWithItsStatement(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	r.define("CREATE DOMAIN fresh_id AS int CHECK (set_config('slipstream.max_staleness', '0', false) IS NOT NULL)")
	const sql = "SELECT value FROM counter WHERE value = ANY ('{1}'::fresh_id[])"
	parse, bind := &pgproto3.Parse{Name: "parsed", Query: sql}, &pgproto3.Bind{PreparedStatement: "parsed"}
	client := r.connect(longWaitKeywords)
	client.expect("PREPARE fresh AS "+sql, "I")
	client.expect("EXECUTE fresh", "1 I")

	r.isPartitioned.Store(true)
	for name, groups := range map[string][][]pgproto3.FrontendMessage{
		"PREPARE":        {{&pgproto3.Query{String: "PREPARE prepared AS " + sql}}, {&pgproto3.Query{String: "EXECUTE prepared"}}},
		"separate Parse": {{parse, &pgproto3.Sync{}}, {bind, &pgproto3.Execute{}, &pgproto3.Sync{}}},
		"earlier Parse":  {{parse, &pgproto3.Parse{Query: "SELECT"}, bind, &pgproto3.Execute{}, &pgproto3.Sync{}}},
	} {
		client := r.connect("slipstream.max_staleness=off slipstream.wait_timeout=0")
		for index, messages := range groups {
			if client.send(messages...); index < len(groups)-1 {
				client.expectResponse(name, "I")
			}
		}
		client.expectResponse(name, "!72000 I")
	}
}
