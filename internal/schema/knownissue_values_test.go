package schema

import (
	"fmt"
	"slices"
	"testing"

	"slipstream/internal/testsupport"
)

func TestKnownIssuesOfScalesAndBuiltinOrders(t *testing.T) {
	t.Parallel()
	p := startPair(t, `CREATE TABLE price (id int PRIMARY KEY, amount numeric(10, 2)); INSERT INTO price VALUES (1, 1.5);
		UPDATE pg_attribute SET atttypmod = atttypmod + 2 WHERE attrelid = 'price'::regclass AND attname = 'amount';
		CREATE FUNCTION compare(a date[], b date[]) RETURNS int IMMUTABLE RETURN b[1] - a[1];
		CREATE FUNCTION precedes(a date[], b date[]) RETURNS bool IMMUTABLE RETURN a[1] > b[1];
		CREATE OPERATOR <<< (FUNCTION = precedes, LEFTARG = date[], RIGHTARG = date[]);
		CREATE FUNCTION equals(a date[], b date[]) RETURNS bool IMMUTABLE RETURN a[1] = b[1];
		CREATE OPERATOR === (FUNCTION = equals, LEFTARG = date[], RIGHTARG = date[]);
		CREATE OPERATOR CLASS reversed DEFAULT FOR TYPE date[] USING btree
			AS OPERATOR 1 <<<, OPERATOR 3 ===, FUNCTION 1 compare(date[], date[])`)
	for _, test := range []struct{ issue, symptom, sql string }{
		{"A numeric scale that is changed in the catalog pads old values", `1\.5000`, "SELECT amount::text FROM price"},
		{"A default operator class for a built-in type is ignored for computed values", `^returned \["{2000`,
			"SELECT d::text AS shown FROM (VALUES ('{2000-01-01}'::date[]), ('{2001-01-01}')) v(d) ORDER BY d LIMIT 1"},
	} {
		var err error
		if actual, expected := p.queryLines(p.reader, test.sql), p.queryLines(p.primary, test.sql); !slices.Equal(actual, expected) {
			err = fmt.Errorf("returned %q, expected %q", actual, expected)
		}
		testsupport.ExpectKnownIssue(t, test.issue, test.symptom, err)
	}
}
