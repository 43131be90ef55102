package store

import (
	"errors"
	"testing"

	"slipstream/internal/change"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/schema/tablestate"
)

func TestAuxiliaryStoreDetectsADeadlockWithASchemaChange(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	config := f.openStore().config
	config.AuxiliaryTables, config.AuxiliarySlot = []change.TableID{1}, 1
	auxiliary, err := Open(ctx, config)
	f.require(err)
	defer auxiliary.Close()
	opened, err := auxiliary.Connect(ctx)
	f.require(err)
	writer := opened.(*session)
	f.require(writer.runInTransaction(ctx, "INSERT INTO public.item VALUES (1)"))
	_, err = writer.Prepare(ctx)
	f.require(err)
	alteration := f.server.Open(t).PgConn().Exec(ctx, "ALTER TABLE item ADD note text")
	pgtest.WaitUntil(t, "the schema change has waited for deadlockTimeout", func() bool {
		return pgtest.QueryValue[bool](t, f.conn, "SELECT EXISTS (SELECT FROM pg_locks WHERE now() - waitstart > $1)", deadlockTimeout)
	})
	_, err = auxiliary.ListLockWaits(ctx)
	f.require(err)
	writer.conn.PgConn().Exec(ctx, "INSERT INTO public.item VALUES (2)")
	pgtest.WaitUntil(t, "the deadlock is reported", func() bool {
		_, err := auxiliary.ListLockWaits(ctx)
		return errors.Is(err, tablestate.ErrOutdatedCopy)
	})
	f.require(RecoverAuxiliary(ctx, config))
	f.require(alteration.Close())
}
