package schema

import "testing"

func TestColumnOutlivesTheSourceOfItsDroppedExpression(t *testing.T) {
	t.Parallel()
	p := startPair(t, "CREATE TABLE invoice (id int PRIMARY KEY, net int, gross int GENERATED ALWAYS AS (net * 2) STORED); INSERT INTO invoice VALUES (1, 10)")
	p.run("ALTER TABLE invoice ALTER gross DROP EXPRESSION, DROP net")
	p.checkSameResult("SELECT to_json(invoice)::text FROM invoice")
}

func TestReplacedExpressionEndsTheRefusalOfItsTable(t *testing.T) {
	t.Parallel()
	p := startPair(t, `CREATE FUNCTION add_tax(int) RETURNS int IMMUTABLE RETURN $1 * 2;
		CREATE TABLE invoice (id int PRIMARY KEY, gross int GENERATED ALWAYS AS (add_tax(id)) STORED) PARTITION BY LIST (id);
		CREATE TABLE other_invoice PARTITION OF invoice DEFAULT; INSERT INTO invoice VALUES (1)`)
	p.checkRefused("TABLE invoice", "add_tax")
	p.run("ALTER TABLE invoice ALTER gross " + choose(p.getPrimaryVersion() >= 17, "SET EXPRESSION AS (id * 3)", "DROP EXPRESSION"))
	p.copyTables()
	p.checkSameResult("SELECT gross::text FROM invoice")
}
