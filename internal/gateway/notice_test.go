package gateway

import (
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"slipstream/internal/testsupport"
)

func TestNoticeOfAConflictingQueryIsWithheld(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	config, err := pgconn.ParseConfig(r.getDSN(longWaitKeywords))
	testsupport.RequireNoError(t, err)
	config.OnNotice = func(_ *pgconn.PgConn, notice *pgconn.Notice) {
		t.Errorf("got the notice %q, expected none", notice.Message)
	}
	conn, err := pgconn.ConnectConfig(t.Context(), config)
	testsupport.RequireNoError(t, err)
	defer conn.Close(t.Context())
	testsupport.RequireNoError(t, conn.Exec(t.Context(), "BEGIN; SELECT").Close())
	r.beginNamedBarrier("counter")
	r.publish()
	if conn.Exec(t.Context(), "DO $$ BEGIN RAISE NOTICE '%', (TABLE counter); END $$").Close() == nil {
		t.Error("the query succeeded, expected a conflict")
	}
}
