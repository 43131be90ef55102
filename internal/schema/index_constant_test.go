package schema

import "testing"

func TestIndexWithConstantOfConcurrentlyAlteredTypeIsLeftOut(t *testing.T) {
	t.Parallel()
	p := startPair(t, "")
	for _, test := range []typeChangeCase{
		{name: "composite", first: "CREATE INDEX by_price ON t (id) WHERE num_nulls(id, '(1,2)'::price) = 0", second: replaceAttribute},
		{name: "label", fixture: "CREATE TYPE state AS ENUM ('open', 'held')", first: "CREATE INDEX by_state ON t ((CASE id WHEN 1 THEN 'open'::state END))",
			second: renameLabel + "; ALTER TYPE state RENAME VALUE 'held' TO 'open'"},
	} {
		p.must(p.runTypeChange(test))
	}
	p.checkSameResult("SELECT count(*)::text FROM composite.t, label.t other")
	p.checkStoreIndexes()
	p.seed(p.store)
	p.checkStoreIndexes()
}
