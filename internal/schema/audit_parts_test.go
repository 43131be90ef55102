package schema

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/schema/capture"
	"slipstream/internal/schema/description"
)

func TestAuditFollowsDefaultsCommentsAndIndexes(t *testing.T) {
	t.Parallel()
	p := startPair(t, `CREATE TABLE item (id int PRIMARY KEY, price int DEFAULT 1, weight int DEFAULT 2, note text);
		INSERT INTO item VALUES (1); COMMENT ON COLUMN item.weight IS 'grams'; CREATE INDEX by_weight ON item (weight);
		CREATE VIEW cheap AS SELECT id FROM item; CREATE SEQUENCE counter;
		CREATE TABLE event (id int PRIMARY KEY, kind int) PARTITION BY LIST (id); CREATE TABLE event_1 PARTITION OF event DEFAULT`)
	p.run("SELECT")
	relay := p.primaryServer.Open(t)
	requester := &descriptionRequester{logger: slog.New(slog.DiscardHandler), dueTimes: map[description.ObjectKey]time.Time{},
		connectPrimary: func(ctx context.Context) (*pgx.Conn, error) { return pgx.Connect(ctx, p.primaryServer.TCPDSN()) }}
	for _, sql := range []string{
		"ALTER TABLE item ALTER price SET DEFAULT 5", "ALTER TABLE item ALTER price DROP DEFAULT, ALTER note SET DEFAULT lower('A')",
		"ALTER TABLE item ALTER price SET DEFAULT nextval('counter')", "ALTER TABLE event ALTER kind SET DEFAULT 3",
		`UPDATE pg_attrdef SET adbin = (SELECT adbin FROM pg_attrdef WHERE adrelid = 'event'::regclass) WHERE adrelid = 'item'::regclass AND adnum = 3`,
		"COMMENT ON TABLE item IS 'first'; COMMENT ON VIEW cheap IS 'view'", "COMMENT ON TABLE item IS 'second'",
		"COMMENT ON COLUMN item.weight IS NULL", "COMMENT ON COLUMN item.weight IS 'again'", "DELETE FROM pg_description WHERE objoid = 'cheap'::regclass",
		"CREATE INDEX by_note ON item (lower(note))", "ALTER INDEX by_note RENAME TO by_lower_note", "DROP INDEX by_weight",
		"ALTER TABLE item ADD UNIQUE (price)", "CREATE INDEX ON event (kind)", "DROP INDEX event_kind_idx",
	} {
		version, err := capture.ProbeCatalogs(t.Context(), relay)
		p.must(err)
		p.execWithoutTriggers(sql)
		if later, err := capture.ProbeCatalogs(t.Context(), relay); err != nil || later == version {
			t.Errorf("%s has not changed the probe (error: %v)", sql, err)
		}
		p.exec("SELECT slipstream.audit_catalogs(true)")
		p.must(p.replay())
		clear(requester.dueTimes)
		p.must(requester.requestDueObjects(t.Context(), session{p.store}))
		p.checkCopiedTables("SELECT -- after " + sql)
		if p.checkMatch(); t.Failed() {
			t.Fatalf("the store differs after %s", sql)
		}
		if pgtest.QueryValue[bool](t, p.store, "SELECT EXISTS (SELECT FROM slipstream.object WHERE definition ? 'outdatedIndexesXID')") {
			t.Fatalf("after %s, a table still awaits its indexes", sql)
		}
	}
}

func TestAuditFindsDirectWritesToAggregatesAndGenerationExpressions(t *testing.T) {
	t.Parallel()
	p := startPair(t, `CREATE AGGREGATE total(int) (sfunc = int4pl, stype = int, initcond = 0);
		CREATE TABLE item (id int PRIMARY KEY, twice int GENERATED ALWAYS AS (id * 2) STORED, thrice int GENERATED ALWAYS AS (id * 3) STORED)`)
	p.run("SELECT")
	relay := p.primaryServer.Open(t)
	for _, sql := range []string{
		"UPDATE pg_aggregate SET agginitval = '5' WHERE aggfnoid = 'total'::regproc",
		"UPDATE pg_attrdef SET adbin = (SELECT adbin FROM pg_attrdef WHERE adrelid = 'item'::regclass AND adnum = 3) WHERE adrelid = 'item'::regclass",
	} {
		version, err := capture.ProbeCatalogs(t.Context(), relay)
		p.must(err)
		p.exec(sql)
		if later, err := capture.ProbeCatalogs(t.Context(), relay); err != nil || later == version {
			t.Errorf("%s has not changed the probe (error: %v)", sql, err)
		}
		if err := p.replay(); !errors.Is(err, description.ErrReseed) {
			t.Errorf("replay of %s returned %v, expected ErrReseed", sql, err)
		}
	}
}
