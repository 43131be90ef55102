package capture

import (
	"io"
	"net/http"
	"os"
	"strings"
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/primary/setup"
	"slipstream/internal/schema/capture"
	"slipstream/internal/testsupport"
)

func TestSetupIsRepeatedAfterALockConflict(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Fixture: ledgerFixture})
	blocker := c.ConnectPrimary(t)
	const writerSQL = "SELECT xmin::text FROM slipstream.installation"
	pgtest.Exec(t, blocker, "BEGIN; LOCK slipstream.installation IN SHARE MODE")
	initialWriter := pgtest.QueryValue[string](t, blocker, writerSQL)
	testsupport.RequireNoError(t, c.Relays[0].Restart())
	pgtest.WaitUntil(t, "the set-up has failed", func() bool {
		log, _ := os.ReadFile(c.Relays[0].LogPath())
		return strings.Contains(string(log), "cannot check or set up")
	})
	pgtest.Exec(t, blocker, "ROLLBACK")
	pgtest.WaitUntil(t, "the relay has repeated the set-up", func() bool { return pgtest.QueryValue[string](t, blocker, writerSQL) != initialWriter })
	c.CompareTables(t)
}

func TestRelayIsNotReadyWithoutSetupOrHeartbeat(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{ReplicaCount: -1})
	testsupport.RequireNoError(t, c.Relays[0].Stop())
	blocker := c.ConnectPrimary(t)
	pgtest.Exec(t, blocker, "BEGIN; LOCK slipstream.installation, slipstream.heartbeat IN SHARE MODE")
	testsupport.RequireNoError(t, c.Relays[0].Start())
	pgtest.WaitUntil(t, "/readyz names the set-up", func() bool {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, c.Relays[0].AdminURL()+"/readyz", nil)
		testsupport.RequireNoError(t, err)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return false
		}
		defer response.Body.Close()
		if response.StatusCode == http.StatusOK {
			t.Fatal("/readyz has succeeded before the set-up and the first heartbeat")
		}
		body, _ := io.ReadAll(response.Body)
		return strings.Contains(string(body), "pg_dump")
	})
	pgtest.Exec(t, blocker, "ROLLBACK")
	c.AwaitReady(t)
}

func TestSetupIsRepeatedAfterAnyError(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{ReplicaCount: -1})
	conn := c.ConnectPrimary(t)
	testsupport.RequireNoError(t, c.Relays[0].Stop())
	const writerSQL = "SELECT xmin::text FROM slipstream.installation"
	initialWriter := pgtest.QueryValue[string](t, conn, writerSQL)
	pgtest.Exec(t, conn, "CREATE VIEW information_schema.slipstream_host_rules AS SELECT") // Set-up drops a table with this name.
	testsupport.RequireNoError(t, c.Relays[0].Start())
	pgtest.WaitUntil(t, "the set-up has failed", func() bool {
		log, _ := os.ReadFile(c.Relays[0].LogPath())
		return strings.Contains(string(log), "cannot check or set up")
	})
	pgtest.Exec(t, conn, "DROP VIEW information_schema.slipstream_host_rules")
	pgtest.WaitUntil(t, "the relay has repeated the set-up", func() bool { return pgtest.QueryValue[string](t, conn, writerSQL) != initialWriter })
	c.AwaitReady(t)
}

func TestRelayIsUpgradedDuringADump(t *testing.T) {
	t.Parallel()
	clustertest.ForEachSource(t, func(t *testing.T, source string) {
		c := clustertest.Start(t, clustertest.Options{Fixture: ledgerFixture, Source: source})
		testsupport.RequireNoError(t, c.Relays[0].Stop())
		// Release 76adb19 lacks these objects.
		const recordSQL = "DELETE FROM slipstream.installation RETURNING"
		c.ExecPrimary(t, strings.Replace(setup.SetupSQL(), recordSQL, `DROP FUNCTION slipstream.probe_catalogs();
			ALTER TABLE slipstream.capture_state DROP staging_xid, DROP staging_versions, DROP older_slots;
			DROP PUBLICATION `+strings.Join(capture.PublicationNames[1:], ", ")+";"+recordSQL, 1))
		dump := c.ConnectPrimary(t)
		pgtest.Exec(t, dump, pgtest.QueryValue[string](t, dump, `SELECT format('BEGIN; LOCK %s IN ACCESS SHARE MODE', string_agg(oid::regclass::text, ', '))
			FROM pg_class WHERE oid >= 16384 AND relkind = 'r'`))

		testsupport.RequireNoError(t, c.Relays[0].Start())
		c.AwaitReady(t)
		c.ExecPrimary(t, "CREATE TABLE during_dump (id int PRIMARY KEY); INSERT INTO during_dump VALUES (1)")
		c.CompareTables(t)

		pgtest.Exec(t, dump, "COMMIT")
		pgtest.WaitUntil(t, "the relay has created the staging publications", func() bool {
			return pgtest.QueryValue[int](t, dump, "SELECT count(*) FROM pg_publication") == len(capture.OwnPublicationNames)
		})
		c.ExecPrimary(t, "CREATE TABLE after_dump (id int PRIMARY KEY); INSERT INTO after_dump VALUES (1)")
		c.CompareTables(t)
		if gapCount := pgtest.QueryValue[int](t, dump, "SELECT count(*) FROM slipstream.capture_gap"); gapCount != 0 {
			t.Errorf("slipstream.capture_gap has %d rows, expected no interruption of capture", gapCount)
		}
	})
}

func TestSetupIsRepeatedAfterThatOfThePreviousRelease(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Fixture: ledgerFixture})
	conn := c.ConnectPrimary(t)
	// Release bbbd2b3 reads pg_hba.conf only if these keys exist. It takes another value for a file without rules, which rejects every login.
	const lacksRulesSQL = "SELECT host_rules ?& '{failure,isLost}' FROM slipstream.server_configuration"
	if !pgtest.QueryValue[bool](t, conn, lacksRulesSQL) {
		t.Error("the first set-up has not marked the host rules as lost")
	}

	const recordSQL = "DELETE FROM slipstream.installation RETURNING"
	c.ExecPrimary(t, strings.Replace(setup.SetupSQL(), recordSQL, `UPDATE slipstream.server_configuration SET host_rules = '{"hash": ""}';
		CREATE FUNCTION slipstream.store_host_rules(rules jsonb) RETURNS jsonb RETURN rules;`+recordSQL, 1))
	pgtest.WaitUntil(t, "the relay has repeated the set-up", func() bool {
		return pgtest.QueryValue[bool](t, conn, "SELECT to_regproc('slipstream.store_host_rules') IS NULL")
	})
	if !pgtest.QueryValue[bool](t, conn, lacksRulesSQL) {
		t.Error("the upgrade has not marked the host rules as lost")
	}
	c.CompareTables(t)
	if seedCount := c.GetReplicaStatus(t, 0).SeedCount; seedCount != 1 {
		t.Errorf("the replica has seeded %d times, expected 1", seedCount)
	}
}
