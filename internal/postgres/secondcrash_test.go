package postgres_test

import (
	"os"
	"path/filepath"
	"testing"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

func TestSecondCrashWithoutPageImagesRecovers(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t, map[string]string{"hot_standby": "off", "full_page_writes": "off", "checkpoint_timeout": "1d"})
	for _, sql := range []string{
		"CREATE TABLE item AS SELECT generate_series(1, 100000) AS id; CREATE TABLE other AS TABLE item; COMMIT; CHECKPOINT; DELETE FROM item; DELETE FROM other",
		"DROP TABLE item",
	} {
		pgtest.Exec(t, server.Open(t), sql)
		server.Kill()
		testsupport.RequireNoError(t, server.Start(t.Context()))
	}
	if !pgtest.QueryValue[bool](t, server.Open(t), "SELECT to_regclass('item') IS NULL AND NOT EXISTS (TABLE other)") {
		t.Error("the recovery has lost a commit")
	}
}

func TestCrashDuringPromotionWithoutPageImagesRecovers(t *testing.T) {
	t.Parallel()
	// The last call of restore_command precedes the record that ends the recovery.
	server := pgtest.Start(t, map[string]string{"hot_standby": "off", "full_page_writes": "off", "wal_keep_size": "1GB",
		"restore_command": "cp global/pg_control saved_control; exit 1"})
	pgtest.Exec(t, server.Open(t), "CREATE TABLE item (id int); COMMIT; CHECKPOINT; INSERT INTO item VALUES (0)")
	server.Kill()
	testsupport.RequireNoError(t, server.Start(t.Context()))
	server.Kill()
	testsupport.RequireNoError(t, os.Rename(filepath.Join(server.DataDirectory(), "saved_control"), filepath.Join(server.DataDirectory(), "global/pg_control")))
	for expected := 1; expected <= 2; expected++ {
		testsupport.RequireNoError(t, server.Start(t.Context()))
		if rowCount := pgtest.QueryValue[int](t, server.Open(t), "SELECT count(*) FROM item"); rowCount != expected {
			t.Fatalf("item has %d rows, expected %d", rowCount, expected)
		}
		pgtest.Exec(t, server.Open(t), "INSERT INTO item VALUES (0)")
		server.Kill()
	}
}
