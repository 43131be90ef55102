package primary

import (
	"testing"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

// With JIT, the queries of preflight took 13 s for 40 tables, and a relay's start waited for them.
func TestConnectDisablesJIT(t *testing.T) {
	t.Parallel()
	conn, err := Connect(t.Context(), pgtest.StartPrimary(t, map[string]string{"jit": "on"}).TCPDSN())
	testsupport.RequireNoError(t, err)
	defer Close(conn)
	// Replicas take the server's value from reset_val.
	if actual := pgtest.QueryValue[string](t, conn, "SELECT setting || ' ' || reset_val FROM pg_settings WHERE name = 'jit'"); actual != "off on" {
		t.Errorf("the setting and the reset value of jit are %q, expected %q", actual, "off on")
	}
}
