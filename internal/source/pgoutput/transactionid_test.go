package pgoutput

import (
	"strings"
	"testing"
)

func TestTruncationWithoutATransactionIDIsIgnored(t *testing.T) {
	t.Parallel()
	h := newHarness(t, itemsDDL+"; CREATE TABLE parent (id int PRIMARY KEY) PARTITION BY LIST (id)")
	h.start()
	h.catchUp()
	h.exec("BEGIN; LOCK parent; SAVEPOINT s;" + strings.Repeat("TRUNCATE parent;", 2000) + "INSERT INTO items VALUES (1, 'a'); COMMIT")
	h.assertTableMatches("items")
}
