package schema

import (
	"slices"
	"testing"

	"slipstream/internal/change"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/schema/description"
)

// The leader plans each commit of a series. The search for the catalogs' names takes longer than applying a role change.
func TestScopeHasTheNamesOfCatalogsFromItsFirstObject(t *testing.T) {
	t.Parallel()
	p := startPair(t, "CREATE TABLE item (id int PRIMARY KEY)")
	_, roleMark := description.UncapturedWrites{{Catalog: description.SharedCatalogs}: 0}.EncodeCommit(1000)
	scope := NewDeferralScope(p.options)
	extension, err := scope.PlanExtension(t.Context(), p.store, [][]byte{roleMark}, nil)
	if p.must(err); len(extension.Names) > 0 {
		t.Errorf("a role change adds %d groups of names, expected none", len(extension.Names))
	}
	tableID := change.TableID(pgtest.QueryValue[uint32](t, p.primary, "SELECT 'item'::regclass::oid"))
	extension, err = scope.PlanExtension(t.Context(), p.store, nil, []change.TableID{tableID})
	if p.must(err); !slices.ContainsFunc(extension.Names, func(group change.NameGroup) bool { return slices.Contains(group.Names, "pg_class") }) {
		t.Errorf("the first table adds the names %v, expected pg_class among them", extension.Names)
	}
}
