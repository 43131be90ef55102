package schema

import (
	"slices"
	"strings"
	"testing"

	"slipstream/internal/change"
	"slipstream/internal/postgres/pgtest"
)

func TestPreviewFindsRedefinedTables(t *testing.T) {
	t.Parallel()
	p := startPair(t, `
		CREATE TYPE color AS ENUM ('red', 'green');
		CREATE TYPE paint AS (tint color, amount int);
		CREATE TABLE item (id int PRIMARY KEY, code int NOT NULL UNIQUE, price numeric(10, 2), name varchar(10), seen timestamp(0), spare int);
		CREATE TABLE wall (id int PRIMARY KEY, coats paint[]);
		CREATE TABLE parent (id int PRIMARY KEY) PARTITION BY RANGE (id);
		CREATE TABLE child PARTITION OF parent FOR VALUES FROM (0) TO (10);
		INSERT INTO item VALUES (1, 1, 1, 'one', NULL, 1)`)
	earlier, err := p.connectApply(t.Context())
	p.must(err)
	defer earlier.Close(t.Context())
	for _, test := range []struct{ sql, expected string }{
		{"CREATE INDEX by_name ON item (name); ALTER INDEX by_name RENAME TO named; DROP INDEX named", ""},
		{"GRANT SELECT, UPDATE (name) ON item TO PUBLIC; COMMENT ON TABLE item IS 'text'; ANALYZE item", ""},
		{"ALTER TABLE item ALTER name SET DEFAULT 'none', ALTER name SET STATISTICS 5, ALTER name SET NOT NULL, SET (fillfactor = 50)", ""},
		{"ALTER TABLE item DISABLE TRIGGER ALL, ADD CHECK (price > 0), ENABLE ROW LEVEL SECURITY", ""},
		{"ALTER TABLE item RENAME TO thing; ALTER TABLE thing RENAME TO item; ALTER TYPE color ADD VALUE 'blue'", ""},
		{"ALTER TABLE item ALTER name DROP NOT NULL", "item"},
		{"ALTER TABLE item ALTER seen TYPE timestamp(6)", "item"},
		{"ALTER TABLE item DROP spare, ADD spare int", "item"},
		{"ALTER TABLE item RENAME spare TO unused", "item"},
		{"ALTER TABLE item REPLICA IDENTITY USING INDEX item_code_key", "item"},
		{"ALTER TABLE item ALTER price TYPE numeric(10, 2) USING price * 2", "item"},
		{"ALTER TABLE parent ADD note text", "child"},
		{"ALTER TYPE color RENAME VALUE 'red' TO 'crimson'", "wall"},
		{"ALTER TYPE paint ADD ATTRIBUTE gloss int", "wall"},
		{"CREATE TABLE added (id int PRIMARY KEY)", "added"},
	} {
		// The snapshot has the descriptions from before the change.
		pgtest.Exec(t, earlier, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT")
		p.payloads = nil
		p.run(test.sql)
		var ids []change.TableID
		var preview *Preview
		for _, payload := range p.payloads {
			var effects []change.TableEffect
			preview, effects, err = preview.Extend(t.Context(), earlier, payload)
			p.must(err)
			for _, effect := range effects {
				ids = append(ids, effect.Table)
			}
		}
		pgtest.Exec(t, earlier, "ROLLBACK")
		var names []string
		for _, table := range p.loadTables() {
			if slices.Contains(ids, table.ID) {
				names = append(names, table.Name)
			}
		}
		if actual := strings.Join(names, " "); actual != test.expected {
			t.Errorf("%s redefines %q; expected %q", test.sql, actual, test.expected)
		}
	}
}
