package primary

import (
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

func TestPrimaryProbesEveryConnection(t *testing.T) {
	t.Parallel()
	dsn := pgtest.StartPrimary(t, nil).TCPDSN()
	ordinary, err := Connect(t.Context(), dsn)
	testsupport.RequireNoError(t, err)
	defer Close(ordinary)
	replication, err := ConnectReplication(t.Context(), dsn, false)
	testsupport.RequireNoError(t, err)
	defer Close(replication)
	for _, conn := range []*pgconn.PgConn{ordinary.PgConn(), replication} {
		results, err := conn.Exec(t.Context(), "SHOW tcp_keepalives_idle").ReadAll() // The value is that of the socket.
		testsupport.RequireNoError(t, err)
		if seconds := string(results[0].Rows[0][0]); seconds != "5" {
			t.Errorf("the primary probes an idle connection after %s s, expected 5", seconds)
		}
	}
}
