package gateway

import (
	"strings"
	"testing"

	"slipstream/internal/snapshot"
)

func TestDefaultStalenessIsEnforcedAsReported(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	r.define(`CREATE FUNCTION read_under_default(OUT result int) LANGUAGE plpgsql AS $$ BEGIN
			PERFORM set_config('slipstream.max_staleness', NULL, true);
			SELECT value INTO result FROM counter;
			PERFORM set_config('slipstream.max_staleness', 'off', true);
		END $$;
		CREATE VIEW staleness AS SELECT current_setting('slipstream.max_' || 'staleness')`)
	const (
		beginStale = "BEGIN; SET LOCAL slipstream.max_staleness = off; " + readCounter + "; "
		report     = "SHOW slipstream.max_staleness; TABLE staleness"
	)
	longReader, exporter, client := r.connect("slipstream.wait_timeout=1min"), r.connect(), r.connect("slipstream.wait_timeout=0")
	longReader.expect("BEGIN; "+readCounter, "1 T")
	r.becomeStale()

	longReader.expect("SET LOCAL slipstream.max_staleness = off; RESET slipstream.max_staleness; "+readCounter, "1 T")
	for _, reset := range []string{"RESET slipstream.max_staleness", "SET LOCAL slipstream.max_staleness TO DEFAULT", "RESET ALL"} {
		client.expect(beginStale+reset+"; SHOW slipstream.max_staleness; "+readCounter, "1 2s !72000 E")
		client.expect("ROLLBACK", "I")
	}
	client.expect(beginStale+"SELECT read_under_default()", "1 !72000 E")
	client.expect("ROLLBACK; BEGIN; SAVEPOINT s; SET slipstream.max_staleness = off; "+readCounter+"; ROLLBACK TO s; "+readCounter, "1 !72000 E")
	snapshotID := strings.Fields(exporter.query(beginStale + "SELECT pg_export_snapshot()"))[1]
	client.expect("ROLLBACK; BEGIN; SET TRANSACTION SNAPSHOT '"+snapshotID+"'", "!72000 E")

	// A transaction keeps the default under which it has taken its snapshot.
	r.server.SetDefaultMaxStaleness(snapshot.AnyStaleness)
	longReader.expect(report, "2s 2s T")
	client.expect("ROLLBACK; BEGIN; SAVEPOINT s; "+report+"; ROLLBACK TO s; TABLE staleness", "off off off T")
	r.server.SetDefaultMaxStaleness(DefaultMaxStaleness)
	client.expect(report+"; SELECT read_under_default()", "off off 1 T")
	client.expect("COMMIT; "+report, "2s !72000 I")
}
