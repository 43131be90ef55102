package schema

import "testing"

// The integer 10 has the byte of a newline, so the store compares the hashes of these constants.
func TestXMLConstantInAUserDefinedType(t *testing.T) {
	t.Parallel()
	p := startPair(t, "CREATE TYPE document AS (id int, body xml); CREATE DOMAIN report AS document; CREATE DOMAIN note AS xml")
	p.run(`CREATE VIEW exact AS SELECT '(10,<a/>)'::document AS a, E'(1,"<a>\n</a>")'::report AS b, E'{"<a>\n</a>"}'::note[] AS c;
		CREATE VIEW inexact AS SELECT E'(1,"\n<a/>")'::document`)
	p.checkSameResult("SELECT concat(a, b, c) FROM exact")
	p.checkRefused("TABLE inexact", "the exact text of an xml constant")
}
