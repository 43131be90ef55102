package schema

import "testing"

func TestOversizedDefinitionsRefuseOnlyTheirObjects(t *testing.T) {
	t.Parallel()
	p := startPair(t, "CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1)")
	for _, statement := range []string{
		"COMMENT ON TABLE item IS '%s'",
		"CREATE FUNCTION get_one() RETURNS int LANGUAGE sql AS 'SELECT 1 -- %s'",
	} {
		p.run("DO $$ BEGIN EXECUTE format($s$" + statement + "$s$, repeat('x', 33 << 20)); END $$")
	}
	p.checkRefused("SELECT get_one()", "exceeds 32 MiB")
	p.checkSameResult("SELECT item::text FROM item")
	p.checkSmallPayloads()
}

func (p *pair) checkSmallPayloads() {
	p.t.Helper()
	for _, payload := range p.payloads {
		if len(payload) > 1<<20 {
			p.t.Fatalf("a payload has %d bytes, expected at most 1 MiB", len(payload))
		}
	}
}
