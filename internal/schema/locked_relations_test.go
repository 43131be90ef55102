package schema

import (
	"testing"

	"slipstream/internal/postgres/pgtest"
)

func TestLockOfPolicyChangeIsPredicted(t *testing.T) {
	t.Parallel()
	p := startPair(t, "CREATE TABLE item (id int PRIMARY KEY)")
	earlierStore := p.store
	p.seed(p.primary)
	p.run("CREATE POLICY own ON item USING (id = 1)")
	relationOIDs, err := ListLockedRelations(t.Context(), earlierStore, p.payloads)
	p.must(err)
	if names := pgtest.QueryValue[string](t, earlierStore, "SELECT concat(string_agg(relname, ' ')) FROM pg_class WHERE oid = ANY ($1)", relationOIDs); names != "item" {
		t.Errorf("the locked relations are %q, expected item", names)
	}
}
