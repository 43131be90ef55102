package schema

import (
	"testing"

	"slipstream/internal/postgres/pgtest"
)

func TestSeedParsesQueriesOnWidenedRowTypes(t *testing.T) {
	t.Parallel()
	p := startPair(t, `CREATE TABLE price (id int PRIMARY KEY, amount int); INSERT INTO price VALUES (1, 10);
		CREATE TABLE label (id int PRIMARY KEY, note text); INSERT INTO label VALUES (1, 'a');
		CREATE FUNCTION list_prices() RETURNS SETOF price LANGUAGE sql STABLE AS 'SELECT * FROM public.price';
		CREATE VIEW plain AS SELECT id, amount, ') "p"("id")' AS literal FROM list_prices();
		CREATE VIEW numbered AS SELECT * FROM list_prices() WITH ORDINALITY;
		CREATE VIEW nested AS SELECT (SELECT max(amount) FROM list_prices()), p.amount FROM list_prices() p JOIN label USING (id) JOIN list_prices() q USING (amount);
		CREATE VIEW polymorphic AS SELECT p.amount FROM label, jsonb_populate_record(NULL::price, jsonb_build_object('net', id, 'amount', 7)) p, (VALUES (1)) v(n);
		CREATE FUNCTION sum_prices() RETURNS bigint RETURN (SELECT sum(amount) FROM list_prices())`)
	if pgtest.ProtectsUsedRowTypes(t, p.primaryServer.Open(t)) {
		p.run("DROP VIEW polymorphic; CREATE VIEW polymorphic AS SELECT p.amount FROM label, unnest(ARRAY(SELECT list_prices())) p, (VALUES (1)) v(n)")
	}
	p.exec("ALTER TABLE price RENAME amount TO net; ALTER TABLE price ADD amount bigint DEFAULT 20, ADD note text")
	p.seed(p.primary)
	for range 2 {
		for _, source := range []string{"plain", "numbered", "nested", "polymorphic", "sum_prices()"} {
			p.checkSameResult("SELECT result::text FROM " + source + " result")
		}
		p.run("ALTER TABLE price ADD COLUMN IF NOT EXISTS ordinality int")
		p.seed(p.store)
	}
}
