package schema

import (
	"fmt"
	"slices"
	"testing"

	"slipstream/internal/testsupport"
)

func TestKnownIssueOfScaleInCatalog(t *testing.T) {
	t.Parallel()
	p := startPair(t, `CREATE TABLE price (id int PRIMARY KEY, amount numeric(10, 2)); INSERT INTO price VALUES (1, 1.5);
		UPDATE pg_attribute SET atttypmod = atttypmod + 2 WHERE attrelid = 'price'::regclass AND attname = 'amount'`)
	const sql = "SELECT amount::text FROM price"
	var err error
	if actual, expected := p.queryLines(p.reader, sql), p.queryLines(p.primary, sql); !slices.Equal(actual, expected) {
		err = fmt.Errorf("returned %q, expected %q", actual, expected)
	}
	testsupport.ExpectKnownIssue(t, "A numeric scale that is changed in the catalog pads old values", `1\.5000`, err)
}
