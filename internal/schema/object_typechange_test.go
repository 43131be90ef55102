package schema

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/schema/description"
)

// typeChangeCase commits fixture, leaves first open, commits second in another session, and then commits first.
type typeChangeCase struct {
	name, fixture, first, second string
	copiedTables                 []string
}

const (
	typeChangeFixture = `CREATE TYPE price AS (net int, gross int); CREATE DOMAIN quantity AS int; CREATE TEXT SEARCH CONFIGURATION site (COPY = english);
		CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1);`
	replaceAttribute = "ALTER TYPE price DROP ATTRIBUTE net, ADD ATTRIBUTE discount int"
	renameLabel      = "ALTER TYPE state RENAME VALUE 'open' TO 'active'"
	alterMapping     = "ALTER TEXT SEARCH CONFIGURATION site ALTER MAPPING FOR asciiword WITH simple"
)

func (p *pair) runTypeChange(test typeChangeCase) error {
	p.run("CREATE SCHEMA " + test.name + "; SET LOCAL search_path = " + test.name + ";" + typeChangeFixture + test.fixture)
	p.copyTables()
	first := p.primaryServer.Open(p.t)
	pgtest.Exec(p.t, first, "BEGIN; SET LOCAL search_path = "+test.name+";"+test.first)
	p.exec("SET LOCAL search_path = " + test.name + "; SET LOCAL lock_timeout = '1min';" + test.second)
	pgtest.Exec(p.t, first, "COMMIT")
	return p.replay()
}

func TestTypeChangesCopyOnlyAffectedTables(t *testing.T) {
	t.Parallel()
	const (
		createInvoice = "CREATE TABLE u (id int PRIMARY KEY, total price); INSERT INTO u VALUES (1, (100, 119))"
		createArticle = "CREATE TABLE u (body text PRIMARY KEY, words tsvector GENERATED ALWAYS AS (to_tsvector('site', body)) STORED)"
		createLabel   = "CREATE TABLE u (name text PRIMARY KEY, label varchar(3) GENERATED ALWAYS AS (upper(name)) STORED); INSERT INTO u VALUES "
		createTax     = "CREATE TABLE u (net numeric PRIMARY KEY, tax numeric(10,2) GENERATED ALWAYS AS (net * 2) STORED); INSERT INTO u VALUES (1.25)"
	)
	p := startPair(t, "CREATE FOREIGN DATA WRAPPER archive; CREATE SERVER archive FOREIGN DATA WRAPPER archive")
	tests := []typeChangeCase{
		{"new_table", "CREATE TABLE awaited (id int PRIMARY KEY, total price)", createInvoice, replaceAttribute, []string{"u"}},
		{"nested_type", "CREATE DOMAIN prices AS price[]; CREATE TYPE offer AS (id int); CREATE TABLE u (id int PRIMARY KEY, offer offer)",
			`ALTER TYPE offer ADD ATTRIBUTE prices prices; INSERT INTO u VALUES (1, (1, '{"(1,2)"}'))`, "ALTER TYPE price ADD ATTRIBUTE tax int", []string{"u"}},
		{"row_type", "", "CREATE TABLE u (id int PRIMARY KEY, old t); INSERT INTO u VALUES (1, ROW(1))", "ALTER TABLE t ADD note text", []string{"u"}},
		{"partition_beside_attribute", "CREATE TABLE u (region text PRIMARY KEY, total price) PARTITION BY LIST (region)",
			"CREATE TABLE u1 (LIKE u INCLUDING ALL); ALTER TABLE u ATTACH PARTITION u1 FOR VALUES IN ('north'); INSERT INTO u VALUES ('north', (100, 119))", replaceAttribute, []string{"u1"}},
		{"partition_beside_label", "CREATE TYPE state AS ENUM ('open'); CREATE TABLE u (region text, state state) PARTITION BY LIST (lower(region))",
			"CREATE TABLE u1 (LIKE u, PRIMARY KEY (region)); ALTER TABLE u ATTACH PARTITION u1 FOR VALUES IN ('north')", renameLabel, []string{"u1"}},
		{"no_overlap", createInvoice, "", replaceAttribute, nil},
		{"domain_constraint", "CREATE TABLE child (PRIMARY KEY (id)) INHERITS (t); INSERT INTO child VALUES (2)",
			"ALTER TABLE t ADD pallets quantity DEFAULT 5", "ALTER DOMAIN quantity ADD CHECK (VALUE > 0)", []string{"child", "t"}},
		{"domain_default", "", "ALTER TABLE t ADD cancelled information_schema.time_stamp DEFAULT NULL; ALTER TABLE t ALTER cancelled DROP DEFAULT", "", nil},
		{"text_search_writer", createArticle, "INSERT INTO u VALUES ('dog')", alterMapping, []string{"u"}},
		{"text_search_new_table", "", createArticle + "; INSERT INTO u VALUES ('dog')", alterMapping, []string{"u"}},
		{"text_search_builtin", "", strings.Replace(createArticle, "site", "german", 1) + "; INSERT INTO u VALUES ('dog')",
			strings.Replace(alterMapping, "site", "german", 1), []string{"u"}},
		{"text_search_before_rows", "", createArticle + ";" + alterMapping + "; INSERT INTO u VALUES ('running')", "", nil},
		{"generated_rounding", createTax, "ALTER TABLE u ALTER tax TYPE numeric", "", []string{"u"}},
		{"generated_same_scale", createTax, "ALTER TABLE u ALTER tax TYPE numeric(12,2)", "", nil},
		{"generated_wider_varchar", createLabel + "('ab')", "ALTER TABLE u ALTER label TYPE varchar(9); ALTER TABLE u ALTER label TYPE text", "", nil},
		{"generated_full_varchar", createLabel + "('abc'), ('ab ')", "ALTER TABLE u ALTER label TYPE varchar(9)", "", nil},
		{"generated_cut_spaces", createLabel + "('ab   ')", "ALTER TABLE u ALTER label TYPE varchar(9); UPDATE u SET name = name", "", []string{"u"}},
		{"foreign_table", "CREATE FOREIGN TABLE archived (total price, old t[]) SERVER archive",
			"ALTER TYPE price ALTER ATTRIBUTE net TYPE bigint; ALTER TABLE t ALTER id TYPE bigint", "", []string{"t"}},
	}
	if p.getPrimaryVersion() >= 17 {
		tests = append(tests, typeChangeCase{"extended_enum", "", `CREATE TYPE state AS ENUM ('open', 'closed'); CREATE TABLE u (state state PRIMARY KEY);
			ALTER TYPE state ADD VALUE 'held' BEFORE 'closed'; ALTER TYPE state ADD VALUE 'lost'; INSERT INTO u VALUES ('lost'), ('closed'), ('held');
			CREATE VIEW v AS SELECT array_agg(state ORDER BY state) FROM u WHERE state >= 'held'`, "", nil})
	}
	protectsRowTypes := pgtest.ProtectsUsedRowTypes(t, p.primaryServer.Open(t))
	if protectsRowTypes { // The primary itself prevents these cases.
		tests = slices.DeleteFunc(tests, func(test typeChangeCase) bool {
			return slices.Contains([]string{"new_table", "nested_type", "row_type", "partition_beside_attribute", "foreign_table"}, test.name)
		})
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			p.t = t
			p.must(p.runTypeChange(test))
			if copied := p.copyTables(); !slices.Equal(copied, test.copiedTables) {
				t.Errorf("the copied tables are %v, expected %v", copied, test.copiedTables)
			}
			p.exec("DROP FOREIGN TABLE IF EXISTS " + test.name + ".archived")
			p.must(p.replay())
			p.checkMatch()
			p.run("DROP SCHEMA " + test.name + " CASCADE")
		})
	}
	p.t = t
	if !protectsRowTypes {
		checkOverlappingAttributeChanges(t, p, createInvoice)
	}
	for name, key := range map[string]string{"in_key_column": "state", "in_key_expression": "coalesce(state, fallback)"} {
		p.seed(p.primary)
		if err := p.runTypeChange(typeChangeCase{
			name:    name,
			fixture: "CREATE TYPE state AS ENUM ('open', 'held'); CREATE TABLE u (state state, fallback state) PARTITION BY LIST (" + key + ")",
			first:   "CREATE TABLE u1 (LIKE u); ALTER TABLE u ATTACH PARTITION u1 FOR VALUES IN ('open')",
			second:  renameLabel + "; ALTER TYPE state RENAME VALUE 'held' TO 'open'",
		}); !errors.Is(err, description.ErrReseed) {
			t.Errorf("%s: a bound with an earlier label gave the error %v, expected ErrReseed", name, err)
		}
	}
}

func checkOverlappingAttributeChanges(t *testing.T, p *pair, createInvoice string) {
	// The change commits last, and has not waited for the new table's writers.
	changer := p.primaryServer.Open(t)
	p.run(typeChangeFixture)
	p.exec("BEGIN;" + createInvoice)
	pgtest.Exec(t, changer, "BEGIN;"+replaceAttribute)
	p.exec("COMMIT")
	pgtest.Exec(t, changer, "COMMIT")
	if p.must(p.replay()); !slices.Equal(p.copyTables(), []string{"u"}) {
		t.Error("the table that was committed during the change of its type was not the only one to be copied")
	}
	p.must(p.runTypeChange(typeChangeCase{name: "column_default", first: "ALTER TABLE t ADD total price DEFAULT '(1,2)'", second: replaceAttribute}))
	p.copyTables()
	p.checkSameResult("SELECT to_json(t)::text FROM column_default.t")
	p.must(p.runTypeChange(typeChangeCase{name: "in_view", first: "CREATE VIEW v AS SELECT to_json('(1,2)'::price), ROW(3, 4)::price", second: replaceAttribute}))
	p.checkRefused("TABLE in_view.v", "altered concurrently")
	if unchecked := p.queryLines(p.store, "SELECT definition ->> 'name' FROM slipstream.object WHERE slipstream.is_unchecked(class, definition)"); !slices.Equal(unchecked, []string{"v"}) {
		t.Errorf("the store would request the descriptions of %v, expected that of v", unchecked)
	}
	p.run("SELECT slipstream.repeat_descriptions(ARRAY['in_view.v'::regclass], NULL, NULL)")
	p.checkSameResult("SELECT v::text FROM in_view.v")
	p.must(p.runTypeChange(typeChangeCase{name: "in_policy", second: replaceAttribute,
		first: "CREATE POLICY own ON t USING (to_json('(1,2)'::price) IS NULL); CREATE FUNCTION f(p price DEFAULT '(3,4)') RETURNS json RETURN to_json(ARRAY[p, '(1,2)'])"}))
	const policySQL = "SELECT qual FROM pg_policies WHERE policyname = 'own'"
	if condition := p.queryLines(p.store, policySQL)[0]; !strings.Contains(condition, "altered concurrently") {
		t.Errorf("the policy has the condition %s, expected a refusal", condition)
	}
	p.checkRefused("SELECT in_policy.f()", "altered concurrently")
	p.run("SELECT slipstream.repeat_descriptions(NULL, ARRAY['in_policy.f'::regproc], ARRAY(SELECT oid FROM pg_policy))")
	p.checkSameResult(policySQL)
	p.checkSameResult("SELECT in_policy.f()::text")
}
