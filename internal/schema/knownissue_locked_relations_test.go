package schema

import (
	"errors"
	"testing"

	"slipstream/internal/testsupport"
)

func TestKnownIssueLockOfPolicyChangeIsNotPredicted(t *testing.T) {
	t.Parallel()
	p := startPair(t, "CREATE TABLE item (id int PRIMARY KEY)")
	earlierStore := p.store
	p.seed(p.primary)
	p.run("CREATE POLICY own ON item USING (id = 1)")
	relationOIDs, err := ListLockedRelations(t.Context(), earlierStore, p.payloads)
	if p.must(err); len(relationOIDs) == 0 {
		err = errors.New("no relation is listed")
	}
	testsupport.ExpectKnownIssue(t, "Readers of many tables delay some DDL", "no relation is listed", err)
}
