package schema

import "testing"

func TestJSONConstructorWithUserCastRefusesOnlyItsTable(t *testing.T) {
	t.Parallel()
	p := startPair(t, `CREATE TYPE state AS ENUM ('a'); CREATE TABLE item (id int PRIMARY KEY, s state); CREATE TABLE child (PRIMARY KEY (id)) INHERITS (item);
		CREATE TABLE other (LIKE item INCLUDING ALL); CREATE FUNCTION convert_state(state) RETURNS json IMMUTABLE RETURN '1'::json;
		CREATE CAST (state AS json) WITH FUNCTION convert_state`)
	if p.getPrimaryVersion() >= 16 {
		p.run(`ALTER TABLE item ADD j jsonb GENERATED ALWAYS AS (JSON_ARRAY(s RETURNING jsonb)) STORED;
			ALTER TABLE other ADD j jsonb GENERATED ALWAYS AS (JSON_ARRAY(id RETURNING jsonb)) STORED; INSERT INTO other VALUES (1, 'a')`)
		p.checkRefused("TABLE ONLY item", "not immutable")
		p.checkRefused("TABLE child", "not immutable")
	}
	p.checkSameResult("SELECT other::text FROM other")
	if p.getPrimaryVersion() >= 17 {
		p.run("ALTER TABLE other ALTER j SET EXPRESSION AS (JSON_OBJECT('s': s RETURNING jsonb))")
		p.checkRefused("TABLE other", "not immutable")
	}
}
