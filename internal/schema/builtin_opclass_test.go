package schema

import (
	"fmt"
	"slices"
	"testing"
)

func TestDefaultOperatorClassOfBuiltinTypeRefusesSorts(t *testing.T) {
	t.Parallel()
	const createClassSQL = `CREATE FUNCTION compare(a %[1]s, b %[1]s) RETURNS int IMMUTABLE RETURN bttextcmp(b::text, a::text);
		CREATE FUNCTION precedes(a %[1]s, b %[1]s) RETURNS bool IMMUTABLE RETURN compare(a, b) < 0;
		CREATE FUNCTION equals(a %[1]s, b %[1]s) RETURNS bool IMMUTABLE RETURN compare(a, b) = 0;
		CREATE OPERATOR <<< (FUNCTION = precedes, LEFTARG = %[1]s, RIGHTARG = %[1]s); CREATE OPERATOR === (FUNCTION = equals, LEFTARG = %[1]s, RIGHTARG = %[1]s);
		CREATE OPERATOR CLASS "%[1]s" DEFAULT FOR TYPE %[1]s USING btree AS OPERATOR 1 <<<, OPERATOR 3 ===, FUNCTION 1 compare(%[1]s, %[1]s);`
	p := startPair(t, fmt.Sprintf(createClassSQL, "int[]"))
	p.run(fmt.Sprintf(createClassSQL, "varchar") + fmt.Sprintf(createClassSQL, "text[]"))
	for _, typeName := range []string{"int[]", "varchar", "text[]"} {
		sql := "SELECT value::text AS shown FROM (VALUES ('{1}'::" + typeName + "), ('{2}')) v(value) ORDER BY value"
		p.checkRefused(sql, "default operator class")
		if actual := p.queryLines(p.store, sql); !slices.Equal(actual, []string{"{1}", "{2}"}) {
			t.Errorf("the superuser's sort of %s returned %v, expected the built-in order", typeName, actual)
		}
		p.run(`DROP OPERATOR CLASS "` + typeName + `" USING btree`)
		p.checkSameResult(sql)
	}
}
