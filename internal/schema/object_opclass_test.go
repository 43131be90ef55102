package schema

import "testing"

func TestDefaultOperatorClassRefusesSortsOfComputedValues(t *testing.T) {
	t.Parallel()
	const classesSQL = `
		CREATE OPERATOR CLASS reversed DEFAULT FOR TYPE pair USING btree AS OPERATOR 1 <<<, FUNCTION 1 compare(pair, pair);
		CREATE OPERATOR CLASS optional FOR TYPE other USING btree AS FUNCTION 1 compare(other, other)`
	const sortSQL = "SELECT array_agg(p ORDER BY p)::text FROM (VALUES (ROW(1)::pair), (ROW(2)::pair)) v(p)"
	p := startPair(t, `CREATE TYPE pair AS (n int); CREATE TYPE other AS (n int); CREATE FUNCTION compare(other, other) RETURNS int RETURN 0;
		CREATE FUNCTION compare(a pair, b pair) RETURNS int IMMUTABLE RETURN b.n - a.n;
		CREATE FUNCTION precedes(a pair, b pair) RETURNS bool IMMUTABLE RETURN a.n > b.n;
		CREATE OPERATOR <<< (FUNCTION = precedes, LEFTARG = pair, RIGHTARG = pair);`+classesSQL)
	for _, sql := range []string{"SELECT", classesSQL} {
		p.run(sql)
		p.run("ALTER OPERATOR CLASS reversed USING btree RENAME TO renamed")
		p.checkRefused(sortSQL, "default operator class")
		p.checkSameResult("SELECT ROW(1)::pair::text UNION ALL SELECT array_agg(o ORDER BY o)::text FROM (VALUES (ROW(2)::other), (ROW(1)::other)) v(o)")
		p.run("DROP OPERATOR FAMILY reversed USING btree; DROP OPERATOR CLASS optional USING btree")
		p.checkSameResult(sortSQL)
	}
	p.run(classesSQL)
	p.run("DROP TYPE pair CASCADE")
	p.checkMatch()
}
