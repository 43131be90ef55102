package capture

import (
	"bytes"
	"os/exec"
	"path/filepath"
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/testsupport"
)

func TestReplicasRecoverFromRestoreAsOrdinaryRole(t *testing.T) {
	t.Parallel()
	clustertest.ForEachSource(t, func(t *testing.T, source string) {
		c := clustertest.Start(t, clustertest.Options{Source: source, Fixture: ledgerFixture + `; CREATE ROLE shop;
			ALTER TABLE total OWNER TO shop; ALTER TABLE entry OWNER TO shop;
			DO $$ BEGIN EXECUTE format('ALTER DATABASE %I OWNER TO shop', current_database()); END $$`})
		archive := filepath.Join(t.TempDir(), "archive")
		testsupport.RunProgram(t, exec.CommandContext(t.Context(), c.Installation.GetProgramPath("pg_dump"), "--format=custom", "--file="+archive, c.PrimaryDSN))
		for index, preparation := range []string{"SELECT", "DROP SCHEMA slipstream CASCADE; CREATE SCHEMA slipstream AUTHORIZATION shop"} {
			c.ExecPrimary(t, preparation)
			// The role cannot create the event triggers, so the exit status is 1.
			output, _ := exec.CommandContext(t.Context(), c.Installation.GetProgramPath("pg_restore"),
				"--clean", "--if-exists", "--no-owner", "--role=shop", "--dbname="+c.PrimaryDSN, archive).CombinedOutput()
			if !bytes.Contains(output, []byte("errors ignored on restore")) {
				t.Fatalf("pg_restore did not complete: %s", output)
			}
			c.ExecPrimary(t, "INSERT INTO entry VALUES (-1, 0)")
			checkRecovery(t, c, preparation, nil)
			checkSeeds(t, c, preparation, index+1, "")
		}
	})
}
