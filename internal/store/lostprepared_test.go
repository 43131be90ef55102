package store

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"slipstream/internal/apply/commit"
	"slipstream/internal/postgres/pgtest"
)

func TestRecoveryDetectsALostPreparedTransaction(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	committer, err := f.openStore().Connect(ctx)
	f.require(err)
	decision := nextDecision
	decision.PreparedIDs = make([]commit.PreparedID, 2)
	for index := range decision.PreparedIDs {
		decision.PreparedIDs[index], err = committer.Prepare(ctx)
		f.require(err)
	}
	f.require(committer.CommitDecision(ctx, decision))
	pgtest.Exec(t, f.conn, "CHECKPOINT")
	paths, err := filepath.Glob(filepath.Join(f.server.DataDirectory(), "pg_twophase/*"))
	f.require(errors.Join(err, os.Remove(paths[0])))
	f.crashServer()

	store, err := Open(ctx, Config{Server: f.server.Server, Database: pgtest.Database})
	f.require(err)
	defer store.Close()
	writer, writerErr := store.Connect(ctx)
	reader, readerErr := store.Connect(ctx)
	f.require(errors.Join(writerErr, readerErr))
	if _, err := commit.Recover(ctx, commit.Recovery{Writer: writer, Reader: reader}); !errors.Is(err, ErrDamaged) {
		t.Errorf("got %v, expected ErrDamaged", err)
	}
}
