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

func TestAuditFollowsTheOwningColumnOfASequence(t *testing.T) {
	t.Parallel()
	p := startPair(t, "CREATE TABLE item (id int PRIMARY KEY, code int); CREATE SEQUENCE counter")
	p.run("SELECT")
	relay := p.primaryServer.Open(t)
	for _, step := range []struct{ column, expected string }{{"item.id", "1"}, {"item.code", "2"}, {"NONE", ""}} {
		version, err := capture.ProbeCatalogs(t.Context(), relay)
		p.must(err)
		p.execWithoutTriggers("ALTER SEQUENCE counter OWNED BY " + step.column)
		if later, err := capture.ProbeCatalogs(t.Context(), relay); err != nil || later == version {
			t.Errorf("OWNED BY %s has not changed the probe (error: %v)", step.column, err)
		}
		p.exec("SELECT slipstream.audit_catalogs(true)")
		p.must(p.replay())
		const columnNumberSQL = "SELECT concat(definition #>> '{ownedBy,1}') FROM slipstream.object WHERE definition ->> 'name' = 'counter'"
		if actual := pgtest.QueryValue[string](t, p.store, columnNumberSQL); actual != step.expected {
			t.Errorf("after OWNED BY %s the store has the column number %q, expected %q", step.column, actual, step.expected)
		}
		p.checkMatch()
	}
}

func TestAuditFindsADirectWriteToAGenerationExpressionOfAnEarlierRelease(t *testing.T) {
	t.Parallel()
	p := startPair(t, `CREATE TABLE item (id int PRIMARY KEY, twice int GENERATED ALWAYS AS (id * 2) STORED, thrice int GENERATED ALWAYS AS (id * 3) STORED);
		INSERT INTO item VALUES (1)`)
	p.run("SELECT")
	pgtest.Exec(t, p.store, "UPDATE slipstream.object SET definition = definition - 'defaultVersion' WHERE class = 'column'")
	requester := &descriptionRequester{logger: slog.New(slog.DiscardHandler), dueTimes: map[description.ObjectKey]time.Time{},
		connectPrimary: func(ctx context.Context) (*pgx.Conn, error) { return pgx.Connect(ctx, p.primaryServer.TCPDSN()) }}
	p.must(requester.requestDueObjects(t.Context(), session{p.store}))
	p.checkCopiedTables("SELECT -- after the request")
	p.exec("UPDATE pg_attrdef SET adbin = (SELECT adbin FROM pg_attrdef WHERE adrelid = 'item'::regclass AND adnum = 3) WHERE adrelid = 'item'::regclass")
	if err := p.replay(); !errors.Is(err, description.ErrReseed) {
		t.Errorf("the replay of the direct write returned %v, expected ErrReseed", err)
	}
}
