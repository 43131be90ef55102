package schema

import (
	"bytes"
	"compress/gzip"
	"io"
	"os"
	"testing"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/schema/capture"
	"slipstream/internal/testsupport"
)

// readReleasedSQL returns the capture.InstallSQL of release d656498.
func readReleasedSQL(t *testing.T) string {
	t.Helper()
	compressed, err := os.ReadFile("testdata/install_d656498.sql.gz")
	testsupport.RequireNoError(t, err)
	reader, err := gzip.NewReader(bytes.NewReader(compressed))
	testsupport.RequireNoError(t, err)
	script, err := io.ReadAll(reader)
	testsupport.RequireNoError(t, err)
	return string(script)
}

func TestReleasedCaptureIsUpgraded(t *testing.T) {
	t.Parallel()
	releasedSQL := readReleasedSQL(t)
	p := startPrimary(t, "")
	p.exec(capture.UninstallSQL() + `CREATE TABLE slipstream.heartbeat (relay text PRIMARY KEY, nonce uuid NOT NULL);
		CREATE TABLE slipstream.watermark (relay text PRIMARY KEY, id uuid NOT NULL DEFAULT gen_random_uuid(), counter bigint NOT NULL DEFAULT 0);` + releasedSQL)
	p.exec("SELECT pg_drop_replication_slot('test')")
	p.exec("SELECT pg_create_logical_replication_slot('test', 'pgoutput')")
	p.exec("SELECT pg_create_logical_replication_slot('slipstream_older', 'pgoutput')")
	p.hasOlderSlot, p.options.TypeOIDReader = true, newTestTypeOIDReader(p.primaryServer.DSN(pgtest.Database))
	p.seed(p.primary)
	p.pollSQL = "SELECT slipstream.capture_untriggered(); SELECT slipstream.audit_catalogs()"

	const create, rename = "CREATE TABLE u (id int PRIMARY KEY, a int)", "ALTER TABLE u RENAME a TO b; INSERT INTO u VALUES (1, 1)"
	p.checkInterleaving("before_upgrade", interleaving{"BEGIN", create + "; REINDEX TABLE u", rename + "; ALTER INDEX by_a RENAME TO renamed"})
	// The user's session has run the released functions, and its snapshot precedes the upgrade.
	user := p.primaryServer.Open(t)
	pgtest.Exec(t, user, "CREATE TABLE earlier (id int PRIMARY KEY)")
	pgtest.Exec(t, user, beginOldSnapshot)
	// This transaction has an event of the released deferred trigger.
	renamer := p.primaryServer.Open(t)
	pgtest.Exec(t, renamer, "CREATE TYPE e AS ENUM ('a'); CREATE TABLE labeled (v e PRIMARY KEY); INSERT INTO labeled VALUES ('a')")
	pgtest.Exec(t, renamer, "BEGIN; ALTER TYPE e RENAME VALUE 'a' TO 'b'")
	p.exec(create + ";" + capture.InstallSQL())
	p.pollSQL = ""
	pgtest.Exec(t, renamer, "COMMIT")
	if reason := pgtest.QueryValue[*string](t, p.primary, "SELECT interruption FROM ("+capture.StateSQL()+") state"); reason != nil {
		t.Errorf("the upgrade has interrupted capture: %s", *reason)
	}
	pgtest.Exec(t, user, rename+"; ALTER TYPE e RENAME VALUE 'b' TO 'c'; COMMIT")
	p.checkInterleaving("after_upgrade", interleaving{beginOldSnapshot, create, rename})

	p.exec(capture.UninstallSQL())
	p.exec("DROP SCHEMA slipstream RESTRICT")
}
