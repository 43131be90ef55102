package scan

import (
	"context"
	"testing"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/change"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/schema/tablestate"
	"slipstream/internal/testsupport"
)

func TestNaNPointSearchWaitsForAPing(t *testing.T) {
	t.Parallel()
	server := pgtest.StartPrimary(t, nil)
	conn := server.Open(t)
	pgtest.Exec(t, conn, "CREATE TABLE item (id int)")
	connect := func(ctx context.Context) (*pgx.Conn, error) { return pgx.Connect(ctx, server.TCPDSN()) }
	snapshot, err := OpenStore(t.Context(), connect, func(export func(change.Position)) error { export(0); return nil })
	testsupport.RequireNoError(t, err)
	defer snapshot.Close()
	reader, err := snapshot.OpenReader(t.Context())
	testsupport.RequireNoError(t, err)
	defer reader.Close()
	table, err := reader.Describe(t.Context(), tablestate.Table{Schema: "public", Name: "item", Columns: []string{"id"}}, DefaultRangeBytes)
	testsupport.RequireNoError(t, err)

	pingResult := make(chan error, 1)
	go func() { pingResult <- reader.exec(t.Context(), "SELECT pg_sleep(0.5)") }()
	pgtest.WaitUntil(t, "the slow ping has begun", func() bool {
		return len(pingResult) > 0 || pgtest.QueryValue[bool](t, conn, "SELECT EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep')")
	})
	if isFound, err := reader.HasNaNPoint(t.Context(), table, table.Ranges[0]); isFound || err != nil {
		t.Errorf("HasNaNPoint returned %t, %v; expected false and no error", isFound, err)
	}
	testsupport.RequireNoError(t, <-pingResult)
}
