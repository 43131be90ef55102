package store

import (
	"testing"

	"slipstream/internal/postgres/pgtest"
)

func TestSessionTimeoutIsNotPermanent(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t, nil)
	admin := server.Open(t)
	names := pgtest.QueryValue[[]string](t, admin, "SELECT array_agg(name) FROM pg_settings WHERE name IN ('idle_in_transaction_session_timeout', 'transaction_timeout')")
	for _, name := range names {
		conn := server.Open(t)
		_, err := conn.Exec(t.Context(), "SET "+name+" = 1; BEGIN")
		if err == nil {
			_, err = conn.WaitForNotification(t.Context())
		}
		if state := pgtest.GetSQLState(err); state != "25P03" && state != "25P04" || IsPermanent(err) {
			t.Errorf("%s gave %v, which is permanent: %t; expected a transient timeout", name, err, IsPermanent(err))
		}
	}
}
