package primary

import (
	"testing"

	"slipstream/internal/postgres/pgtest"
)

func TestShortestTimeoutsOfTheDatabaseEndNoConnection(t *testing.T) {
	t.Parallel()
	server := pgtest.StartPrimary(t, map[string]string{"max_wal_senders": "20"})
	admin := server.Open(t)
	const timeoutsSQL = `FROM pg_settings WHERE name ~ '^(statement|lock|transaction|idle_in_transaction_session|idle_session)_timeout$'`
	for _, name := range pgtest.QueryValue[[]string](t, admin, "SELECT array_agg(name) "+timeoutsSQL) {
		pgtest.Exec(t, admin, "ALTER DATABASE postgres RESET ALL; ALTER DATABASE postgres SET "+name+" = 1")
		// Whether a session outlasts 1 ms is a matter of chance.
		for range 5 {
			conn, err := Connect(t.Context(), server.TCPDSN())
			if err != nil {
				t.Fatalf("%s: %v", name, err)
			}
			if !pgtest.QueryValue[bool](t, conn, "SELECT bool_and(setting = '0') "+timeoutsSQL) {
				t.Errorf("%s: the session has a timeout", name)
			}
			Close(conn)
			for _, isLogical := range []bool{false, true} {
				replication, err := ConnectReplication(t.Context(), server.TCPDSN(), isLogical)
				if err == nil && isLogical {
					err = replication.Exec(t.Context(), "SELECT pg_sleep(0.005)").Close()
				}
				if err != nil {
					t.Fatalf("%s, logical %t: %v", name, isLogical, err)
				}
				Close(replication)
			}
		}
	}
}
