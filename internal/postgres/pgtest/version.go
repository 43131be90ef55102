package pgtest

import (
	"testing"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/postgres"
)

// RequireWALDecoder skips a test of the wal source on a PostgreSQL version that this source does not support.
func RequireWALDecoder(t testing.TB) {
	t.Helper()
	if installation, err := postgres.Find(""); err == nil && installation.MajorVersion < 15 {
		t.Skipf("the WAL decoder does not support PostgreSQL %d", installation.MajorVersion)
	}
}

// ProtectsUsedRowTypes reports whether the server locks a row type for a transaction that begins to use it, and refuses to alter one of
// which a view has a constant. Minor versions such as 15.20 do. conn is outside a transaction.
func ProtectsUsedRowTypes(t testing.TB, conn *pgx.Conn) bool {
	t.Helper()
	const rowType = "information_schema.sql_parts"
	Exec(t, conn, "BEGIN; SET LOCAL slipstream.is_scan = on; CREATE TEMPORARY TABLE lock_probe (value "+rowType+")")
	defer Exec(t, conn, "ROLLBACK")
	return QueryValue[bool](t, conn, "SELECT EXISTS (SELECT FROM pg_locks WHERE pid = pg_backend_pid() AND relation = '"+rowType+"'::regclass)")
}
