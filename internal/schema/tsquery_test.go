package schema

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func TestTSQueryConstantsKeepTheirGrouping(t *testing.T) {
	t.Parallel()
	const definitionsSQL = `
		CREATE SCHEMA search; SET search_path = search; CREATE DOMAIN filter AS tsquery; CREATE TYPE rule AS (id int, query tsquery);
		CREATE VIEW constant AS SELECT tsquery 'a & (b & c)' AS a, 'a | (b | c)'::filter AS b, '{x & y & z}'::tsquery[] AS c, tsquery '' AS d, '(1,x|y)'::rule AS e;
		CREATE VIEW left_nested AS SELECT tsquery 'a & b & c' AS a, '{a | b | c}'::tsquery[] AS b;
		CREATE FUNCTION get_constant(a tsquery DEFAULT 'a & (b & c)') RETURNS tsquery RETURN a || 'd | (e | f)';
		CREATE TABLE saved (id int PRIMARY KEY, query tsquery, is_equal bool GENERATED ALWAYS AS (query = 'a & (b & c)') STORED);
		CREATE INDEX ON saved (id) WHERE query = 'a & (b & c)';
		CREATE TABLE by_bound (query filter PRIMARY KEY) PARTITION BY LIST (query); CREATE TABLE bound PARTITION OF by_bound FOR VALUES IN ('a & (b & c)');
		CREATE TABLE by_key (query tsquery) PARTITION BY LIST ((query = 'a & (b & c)')); CREATE TABLE matching PARTITION OF by_key FOR VALUES IN (true);
		CREATE TABLE other_bound PARTITION OF by_bound DEFAULT; CREATE TABLE other_key PARTITION OF by_key FOR VALUES IN (false);
		ALTER TABLE other_key REPLICA IDENTITY FULL; ALTER TABLE matching REPLICA IDENTITY FULL;
		INSERT INTO saved VALUES (1, 'a & b & c'); INSERT INTO by_bound VALUES ('a & b & c'); INSERT INTO by_key VALUES ('a & b & c');
		CREATE VIEW nested AS SELECT '{a & (b & c)}'::tsquery[];
		CREATE VIEW ambiguous AS SELECT tsquery 'a & (b & c)' AS a, tsquery 'a & b & c' AS b; RESET search_path`
	p := startPair(t, definitionsSQL)
	for _, sql := range []string{"SELECT", "DROP SCHEMA search CASCADE;" + definitionsSQL} {
		p.run(sql)
		p.copyTables()
		p.checkSameResult("SELECT concat(tsquerysend(a), tsquerysend(b), tsquerysend(c[1]), d, e, tsquerysend(search.get_constant())) FROM search.constant")
		p.checkSameResult("SELECT concat(tsquerysend(a), tsquerysend(b[1])) FROM search.left_nested")
		p.checkSameResult("SELECT concat(id, is_equal) FROM search.saved ORDER BY id")
		for _, table := range []string{"by_bound", "by_key"} {
			p.checkSameResult("SELECT count(*)::text FROM search." + table + " WHERE query = 'a & b & c'")
		}
		p.checkRefused("TABLE search.nested", "of a tsquery")
		p.checkRefused("TABLE search.ambiguous", "of a tsquery")
	}
}

func generateTSQuery(random *rand.Rand, depth int) string {
	if depth == 0 {
		lexemes := []string{"'a'", "'it''s'", `'\\é :'`, "'( & )'", "'" + strings.Repeat("x", 300) + "'"}
		return lexemes[random.IntN(len(lexemes))] + []string{"", ":*", ":AC", ":*BD"}[random.IntN(4)]
	}
	operator := []string{"&", "&", "|", "|", "<->", "<514>", "!"}[random.IntN(7)]
	if operator == "!" {
		return "!(" + generateTSQuery(random, depth-1) + ")"
	}
	return fmt.Sprintf("(%s) %s (%s)", generateTSQuery(random, random.IntN(depth)), operator, generateTSQuery(random, depth-1))
}

func TestRandomTSQueriesAsConstantsAndMissingValues(t *testing.T) {
	t.Parallel()
	p := startPair(t, "CREATE TABLE saved (id int PRIMARY KEY); INSERT INTO saved VALUES (1)")
	random := rand.New(rand.NewPCG(1, 2))
	for index := range 30 {
		p.run(fmt.Sprintf("CREATE VIEW constant_%d AS SELECT $$%s$$::tsquery AS query; ALTER TABLE saved ADD query_%[1]d tsquery DEFAULT $$%[2]s$$", index, generateTSQuery(random, 6)))
		p.checkSameResult(fmt.Sprintf("SELECT concat(md5(tsquerysend(query)), md5(tsquerysend(query_%d))) FROM constant_%[1]d, saved", index))
	}
	if copied := p.copyTables(); len(copied) != 0 {
		t.Errorf("copied %q, expected no table", copied)
	}
}

func TestInexactMissingTSQueryCopiesItsTable(t *testing.T) {
	t.Parallel()
	p := startPair(t, `CREATE TYPE rule AS (id int, query tsquery); CREATE DOMAIN filter AS tsquery;
		CREATE TABLE exact (id int PRIMARY KEY); CREATE TABLE in_array (LIKE exact INCLUDING ALL); CREATE TABLE in_composite (LIKE exact INCLUDING ALL);
		CREATE TABLE untranslatable (LIKE exact INCLUDING ALL);
		INSERT INTO exact VALUES (1); INSERT INTO in_array VALUES (1); INSERT INTO in_composite VALUES (1); INSERT INTO untranslatable VALUES (1)`)
	p.run(`ALTER TABLE exact ADD a filter DEFAULT tsquery 'a' && 'b & c', ADD b tsquery[] DEFAULT '{a & b & c}', ADD c text DEFAULT 'a & b & c';
		ALTER TABLE in_array ADD a tsquery[] DEFAULT '{a & (b & c)}'; ALTER TABLE in_composite ADD a rule DEFAULT '(1,"a | (b | c)")';
		SET client_encoding = latin1; ALTER TABLE untranslatable ADD a tsquery DEFAULT U&'a & (b & \0416)'; RESET client_encoding`)
	if copied, expected := p.copyTables(), []string{"in_array", "in_composite", "untranslatable"}; !slices.Equal(copied, expected) {
		t.Errorf("copied %q, expected %q", copied, expected)
	}
	p.checkSameResult("SELECT concat(tsquerysend(a), tsquerysend(b[1]), c) FROM exact")
}
