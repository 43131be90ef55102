package seed

import (
	"context"
	"log/slog"
	"testing"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/pgclient"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/schema/tablestate"
	"slipstream/internal/seed/scan"
)

func TestCopiedRangesAreFrozenOnceNoSnapshotPrecedesThem(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t, map[string]string{"autovacuum": "off"})
	conn, reader := server.Open(t), server.Open(t)
	pgtest.Exec(t, conn, "CREATE TABLE item (id int)")
	table := &tableLoad{Table: &scan.Table{Table: tablestate.Table{Schema: "public", Name: "item"}}}
	table.remainingRanges.Store(3)
	l := &loader{config: Config{
		ConnectStore: func(ctx context.Context, _ string) (*pgx.Conn, error) { return pgx.Connect(ctx, server.TCPDSN()) }, Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
	}}
	defer l.startEarlyFreeze(t.Context(), []*tableLoad{table})()
	pgtest.Exec(t, conn, "INSERT INTO item SELECT generate_series(1, 1000)")
	table.remainingRanges.Add(-1)
	pgtest.WaitUntil(t, "the range is all-visible", func() bool {
		return pgtest.QueryValue[bool](t, conn, "SELECT relallvisible = relpages AND relpages > 0 FROM pg_class WHERE oid = 'item'::regclass")
	})

	pgtest.Exec(t, reader, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT")
	id := pgtest.QueryValue[string](t, conn, "SELECT pg_current_xact_id()::xid::text")
	if isFreezable, err := pgclient.QueryValue[bool](t.Context(), conn, isFreezableSQL, id); isFreezable || err != nil {
		t.Errorf("a transaction after an open snapshot counts as freezable (%v)", err)
	}
	pgtest.Exec(t, reader, "COMMIT")
	pgtest.WaitUntil(t, "the transaction is freezable", func() bool { return pgtest.QueryValue[bool](t, conn, isFreezableSQL, id) })
}
