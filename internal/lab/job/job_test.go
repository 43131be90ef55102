package job

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

func TestGeneratedJobsRunOnPostgres(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t, map[string]string{"max_connections": "220"})
	conn, runner := server.Open(t), Runner{Installation: server.Installation(), DSN: server.TCPDSN()}
	var scripts string
	for seed := range uint64(100) {
		job := Generate(seed, 1000)
		if job != Generate(seed, 1000) {
			t.Fatalf("seed %d gives two different jobs", seed)
		}
		pgtest.Exec(t, conn, "DROP SCHEMA public CASCADE; CREATE SCHEMA public")
		testsupport.RequireNoError(t, runner.RunSetUp(t.Context(), job))
		if _, err := runner.RunScript(t.Context(), job); err != nil {
			t.Fatalf("%v\n%s", err, job.Script)
		}
		scripts += job.Script
	}
	for _, step := range slices.Concat(bulkSteps, smallSteps) {
		if !strings.Contains(scripts, "-- "+step.name+"\n") {
			t.Errorf("no job has the step %q", step.name)
		}
	}
}

func TestGeneratedMigrationsKeepTheirDashboardTrue(t *testing.T) {
	t.Parallel()
	conn := pgtest.Start(t, nil).Open(t)
	var descriptions string
	for seed := range uint64(40) {
		migration := GenerateMigration(seed, MigrationSize{RowCount: 100, MaxPartitionCount: 3})
		pgtest.Exec(t, conn, UndoMigrationSQL+";"+migration.SetUp)
		for _, statement := range migration.Statements {
			if pgtest.Exec(t, conn, statement.SQL); conn.PgConn().TxStatus() == 'I' && !pgtest.QueryValue[bool](t, conn, FormatDashboard(0)) {
				t.Fatalf("seed %d: the dashboard is false after %s", seed, statement.SQL)
			}
		}
		descriptions += migration.Description
	}
	for _, step := range slices.Concat(railsSteps, djangoSteps, partmanSteps) {
		if !strings.Contains(descriptions, step.name) {
			t.Errorf("no migration has the step %q", step.name)
		}
	}
	for _, sql := range []string{"ALTER TABLE app.orders ADD unexpected int", "DELETE FROM app.orders WHERE created_on = (SELECT max(created_on) FROM app.orders)"} {
		if pgtest.Exec(t, conn, "BEGIN;"+sql); pgtest.QueryValue[bool](t, conn, FormatDashboard(0)) {
			t.Errorf("the dashboard is true after %s", sql)
		}
		pgtest.Exec(t, conn, "ROLLBACK")
	}
}

func TestLoadReadsFilesAsEditorsSaveThem(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	testsupport.RequireNoError(t, Job{Name: "first", SetUp: "\uFEFFSELECT 1", Script: "\uFEFF  --probe:\tSELECT 2\r\nSELECT 3\r\n"}.Save(directory))
	testsupport.RequireNoError(t, os.WriteFile(filepath.Join(directory, "second"+ScriptSuffix), []byte("SELECT 4"), 0o600))
	jobs, err := Load(directory, "")
	if err != nil || len(jobs) != 2 || jobs[0].SetUp != "SELECT 1" || jobs[0].GetProbe() != "SELECT 2" || jobs[1] != (Job{Name: "second", Script: "SELECT 4"}) {
		t.Errorf("Load returned %+v (%v), expected both jobs and the probe", jobs, err)
	}
	if _, err := Load(directory, "missing.sql"); err == nil || !strings.Contains(err.Error(), "missing.sql") {
		t.Errorf("Load with a missing set-up returned %v, expected its name", err)
	}
	if _, err := Load(t.TempDir(), ""); err == nil || !strings.Contains(err.Error(), ScriptSuffix) {
		t.Errorf("Load of an empty directory returned %v, expected the suffix", err)
	}
}
