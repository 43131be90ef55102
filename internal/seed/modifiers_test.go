package seed

import (
	"fmt"
	"testing"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

func TestValueThatItsTypeModifierWouldChangeRefusesItsTable(t *testing.T) {
	t.Parallel()
	var fixture string
	reasons := map[string]string{}
	for format, extraType := range map[string]string{"binary": "int", "text": "aclitem"} {
		for column, increase := range map[string]int{"amount": 2, "code": 1, "moment": -2, "intact": 0} {
			table := format + "_" + column
			fixture += fmt.Sprintf(`CREATE TABLE %[1]s (id int PRIMARY KEY, dropped int, extra %s, amount numeric(10, 2), whole numeric(5), code char(3), moment timestamptz(3), clock timetz(0));
				ALTER TABLE %[1]s DROP dropped; INSERT INTO %[1]s VALUES (1, NULL, 1.5, 0, E'\t', '1999-01-01 00:00:00.1234+00', '01:02:03.4+05'),
					(2, NULL, 'NaN', -7, 'äöü', 'infinity', NULL), (3, NULL, NULL, NULL, NULL, '-infinity', '24:00');
				UPDATE pg_attribute SET atttypmod = atttypmod + %[3]d WHERE attrelid = '%[1]s'::regclass AND attname = '%[4]s';`, table, extraType, increase, column)
			if increase != 0 {
				reasons[table] = column + ".* lacks the scale"
			}
		}
	}
	reasons["listed"], reasons["priced"] = "lacks the scale", "lacks the scale"
	f := newFixture(t, fixture+`CREATE DOMAIN prices AS numeric(10, 2)[]; CREATE DOMAIN price AS numeric(10, 2); CREATE TYPE offer AS (net numeric(10, 2));
		CREATE TABLE nested_intact (id int PRIMARY KEY, lists prices[], codes char(2)[], days interval day, span interval(1));
		INSERT INTO nested_intact VALUES (1, '{"{{1.5,NULL},{2,3}}","{}",NULL}', '{ä}', '1 day', '-1.23 s');
		CREATE TABLE listed (id int PRIMARY KEY, net numeric(10, 2)[]); INSERT INTO listed VALUES (1, '{NULL,1.5}');
		CREATE TABLE priced (id price PRIMARY KEY); INSERT INTO priced VALUES (1.5); UPDATE pg_type SET typtypmod = typtypmod + 2 WHERE typname = 'price';
		CREATE TABLE offered (id int PRIMARY KEY, offer offer); INSERT INTO offered VALUES (1, ROW(1.5));
		UPDATE pg_attribute SET atttypmod = atttypmod + 2 WHERE attname = 'net'`, nil)
	storeConn := f.runSeedWithUnreadableTables(t, reasons)
	f.compareTables(t, storeConn, "binary_intact", "text_intact", "nested_intact")
	var err error
	if actual := pgtest.QueryValue[string](t, storeConn, "SELECT concat(min(offer::text)) FROM public.offered"); actual != "(1.50)" && actual != "" {
		err = fmt.Errorf("the composite value is %s, expected (1.50) or a refusal", actual)
	}
	testsupport.ExpectKnownIssue(t, "A scale that is changed in the catalog pads composite values", `1\.5000`, err)
}
