package schema

import "testing"

func TestXMLConstantsKeepTheirText(t *testing.T) {
	t.Parallel()
	const definitionsSQL = `
		CREATE VIEW constant AS SELECT xml '<?xml version="1.0"?><a>it''s é\</a>' AS a, E'\n\n<b/>'::note AS b, '{<c/>}'::xml[] AS c, xml '' AS d;
		CREATE FUNCTION get_constant(a xml DEFAULT E'\n<a/>') RETURNS text RETURN a::text || (xml '<?xml version="1.0"?><b/>')::text;
		CREATE VIEW nested AS SELECT E'{"\n<a/>"}'::xml[];
		CREATE VIEW ambiguous AS SELECT xml '<a/>' AS a, xml '<?xml version="1.0"?><a/>' AS b`
	p := startPair(t, "CREATE DOMAIN note AS xml; CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1);"+definitionsSQL)
	for _, sql := range []string{"SELECT", "DROP VIEW constant, nested, ambiguous; DROP FUNCTION get_constant;" + definitionsSQL} {
		p.run(sql)
		p.checkSameResult("SELECT concat(a::text, b::text, c::text[], d::text, get_constant()) FROM constant")
		p.checkRefused("TABLE nested", "the exact text of an xml constant")
		p.checkRefused("TABLE ambiguous", "the exact text of an xml constant")
	}
	p.run(`ALTER TABLE t ADD added note DEFAULT '<?xml version="1.0"?><a/>'`)
	if copied := p.copyTables(); len(copied) != 1 {
		t.Errorf("copied %q, expected table t", copied)
	}
}
