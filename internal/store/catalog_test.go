package store

import (
	"testing"

	"slipstream/internal/postgres/pgtest"
)

func TestSessionsMayCreateAnArrayDomainAtOnce(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t, nil)
	f, ctx := &fixture{t: t, server: server, conn: server.Open(t)}, t.Context()
	seeded := seedTable(f, "CREATE TABLE item (id int PRIMARY KEY, tags text[])")
	store := f.openStore()
	first, err := store.Connect(ctx)
	f.require(err)
	second, err := store.Connect(ctx)
	f.require(err)
	f.require(first.SetSavepoint(ctx, 1)) // Its transaction stays open.
	_, err = first.LoadCatalog(ctx, nil)
	f.require(err)
	result := make(chan error)
	go func() {
		catalog, err := second.LoadCatalog(ctx, nil)
		if err == nil && catalog[seeded.ID].Definition.(*tableDefinition).columns[1].ArrayType == 0 {
			t.Error("the column tags has no array type")
		}
		result <- err
	}()
	pgtest.WaitUntil(t, "the second session waits for the first", func() bool {
		waits, err := store.ListLockWaits(ctx)
		f.require(err)
		return len(waits) == 1
	})
	f.require(first.CommitDecision(ctx, nextDecision))
	f.require(<-result)
}
