package schema

import (
	"context"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/schema/capture"
	"slipstream/internal/schema/description"
)

const foreignKeySummarySQL = `SELECT format('%s %s %s %s', conrelid::regclass, conname, conindid::regclass, pg_get_constraintdef(oid))
	FROM pg_constraint WHERE contype = 'f' AND conparentid = 0 AND connamespace <> 'slipstream'::regnamespace`

// checkForeignKeys compares them before and after maintenance has given them to the planner.
func (p *pair) checkForeignKeys() {
	p.t.Helper()
	p.checkSameResult(foreignKeySummarySQL)
	defer p.startMaintenance()()
	expected := p.queryLines(p.primary, foreignKeySummarySQL)
	pgtest.WaitUntil(p.t, "the planner has as many foreign keys as on the primary", func() bool {
		return len(p.queryLines(p.reader, strings.Replace(foreignKeySummarySQL, "FROM", "FROM ONLY", 1))) >= len(expected)
	})
	p.checkSameResult(foreignKeySummarySQL)
}

func TestForeignKeysAreShownAndInert(t *testing.T) {
	t.Parallel()
	p := startPair(t, `
		CREATE TABLE customer (removed int, id int PRIMARY KEY, region text, code text, UNIQUE (code, region)); ALTER TABLE customer DROP removed;
		CREATE TABLE invoice (id int PRIMARY KEY, customer_id bigint REFERENCES customer ON DELETE CASCADE, region text, code text,
			FOREIGN KEY (region, code) REFERENCES customer (region, code) MATCH FULL DEFERRABLE) PARTITION BY RANGE (id);
		CREATE TABLE invoice_0 PARTITION OF invoice FOR VALUES FROM (0) TO (10);
		CREATE TABLE line (id int PRIMARY KEY, invoice_id int REFERENCES invoice, parent_id int);
		ALTER TABLE line ADD FOREIGN KEY (parent_id) REFERENCES line NOT VALID;
		INSERT INTO customer VALUES (1, 'r', 'c'); INSERT INTO invoice VALUES (1, 1, 'r', 'c'); INSERT INTO line VALUES (1, 1, 1)`)
	p.checkOnEverySeed(p.checkForeignKeys)

	// Neither a write nor the planner relies on a foreign key.
	pgtest.Exec(t, p.store, `BEGIN; SET LOCAL session_replication_role = origin; TRUNCATE ONLY public.customer; INSERT INTO public.line VALUES (2, 99, 99)`)
	if joined := p.queryLines(p.store, "SELECT i.id::text FROM public.invoice i JOIN public.customer c ON c.id = customer_id"); len(joined) > 0 {
		t.Errorf("a join with an empty table returned %v", joined)
	}
	pgtest.Exec(t, p.store, "ROLLBACK")

	for _, sql := range []string{
		"CREATE TABLE invoice_1 PARTITION OF invoice FOR VALUES FROM (10) TO (20)",
		"ALTER TABLE customer ALTER id TYPE bigint; ALTER TABLE customer RENAME code TO label; ALTER TABLE invoice RENAME TO bill",
		"ALTER TABLE line VALIDATE CONSTRAINT line_parent_id_fkey; ALTER TABLE line RENAME CONSTRAINT line_parent_id_fkey TO nesting",
		"CREATE SCHEMA archive; ALTER TABLE line SET SCHEMA archive; TRUNCATE customer CASCADE",
		"ALTER TABLE bill SET SCHEMA archive; CREATE TABLE invoice (id int PRIMARY KEY, parent_id int REFERENCES invoice)",
		"DROP TABLE invoice; ALTER TABLE archive.bill SET SCHEMA public",
		"ALTER TABLE bill DETACH PARTITION invoice_1; CREATE INDEX ON invoice_1 (region)",
		"ALTER TABLE bill ATTACH PARTITION invoice_1 FOR VALUES FROM (10) TO (20)",
		"ALTER TABLE archive.line DROP CONSTRAINT nesting; ALTER TABLE customer DROP label CASCADE",
		"DROP TABLE customer CASCADE",
		"DROP SCHEMA archive CASCADE",
	} {
		p.run(sql)
		p.copyTables()
		p.checkForeignKeys()
		p.checkMatch()
	}
}

func TestDisplayedConstraintsAffectNeitherWritesNorPlans(t *testing.T) {
	t.Parallel()
	p := startPair(t, `CREATE FUNCTION fail() RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RAISE $$evaluated$$; END';
		CREATE TABLE item (id int PRIMARY KEY, code int NOT NULL UNIQUE CHECK (code > 0), amount int DEFAULT fail(), CHECK (amount <> fail()))`)
	p.checkSameResult(`SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 'item'::regclass
		UNION ALL SELECT pg_get_indexdef(indexrelid) FROM pg_index WHERE indrelid = 'item'::regclass
		UNION ALL SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'item'::regclass`)

	pgtest.Exec(t, p.store, "INSERT INTO public.item (id, code) VALUES (1, -1), (2, -1); SET constraint_exclusion = on")
	for sql, expected := range map[string]int{
		"SELECT FROM public.item WHERE code < 0":                                   2,
		"SELECT FROM public.item a LEFT JOIN public.item b USING (code)":           4,
		"SELECT FROM public.item a JOIN public.item b USING (code)":                4,
		"SELECT FROM public.item WHERE code IN (SELECT code FROM public.item)":     2,
		"SELECT FROM (SELECT code, id FROM public.item GROUP BY code, id) grouped": 2,
	} {
		if actual := pgtest.QueryValue[int](t, p.store, "SELECT count(*) FROM ("+sql+") q"); actual != expected {
			t.Errorf("%s returned %d rows, expected %d", sql, actual, expected)
		}
	}
}

func TestAuditFollowsConstraintsIdentitiesAndTriggers(t *testing.T) {
	t.Parallel()
	p := startPair(t, `CREATE TABLE item (id int PRIMARY KEY, parent_id int NOT NULL, number int GENERATED ALWAYS AS IDENTITY);
		CREATE FUNCTION react() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'`)
	requester := &descriptionRequester{logger: slog.New(slog.DiscardHandler), dueTimes: map[description.ObjectKey]time.Time{},
		connectPrimary: func(ctx context.Context) (*pgx.Conn, error) { return pgx.Connect(ctx, p.primaryServer.TCPDSN()) }}
	relay := p.primaryServer.Open(t)
	const outdatedSQL = "SELECT EXISTS (SELECT FROM slipstream.object WHERE definition ? '" + outdatedIndexesField + "')"
	p.run("CREATE TABLE other (id int PRIMARY KEY REFERENCES item CHECK (id > 0))")
	if pgtest.QueryValue[bool](t, p.store, outdatedSQL) {
		t.Error("an audit has marked a table whose constraints are described")
	}
	for _, sql := range []string{
		"ALTER TABLE item ADD CONSTRAINT nesting FOREIGN KEY (parent_id) REFERENCES item NOT VALID, ADD CHECK (id > 0)",
		"ALTER TABLE item VALIDATE CONSTRAINT nesting", "ALTER TABLE item DROP CONSTRAINT nesting",
		"ALTER TABLE item ALTER number SET GENERATED BY DEFAULT", "CREATE TRIGGER audit BEFORE INSERT ON item FOR EACH ROW EXECUTE FUNCTION react()",
	} {
		version, err := capture.ProbeCatalogs(t.Context(), relay)
		p.must(err)
		p.execWithoutTriggers(sql)
		if later, err := capture.ProbeCatalogs(t.Context(), relay); err != nil || later == version {
			t.Errorf("%s has not changed the probe (error: %v)", sql, err)
		}
		p.run("SELECT slipstream.audit_catalogs(true)")
		clear(requester.dueTimes)
		p.must(requester.requestDueObjects(t.Context(), session{p.store}))
		p.must(p.replay())
		p.checkSameResult(`SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 'item'::regclass
			UNION ALL SELECT attidentity::text FROM pg_attribute WHERE attrelid = 'item'::regclass AND attname = 'number'`)
		if pgtest.QueryValue[bool](t, p.store, outdatedSQL) {
			t.Errorf("a table is still outdated after %s", sql)
		}
	}
	p.checkRefused("TABLE pg_trigger", "triggers are not replicated")
}

func TestCheckThatTheStoreCannotParseCostsOnlyItsText(t *testing.T) {
	t.Parallel()
	p := startPair(t, "CREATE FUNCTION information_schema.primary_only() RETURNS int RETURN 1; CREATE TABLE item (id int PRIMARY KEY)")
	p.run(`ALTER TABLE item ADD CONSTRAINT missing CHECK (id <> information_schema.primary_only());
		DO $$ BEGIN EXECUTE format('ALTER TABLE item ADD CONSTRAINT large CHECK (id::text <> %L)', repeat('x', 1 << 20)); END $$;
		INSERT INTO item VALUES (2)`)
	p.checkOnEverySeed(func() {
		p.checkSameResult("SELECT id::text FROM item UNION ALL SELECT conname FROM pg_constraint WHERE conrelid = 'item'::regclass")
		actual := p.queryLines(p.reader, "SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conname IN ('large', 'missing')")
		if len(actual) != 2 || !strings.Contains(actual[0], "primary_only") || !strings.Contains(actual[1], "exceeds 1 MiB") {
			t.Errorf("the definitions are %.200q", actual)
		}
	})
}
