package bench

import (
	"strings"
	"testing"

	"slipstream/internal/lab/job"
)

func TestJobIsMeasuredAndVerified(t *testing.T) {
	t.Parallel()
	options := newSmallOptions(t, JobScenario)
	options.Job = &job.Job{
		Name:  "locking",
		SetUp: "CREATE TABLE item (id int PRIMARY KEY); CREATE TABLE keyless (id int); ALTER TABLE keyless REPLICA IDENTITY NOTHING;",
		Script: `-- probe: SELECT count(*) FROM item
			BEGIN; LOCK item; INSERT INTO item SELECT generate_series(1, 1000); SELECT pg_sleep(2); COMMIT;`,
	}
	result := runScenario(t, options, Observer{})
	requireVerified(t, result, 2)
	if result.VerifiedTableCount != 8 || len(result.UnreplicatedTables) != 1 || result.UnreplicatedTables["public.keyless"] == "" {
		t.Errorf("%d tables were verified and %v left out, expected 8 and public.keyless", result.VerifiedTableCount, result.UnreplicatedTables)
	}
	// A standby replays the job's lock.
	if standby := result.Load.Systems[1]; standby.UnavailableSeconds == 0 {
		t.Errorf("the probe never waited on %s", standby.Name)
	}
	var table strings.Builder
	if WriteJobTable(&table, []*Result{result}); !strings.Contains(table.String(), "locking  ok") {
		t.Errorf("the table lacks the job:\n%s", &table)
	}
}

func TestErrorInSetUpIsReported(t *testing.T) {
	t.Parallel()
	options := newSmallOptions(t, JobScenario)
	options.Job = &job.Job{Name: "invalid", SetUp: "SELECT 1;\nDROP TABLE missing;", Script: "SELECT 1"}
	if _, err := Run(t.Context(), options, Observer{}); err == nil || !strings.Contains(err.Error(), "invalid.setup.sql") || !strings.Contains(err.Error(), `"missing"`) {
		t.Errorf("Run returned %v, expected the file and the server's error", err)
	}
}
