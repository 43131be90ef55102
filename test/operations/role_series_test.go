package operations

import (
	"errors"
	"testing"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/primary"
	"slipstream/internal/primary/setup"
	"slipstream/internal/testsupport"
)

func TestCaptureWithoutSuperuserDelaysRoleChanges(t *testing.T) {
	t.Parallel()
	server := pgtest.StartPrimary(t, nil)
	provider, dsn := server.Open(t), server.TCPDSN()+"&user=administrator"
	pgtest.Exec(t, provider, managedFixture)
	testsupport.RequireNoError(t, setup.Setup(t.Context(), dsn))
	conn, err := primary.Connect(t.Context(), dsn)
	testsupport.RequireNoError(t, err)
	defer primary.Close(conn)
	checkCaptureLocks := func() error {
		pgtest.Exec(t, conn, "BEGIN; SELECT slipstream.capture_commits_with_locks('access', '{2}')")
		defer pgtest.Exec(t, conn, "COMMIT")
		if !pgtest.QueryValue[bool](t, conn, "SELECT EXISTS (SELECT FROM pg_locks WHERE relation = 'pg_authid'::regclass AND mode = 'ShareLock')") {
			return errors.New("the capture has not locked pg_authid")
		}
		return nil
	}
	testsupport.ExpectKnownIssue(t, "Uninterrupted role changes make replicas stale without a superuser", "has not locked", checkCaptureLocks())
	if pgtest.QueryValue[bool](t, provider, "SELECT to_regrole('pg_maintain') IS NOT NULL") {
		pgtest.Exec(t, provider, "GRANT pg_maintain TO administrator")
		pgtest.WaitUntil(t, "a capture locks pg_authid", func() bool { return checkCaptureLocks() == nil })
	}
}
