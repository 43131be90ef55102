package schema

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/schema/capture"
	"slipstream/internal/testsupport"
)

func TestSetupIgnoresUnloadedHostRules(t *testing.T) {
	t.Parallel()
	server := pgtest.StartPrimary(t, map[string]string{"shared_buffers": "16MB"})
	conn := server.Open(t)
	testsupport.RequireNoError(t, os.WriteFile(filepath.Join(server.DataDirectory(), "pg_hba.conf"), []byte("host all unloaded all md5\n"), 0o600))
	pgtest.Exec(t, conn, capture.InstallSQL())
	var checkErr error
	if pgtest.QueryValue[bool](t, conn, "SELECT slipstream.load_host_rules(host_rules)::text ~ 'unloaded' FROM slipstream.server_configuration") {
		checkErr = errors.New("the captured rules have a line that the primary has not loaded")
	}
	testsupport.ExpectKnownIssue(t, "Unloaded edits of the primary's configuration files", "has not loaded", checkErr)
}
