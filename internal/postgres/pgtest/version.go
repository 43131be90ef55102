package pgtest

import (
	"testing"

	"slipstream/internal/postgres"
)

// RequireWALDecoder skips a test of the wal source on a PostgreSQL version that this source does not support.
func RequireWALDecoder(t testing.TB) {
	t.Helper()
	if installation, err := postgres.Find(""); err == nil && installation.MajorVersion < 15 {
		t.Skipf("the WAL decoder does not support PostgreSQL %d", installation.MajorVersion)
	}
}
