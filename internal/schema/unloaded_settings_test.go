package schema

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/schema/capture"
	"slipstream/internal/testsupport"
)

func TestSetupReadsOverriddenSettingFromEditedFile(t *testing.T) {
	t.Parallel()
	server := pgtest.StartPrimary(t, map[string]string{"shared_buffers": "16MB", "datestyle": "ISO, MDY"})
	pgtest.Exec(t, server.Open(t), "ALTER ROLE CURRENT_USER SET datestyle = 'ISO, DMY'")
	conn := server.Open(t)
	// pg_stat_file truncates the modification time to seconds.
	pgtest.WaitUntil(t, "pg_conf_load_time is over a second old", func() bool {
		return pgtest.QueryValue[bool](t, conn, "SELECT clock_timestamp() > pg_conf_load_time() + interval '1s'")
	})
	testsupport.RequireNoError(t, os.Chtimes(filepath.Join(server.DataDirectory(), "postgresql.conf"), time.Time{}, time.Now()))
	pgtest.Exec(t, conn, capture.InstallSQL())
	var checkErr error
	if pgtest.QueryValue[bool](t, conn, "SELECT settings -> 'datestyle' = 'null' FROM slipstream.server_configuration") {
		checkErr = errors.New("the captured datestyle is null, for which replicas refuse logins")
	}
	testsupport.ExpectKnownIssue(t, "An unloaded edit of postgresql.conf can refuse logins", "datestyle is null", checkErr)
}
