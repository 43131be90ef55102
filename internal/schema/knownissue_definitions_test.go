package schema

import (
	"testing"

	"slipstream/internal/testsupport"
)

func TestKnownIssuesOfSeededDefinitions(t *testing.T) {
	t.Parallel()
	const defineFunctionSQL = "CREATE OR REPLACE FUNCTION hash_name(citext) RETURNS int LANGUAGE c STRICT AS '$libdir/citext', 'citext_hash';"
	p := startPair(t, "CREATE EXTENSION citext;"+defineFunctionSQL+"ALTER EXTENSION citext ADD FUNCTION hash_name; COMMIT;"+defineFunctionSQL+`
		CREATE TABLE price (id int PRIMARY KEY, amount int); INSERT INTO price VALUES (1, 10);
		CREATE FUNCTION list_prices() RETURNS SETOF price LANGUAGE sql STABLE AS 'SELECT * FROM public.price';
		CREATE VIEW listed AS SELECT id, amount FROM ROWS FROM (generate_series(1, 1), list_prices());
		ALTER TABLE price RENAME amount TO net; ALTER TABLE price ADD amount int`)
	for _, testCase := range []struct{ issue, sql, symptomPattern string }{
		{"A seed omits some members that were added to an extension", "SELECT hash_name('a')", "hash_name is not replicated.*55000"},
		{"A view that PostgreSQL deparses ambiguously is refused", "TABLE listed", "is ambiguous.*55000"},
	} {
		p.exec(testCase.sql)
		_, err := p.reader.Exec(t.Context(), testCase.sql)
		testsupport.ExpectKnownIssue(t, testCase.issue, testCase.symptomPattern, err)
	}
}
