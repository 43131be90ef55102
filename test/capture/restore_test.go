package capture

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

// slowTableFixture makes a restore of schema slow last longer than a relay waits before a repair.
const slowTableFixture = `; CREATE SCHEMA slow;
	CREATE TABLE slow.t (id int PRIMARY KEY CHECK (pg_sleep(current_setting('test.delay', true)::float)::text IS DISTINCT FROM 'x'));
	INSERT INTO slow.t VALUES (1)`

func TestRestoresSucceedAndReachReplicas(t *testing.T) {
	t.Parallel()
	clustertest.ForEachSource(t, func(t *testing.T, source string) {
		c := clustertest.Start(t, clustertest.Options{Source: source, Fixture: ledgerFixture + slowTableFixture + `; CREATE TABLE "a ""b"";" (id int PRIMARY KEY);
			CREATE TABLE log (id int, doubled int GENERATED ALWAYS AS (id * 2) STORED); INSERT INTO log VALUES (1)`})
		delay := "0"
		runTool := func(name string, arguments ...string) {
			t.Helper()
			command := exec.CommandContext(t.Context(), c.Installation.GetProgramPath(name), arguments...)
			command.Env = append(command.Environ(), "PGOPTIONS=-c test.delay="+delay)
			testsupport.RunProgram(t, command)
		}
		archive, script := filepath.Join(t.TempDir(), "archive"), filepath.Join(t.TempDir(), "script")
		c.ExecPrimary(t, transferSQL)
		runTool("pg_dump", "--format=custom", "--file="+archive, c.PrimaryDSN)
		runTool("pg_dump", "--clean", "--file="+script, c.PrimaryDSN)

		seedCount := 1
		for _, restore := range []struct {
			preparation, command string
			needsSeed, isSlow    bool
		}{
			{command: "pg_restore --clean --single-transaction --schema=public"},
			{command: "pg_restore --clean --jobs=2 --schema=public"},
			{preparation: "TRUNCATE entry", command: "pg_restore --data-only --table=entry"},
			{preparation: "TRUNCATE total, entry, log, slow.t", command: "pg_restore --data-only --disable-triggers"},
			{command: "pg_restore --clean --jobs=2", needsSeed: true, isSlow: source == "wal"},
			{command: "pg_restore --clean --single-transaction", needsSeed: true},
			{preparation: `DROP TABLE total, entry, log, "a ""b"";"; DROP SCHEMA slow CASCADE`, command: "pg_restore", needsSeed: true},
			{command: "psql --no-psqlrc --set=ON_ERROR_STOP=1 --file", needsSeed: true, isSlow: source != "wal"},
		} {
			c.ExecPrimary(t, transferSQL+restore.preparation)
			words, input := strings.Fields(restore.command), archive
			if words[0] == "psql" {
				input = script
			}
			if delay = "0"; restore.isSlow {
				delay = "3"
			}
			runTool(words[0], append(words[1:], input, "--dbname="+c.PrimaryDSN)...)
			c.ExecPrimary(t, "INSERT INTO entry VALUES (-1, 0); UPDATE log SET id = id + 1")
			checkRecovery(t, c, restore.command, nil)
			if restore.needsSeed {
				seedCount++
			}
			checkSeeds(t, c, restore.command, seedCount, "")
		}

		c.ExecPrimary(t, `DROP TABLE total, entry, log, "a ""b"";"; DROP SCHEMA slow CASCADE`)
		runTool("pg_restore", "--section=pre-data", "--section=data", archive, "--dbname="+c.PrimaryDSN)
		pgtest.WaitUntil(t, "the relay has completed the restored objects", func() bool {
			_, err := queryReplica(t, c, "0", "SELECT 1 FROM total")
			return err == nil && int(c.GetReplicaStatus(t, 0).SeedCount) > seedCount // The table has no key yet.
		})
		runTool("pg_restore", "--section=post-data", archive, "--dbname="+c.PrimaryDSN)
		checkRecovery(t, c, "a restore in sections", nil)
		seedCount = int(c.GetReplicaStatus(t, 0).SeedCount)

		c.ExecPrimary(t, "CREATE DATABASE other")
		otherDSN := c.PrimaryDSN + "&dbname=other"
		runTool("pg_restore", "--dbname="+otherDSN, archive)
		runTool("pg_restore", "--clean", "--schema=public", "--dbname="+otherDSN, archive)
		pgtest.Exec(t, clustertest.Connect(t, otherDSN), "ALTER TABLE total DROP CONSTRAINT total_pkey;"+transferSQL)
		c.CompareTables(t)
		checkSeeds(t, c, "a restore into another database", seedCount, "")
	})
}
