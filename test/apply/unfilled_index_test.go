package apply

import "testing"

func TestIndexesOfChangingKeysAreComplete(t *testing.T) {
	checksStorage := func(name, fixture, script string) testCase {
		return testCase{name, fixture, func(s *scenario) {
			s.mayCopyTables = true // A replica that is far behind at the commit does that.
			s.exec(script)
			s.checkStorage()
		}}
	}
	runCases(t, amcheckOptions, []testCase{
		checksStorage("reload", insertItems(900001, 900100), "TRUNCATE items;"+manyItems+"ALTER TABLE items DROP CONSTRAINT items_pkey, ADD PRIMARY KEY (id) WITH (fillfactor = 70)"),
		checksStorage("former_key", "CREATE TABLE large (id int PRIMARY KEY, code int NOT NULL, note text); INSERT INTO large SELECT n, n, repeat('x', 1900) FROM generate_series(1, 18000) n",
			`CREATE UNIQUE INDEX by_code ON large (code); ALTER TABLE large REPLICA IDENTITY USING INDEX by_code;
			ALTER TABLE large DROP CONSTRAINT large_pkey, ADD PRIMARY KEY (id, code); ALTER TABLE large REPLICA IDENTITY DEFAULT`),
		{"new_collation", `DO $$ BEGIN CREATE COLLATION caseless (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
			EXCEPTION WHEN feature_not_supported THEN CREATE COLLATION caseless FROM "C"; END $$;
			CREATE TABLE port (code text COLLATE caseless PRIMARY KEY, fee int); INSERT INTO port VALUES ('a', 1)`, func(s *scenario) {
			s.mayCopyTables = true
			s.exec(`ALTER TABLE port ALTER code TYPE text COLLATE "C", ALTER fee TYPE bigint; INSERT INTO port VALUES ('A', 2);
				INSERT INTO port SELECT generate_series(1, 20000);` + pad + "UPDATE port SET fee = 5 WHERE code = 'A'")
		}},
	})
}
