package postgres_test

import (
	"testing"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

func TestTrustedDSNIgnoresAuthenticationVariables(t *testing.T) {
	server := pgtest.Start(t, nil)
	t.Setenv("PGREQUIREAUTH", "scram-sha-256")
	t.Setenv("PGCHANNELBINDING", "require")
	conn, err := server.Connect(t.Context(), pgtest.Database, map[string]string{})
	testsupport.RequireNoError(t, err)
	testsupport.RequireNoError(t, conn.Close(t.Context()))
}
