package operations

import (
	"fmt"
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
)

func TestVerifyComparesDetailsOfDefinitions(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Fixture: `CREATE DOMAIN positive AS int; CREATE DOMAIN checked AS int;
		CREATE FUNCTION is_above(int, int) RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN $1 > $2; END';
		CREATE TEXT SEARCH DICTIONARY stemmer (template = snowball, language = english)`})
	type testCase struct{ object, template, original, changed string }
	cases := []testCase{
		{"add_fee", "CREATE OR REPLACE FUNCTION public.add_fee(price int, fee int DEFAULT %s) RETURNS int RETURN price + fee", "7", "8"},
		{"total", "CREATE OR REPLACE AGGREGATE public.total(int) (sfunc = %s, stype = int, initcond = '0')", "int4pl", "int4mi"},
		{"stemmer", "ALTER TEXT SEARCH DICTIONARY public.stemmer (language = %s)", "english", "german"},
		{"city", "CREATE OR REPLACE VIEW public.city AS SELECT '%s' AS name", "New York", "NewYork"},
		{"positive", "ALTER DOMAIN public.positive DROP CONSTRAINT IF EXISTS bound; ALTER DOMAIN public.positive ADD CONSTRAINT bound CHECK (VALUE > %s)", "0", "10"},
		{"checked", "ALTER DOMAIN public.checked DROP CONSTRAINT IF EXISTS bound; ALTER DOMAIN public.checked ADD CONSTRAINT bound CHECK (public.is_above(VALUE, %s))", "0", "10"},
	}
	if c.Installation.MajorVersion >= 18 {
		c.ExecPrimary(t, "CREATE TABLE item (id int PRIMARY KEY, gross int GENERATED ALWAYS AS (id) VIRTUAL)")
		cases = append(cases, testCase{"item", "ALTER TABLE public.item ALTER gross SET EXPRESSION AS (id * %s)", "2", "3"})
	}
	var expectedTexts []string
	for _, test := range cases {
		c.ExecPrimary(t, fmt.Sprintf(test.template, test.original))
		expectedTexts = append(expectedTexts, "public."+test.object)
	}
	c.CompareTables(t)
	arguments := []string{"verify", "--admin-url", c.Replicas[0].AdminURL()}
	expectOutput(t, arguments, 0, "tables are equal")
	store := connectStore(t, c, 0)
	for _, test := range cases {
		pgtest.Exec(t, store, fmt.Sprintf(test.template, test.changed))
	}
	expectOutput(t, arguments, 1, expectedTexts...)
}
