package setup_test

import (
	"strings"
	"testing"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/primary/setup"
	"slipstream/internal/testsupport"
)

func TestRepeatedSetupRollsBackDuringARestore(t *testing.T) {
	t.Parallel()
	server := pgtest.StartPrimary(t, nil)
	testsupport.RequireNoError(t, setup.Setup(t.Context(), server.TCPDSN()))
	restore := server.Open(t)
	pgtest.Exec(t, restore, `SET application_name = pg_restore; DROP EVENT TRIGGER "0_slipstream_sql_drop"`)
	const countSQL = "SELECT count(*) FROM pg_event_trigger"
	err := setup.RepeatSetup(t.Context(), server.TCPDSN())
	if count := pgtest.QueryValue[int](t, restore, countSQL); err == nil || !strings.Contains(err.Error(), "a restore has begun") || count != 3 {
		t.Errorf("during a restore RepeatSetup returned %v and left %d event triggers, expected its rollback and 3", err, count)
	}
	pgtest.Exec(t, restore, "RESET application_name")
	err = setup.RepeatSetup(t.Context(), server.TCPDSN())
	if count := pgtest.QueryValue[int](t, restore, countSQL); err != nil || count != 4 {
		t.Errorf("after the restore RepeatSetup returned %v and left %d event triggers, expected 4", err, count)
	}
}
