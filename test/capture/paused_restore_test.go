package capture

import (
	"bytes"
	"io"
	"os/exec"
	"strings"
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

func TestRelayWaitsForARestoreWhoseInputPauses(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Fixture: ledgerFixture})
	dump, err := exec.CommandContext(t.Context(), c.Installation.GetProgramPath("pg_dump"), "--clean", "--if-exists", c.PrimaryDSN).Output()
	testsupport.RequireNoError(t, err)
	observer := c.ConnectPrimary(t)
	for _, applicationName := range []string{"psql", "deployment"} {
		var output bytes.Buffer
		restore := exec.CommandContext(t.Context(), c.Installation.GetProgramPath("psql"), "-Xq", "--set=ON_ERROR_STOP=1", c.PrimaryDSN)
		restore.Env, restore.Stderr = append(restore.Environ(), "PGAPPNAME="+applicationName), &output
		input, err := restore.StdinPipe()
		testsupport.RequireNoError(t, err)
		testsupport.RequireNoError(t, restore.Start())
		remaining := string(dump)
		for _, lastStatement := range []string{`DROP EVENT TRIGGER IF EXISTS "0_slipstream_sql_drop";`, "ALTER TABLE public.entry OWNER TO postgres;"} {
			before, after, isFound := strings.Cut(remaining, lastStatement)
			if !isFound {
				t.Fatalf("the dump lacks %s", lastStatement)
			}
			_, _ = io.WriteString(input, before+lastStatement+"\n") // Wait reports a failure.
			remaining = after
			pgtest.WaitUntil(t, "the restore has paused for longer than a repair takes", func() bool {
				return pgtest.QueryValue[bool](t, observer,
					"SELECT coalesce(bool_and(query = $2 AND state_change < now() - interval '4 s'), false) FROM pg_stat_activity WHERE application_name = $1", applicationName, lastStatement)
			})
			waitForRelayReason(t, c, "when "+applicationName+" (process")
		}
		_, _ = io.WriteString(input, remaining)
		testsupport.RequireNoError(t, input.Close())
		if err := restore.Wait(); err != nil {
			t.Fatalf("the restore as %s failed with %v: %s", applicationName, err, &output)
		}
		c.ExecPrimary(t, transferSQL)
		checkRecovery(t, c, "a paused restore", nil)
	}
}
