package integrity

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"slipstream/internal/postgres"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/store"
)

// consumeXIDsSQL fills two pages of pg_xact with subtransactions, whose statuses are zero until their parent ends.
const consumeXIDsSQL = `DO $$ BEGIN FOR index IN 1..66000 LOOP
	BEGIN PERFORM pg_logical_emit_message(true, '', ''::text); EXCEPTION WHEN division_by_zero THEN END; END LOOP; END $$`

func TestFileGuardChecksTheCommitLog(t *testing.T) {
	t.Parallel()
	f := newGuardFixture(t, startGuardedServer(t))
	writer := f.server.Open(t)
	pgtest.Exec(t, writer, "BEGIN; "+consumeXIDsSQL)
	f.exec("CHECKPOINT")
	f.recordSizes()
	pgtest.Exec(t, writer, "COMMIT")
	f.exec("CHECKPOINT")
	f.recordSizes()

	path := filepath.Join(f.server.DataDirectory(), "pg_xact/0000")
	for name, damage := range map[string]func() error{
		"removal":     func() error { return os.Rename(path, path+".saved") },
		"truncation":  func() error { return os.Truncate(path, pageBytes) },
		"zeroed page": func() error { return zeroPage(path, 1) },
	} {
		content, err := os.ReadFile(path)
		f.require(errors.Join(err, damage()))
		if err := f.guard.RecordSizes(t.Context(), f.conn); !errors.Is(err, store.ErrDamaged) || !strings.Contains(err.Error(), "pg_xact/0000") {
			t.Errorf("%s: got %v, expected store.ErrDamaged for pg_xact/0000", name, err)
		}
		_ = os.Rename(path+".saved", path)
		f.require(os.WriteFile(path, content, 0o600))
		f.recordSizes()
	}

	f.server.Kill()
	f.require(zeroPage(path, 1))
	f.startServer()
	if err := f.guard.CheckRelations(t.Context(), f.conn); !errors.Is(err, store.ErrDamaged) {
		t.Errorf("got %v after a restart, expected store.ErrDamaged", err)
	}
}

func TestFileGuardAcceptsTruncationOfTheCommitLogByVacuum(t *testing.T) {
	t.Parallel()
	server := startGuardedServer(t)
	server.Stop()
	// The server resumes in epoch 1, 256 transactions before the end of its first segment.
	path := filepath.Join(server.DataDirectory(), "pg_xact/0000")
	output, err := server.RunProgram(t.Context(), "pg_resetwal", "--epoch=1", "--next-transaction-id=1048320", postgres.ChildDirectory+"/data")
	if err := errors.Join(err, os.Truncate(path, 32*pageBytes), server.Start(t.Context())); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	f := newGuardFixture(t, server)
	f.exec(consumeXIDsSQL, "ALTER DATABASE template0 ALLOW_CONNECTIONS true")
	f.recordSizes()
	for _, database := range pgtest.QueryValue[[]string](t, f.conn, "SELECT array_agg(datname::text) FROM pg_database") {
		conn, err := server.Connect(t.Context(), database, nil)
		f.require(err)
		pgtest.Exec(t, conn, "VACUUM FREEZE")
		f.require(conn.Close(t.Context()))
	}
	if _, err := os.Stat(path); err == nil {
		t.Fatalf("VACUUM has not removed %s", path)
	}
	server.Kill()
	f.startServer()
	f.require(f.guard.CheckRelations(t.Context(), f.conn))
	f.exec("CHECKPOINT")
	f.recordSizes()
}

func TestFileGuardChecksTheStatusesOfAShutdownCheckpoint(t *testing.T) {
	t.Parallel()
	f := newGuardFixture(t, startGuardedServer(t))
	f.exec(consumeXIDsSQL)
	f.server.Stop()
	f.startServer()
	f.require(f.guard.CheckRelations(t.Context(), f.conn))
	f.server.Kill()
	f.require(zeroPage(filepath.Join(f.server.DataDirectory(), "pg_xact/0000"), 1))
	f.startServer()
	if err := f.guard.CheckRelations(t.Context(), f.conn); !errors.Is(err, store.ErrDamaged) {
		t.Errorf("got %v, expected store.ErrDamaged", err)
	}
}
