package seed

import (
	"fmt"
	"testing"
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
	f := newFixture(t, fixture, nil)
	f.compareTables(t, f.runSeedWithUnreadableTables(t, reasons), "binary_intact", "text_intact")
}
