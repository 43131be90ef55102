package schema

import (
	"testing"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/schema/tablestate"
)

func TestCopyOfPartitionChangesTheCatalogVersion(t *testing.T) {
	t.Parallel()
	p := startPair(t, "CREATE TABLE parent (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE child PARTITION OF parent DEFAULT")
	const versionSQL = "SELECT version FROM slipstream.catalog_version"
	earlierVersion := pgtest.QueryValue[int](t, p.store, versionSQL)
	p.must(tablestate.RequestCopy(t.Context(), p.store, p.getTable("child").ID, tablestate.CauseResync, ""))
	if pgtest.QueryValue[int](t, p.store, versionSQL) == earlierVersion {
		t.Errorf("the catalog version is still %d, so the gateway would allow generic plans for the parent", earlierVersion)
	}
}
