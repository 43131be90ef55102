package postgres_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

// Each case leaves the files of a checkpoint that follows the one at which recovery starts.
func TestRecoveryKeepsTransactionsPreparedAfterItsCheckpoint(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t, map[string]string{"hot_standby": "off", "wal_keep_size": "1GB"})
	controlPath := filepath.Join(server.DataDirectory(), "global/pg_control")
	startBackupSQL, stopBackupSQL := "SELECT pg_backup_start('test', true)", "SELECT labelfile FROM pg_backup_stop(false)"
	if server.Installation().MajorVersion < 15 {
		startBackupSQL, stopBackupSQL = "SELECT pg_start_backup('test', true, false)", "SELECT labelfile FROM pg_stop_backup(false, false)"
	}
	for _, name := range []string{"interrupted checkpoint", "backup"} {
		conn := server.Open(t)
		pgtest.Exec(t, conn, "BEGIN; PREPARE TRANSACTION 'earlier'")
		writer := server.Open(t)
		pgtest.Exec(t, writer, "BEGIN")
		spanningXID := pgtest.QueryValue[int64](t, writer, "SELECT txid_current()")
		pgtest.Exec(t, conn, startBackupSQL)
		control, err := os.ReadFile(controlPath)
		testsupport.RequireNoError(t, err)
		pgtest.Exec(t, writer, "PREPARE TRANSACTION 'spanning'")
		for _, sql := range []string{"BEGIN; PREPARE TRANSACTION 'later 1'", "BEGIN; PREPARE TRANSACTION 'later 2'", "CHECKPOINT"} {
			pgtest.Exec(t, conn, sql)
		}
		label := pgtest.QueryValue[string](t, conn, stopBackupSQL)
		server.Kill()
		if name == "backup" {
			labelPath := filepath.Join(server.DataDirectory(), "backup_label")
			err = errors.Join(os.WriteFile(labelPath, []byte(label), 0o600), os.Chmod(labelPath, 0o666)) // The server can have another account.
		} else {
			paths, _ := filepath.Glob(fmt.Sprintf("%s/pg_twophase/*%08X", server.DataDirectory(), spanningXID))
			if len(paths) != 1 {
				t.Fatalf("transaction %d has the files %q, expected one", spanningXID, paths)
			}
			err = errors.Join(os.WriteFile(controlPath, control, 0o600), os.Truncate(paths[0], 0))
		}
		testsupport.RequireNoError(t, errors.Join(err, server.Start(t.Context())))

		conn = server.Open(t)
		expected := []string{"earlier", "later 1", "later 2", "spanning"}
		if actual := pgtest.QueryValue[[]string](t, conn, "SELECT array_agg(gid ORDER BY gid) FROM pg_prepared_xacts"); !slices.Equal(actual, expected) {
			t.Fatalf("%s: the prepared transactions are %q, expected %q", name, actual, expected)
		}
		for _, id := range expected {
			pgtest.Exec(t, conn, "COMMIT PREPARED '"+id+"'")
		}
	}
}
