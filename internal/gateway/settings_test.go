package gateway

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/snapshot"
)

const showSettings = "SHOW slipstream.max_staleness; SHOW slipstream.min_lsn; SHOW slipstream.wait_timeout"

// Each script leaves a min_lsn in effect that no snapshot meets, or does not.
func TestRequirementFollowsTheScopeOfSettings(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	r.exec("CREATE FUNCTION require_latest(is_local boolean) RETURNS void LANGUAGE plpgsql AS $$ BEGIN PERFORM set_config('slipstream.max_staleness', '0', is_local); END $$")
	r.publish()
	const set, setLocal = "SET slipstream.min_lsn = 'F/0'", "SET LOCAL slipstream.min_lsn = 'F/0'"
	for script, isRefused := range map[string]bool{
		set: true,
		`SET SESSION "Slipstream".MIN_LSN TO $$F/0$$`:                   true,
		`SET slipstream.min_lsn = E'\x46/0'`:                            true,
		set + "; RESET slipstream.min_lsn":                              false,
		set + "; SET slipstream.min_lsn TO DEFAULT":                     false,
		set + "; RESET ALL":                                             false,
		set + "; DISCARD ALL":                                           false,
		set + "; BEGIN; RESET ALL; ROLLBACK":                            true,
		set + "; BEGIN; SET LOCAL slipstream.min_lsn = ''":              false,
		set + "; SELECT set_config('slipstream.min_lsn', NULL, false)":  false,
		"BEGIN; " + set + "; COMMIT":                                    true,
		"BEGIN; " + set + "; ROLLBACK":                                  false,
		"BEGIN; " + set + "; bad; COMMIT":                               false,
		"BEGIN; " + setLocal:                                            true,
		"BEGIN; " + setLocal + "; COMMIT":                               false,
		"BEGIN; " + setLocal + "; COMMIT AND CHAIN":                     false,
		"BEGIN; SELECT 1; " + setLocal:                                  true,
		"BEGIN; SELECT 1; " + set + "; COMMIT":                          true,
		"BEGIN; SAVEPOINT a; " + setLocal + "; RELEASE a":               true,
		"BEGIN; SAVEPOINT a; " + setLocal + "; ROLLBACK TO a":           false,
		"BEGIN; " + setLocal + "; SAVEPOINT a; bad; ROLLBACK TO a":      true,
		"BEGIN; SAVEPOINT a; " + setLocal + "; SELECT 1; ROLLBACK TO a": false,
		"BEGIN; SELECT 1; SAVEPOINT a; " + set + "; ROLLBACK TO a":      false,
		"SELECT set_config('slipstream.min_lsn', 'F/0', false)":         true,
		"SELECT set_config('slipstream.min_lsn', 'F/0', true)":          false,
		"BEGIN; SELECT set_config('slipstream.min_lsn', 'F/0', true)":   true,
	} {
		for _, isExtended := range []bool{false, true} {
			client := r.connect("options='-c slipstream.wait_timeout=0'")
			for sql := range strings.SplitSeq(script, "; ") {
				if isExtended {
					client.send(append(makeExtendedQuery(sql), &pgproto3.Sync{})...)
					client.receive(false)
				} else {
					client.query(sql)
				}
			}
			expectedPrefix := map[bool]string{true: "!72000 ", false: "1 "}[isRefused]
			if actual := client.query(readCounter); !strings.HasPrefix(actual, expectedPrefix) {
				t.Errorf("after %q (extended: %t): got %q, expected %q", script, isExtended, actual, expectedPrefix)
			}
			client.expect("ROLLBACK; RESET ALL; "+readCounter, "1 I")
			_ = client.conn.Close(context.Background())
		}
	}

	// A query must itself meet the requirement that it sets, so heartbeats stop only after these.
	for script, expected := range map[string]string{
		"SELECT set_config('slipstream.' || 'max_staleness', '0', false), 1": "!72000 I",
		"SELECT require_latest(false)":                                       "!72000 I",
		"SELECT require_latest(true)":                                        "1 I",
		"BEGIN; SELECT require_latest(false); COMMIT":                        "!72000 I",
		"BEGIN; SELECT require_latest(true); COMMIT":                         "1 I",
		"BEGIN; SELECT require_latest(false); ROLLBACK":                      "1 I",
	} {
		r.isPartitioned.Store(false)
		client := r.connect("options='-c slipstream.wait_timeout=1min'")
		client.expect(script, " I", "0 1 I")
		r.isPartitioned.Store(true)
		client.expect("SET slipstream.wait_timeout = 0; "+readCounter, expected)
	}
	r.connect().expectPipeline([]string{"SELECT require_latest(true)", readCounter}, "!72000 I")
	r.connect().expect("BEGIN; SELECT require_latest(true); "+readCounter, "!72000 E")
}

func TestRequirementBeforeTheFirstQueryChoosesTheSnapshot(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	client := r.connect()
	client.expect("BEGIN", "T")
	client.send(&pgproto3.Parse{Name: "read", Query: readCounter}, &pgproto3.Describe{ObjectType: 'S', Name: "read"}, &pgproto3.Sync{})
	client.expectResponse("Parse", "T")
	client.expectWithArguments("SELECT set_config('slipstream.min_lsn', $1, true), pg_catalog.set_config($2, $3::text, $4) AS timeout",
		[]string{"0/2", "slipstream.wait_timeout", "1min", "true"}, "0/2 1min T")
	client.expect("SAVEPOINT a; SET LOCAL search_path = missing, public", "T")
	client.send(&pgproto3.Bind{PreparedStatement: "read"}, &pgproto3.Execute{}, &pgproto3.Sync{})
	time.Sleep(50 * time.Millisecond)
	r.exec("UPDATE counter SET value = 2")
	r.publish()
	client.expectResponse("read that waits for its position", "2 T")
	client.expect("SHOW search_path; ROLLBACK TO a; SHOW search_path; "+showSettings, `missing, public "$user", public 2s 0/2 1min T`)
	client.expect("COMMIT; "+showSettings, "2s 0/0 1s I")
}

func TestStaleReplicaRefusesReads(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	const noWait = "options='-c slipstream.wait_timeout=0'"
	client, open := r.connect(noWait), r.connect()
	open.expect("BEGIN; "+readCounter, "1 T")
	r.becomeStale()
	open.expect(readCounter, "1 T")
	client.expect(readCounter, "!72000 I")
	client.expectPipeline([]string{readCounter, readCounter}, "!72000 I")
	client.expect("BEGIN; "+readCounter, "!72000 E")
	client.expect(readCounter, "!25P02 E")
	client.expect("ROLLBACK; BEGIN; SET LOCAL slipstream.max_staleness = off; "+readCounter+"; COMMIT", "1 I")
	client.expect(readCounter, "!72000 I")
	client.expectWithArguments("SELECT set_config('slipstream.max_staleness', $1, false)", []string{"1h"}, "1h I")
	client.expect(readCounter+"; RESET ALL", "1 I")

	startedAt := time.Now()
	client.expect("SET slipstream.wait_timeout = '300ms'; "+readCounter, "!72000 I")
	if waited := time.Since(startedAt); waited < 300*time.Millisecond {
		t.Errorf("the refusal came after %s, before wait_timeout", waited)
	}

	// The operator's default applies only to reads that state no staleness.
	r.server.SetDefaultMaxStaleness(snapshot.AnyStaleness)
	client.expect(readCounter, "1 I")
	client.expect("BEGIN; SET LOCAL slipstream.max_staleness = '2s'; "+readCounter, "!72000 E")
	client.expect("ROLLBACK; "+readCounter, "1 I")
	client.expect("SET slipstream.max_staleness = '2s'", "I")
	client.expect(readCounter, "!72000 I")
	client.expect("RESET slipstream.max_staleness", "I")
	client.expect(readCounter, "1 I")
	r.connect("options='-c slipstream.wait_timeout=0 --slipstream.max-staleness=2s'").expect(readCounter, "!72000 I")
	r.server.SetDefaultMaxStaleness(DefaultMaxStaleness)

	client.expect("SET slipstream.wait_timeout = '1min'; SET slipstream.max_staleness = 0", "I")
	client.send(&pgproto3.Query{String: readCounter})
	r.isPartitioned.Store(false)
	client.expectResponse("read that waits for a heartbeat", "1 I")
}

// A replica that receives no heartbeats cannot know whether a min_lsn is from a promoted standby.
func TestMinLSNNeedsAHeartbeatAfterItsAssignment(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	const options, setMinLSN = "slipstream.max_staleness=off slipstream.wait_timeout=0", "SET slipstream.min_lsn = '0/1'; "
	confirmed, exporter := r.connect(options, "slipstream.wait_timeout=1min"), r.connect(options)
	confirmed.expect(setMinLSN+readCounter+"; SET slipstream.wait_timeout = 0", "1 I")
	snapshotID := strings.TrimSuffix(exporter.query("BEGIN; SELECT pg_export_snapshot()"), " T")

	r.isPartitioned.Store(true)
	confirmed.expect(readCounter, "1 I")
	confirmed.expect(setMinLSN+readCounter, "!72000 I")
	if message := confirmed.lastError.Message; !strings.Contains(message, "timeline") {
		t.Errorf("message %q lacks the reason", message)
	}
	r.connect(options, "slipstream.min_lsn=0/1").expect(readCounter, "!72000 I")
	for sql, expected := range map[string]string{
		"SELECT set_config('slipstream.min_lsn', '0/' || 1, false); " + readCounter: "0/1 !72000 I",
		"BEGIN; " + readCounter + "; " + setMinLSN + readCounter:                    "1 !72000 E",
		setMinLSN + "BEGIN; SET TRANSACTION SNAPSHOT '" + snapshotID + "'":          "!72000 E",
		"SET slipstream.confirm_min_lsn = off; " + setMinLSN + readCounter:          "1 I",
		"SET slipstream.confirm_min_lsn = maybe":                                    "!22023 I",
	} {
		r.connect(options).expect(sql, expected)
	}

	// A transaction that waits with its snapshot does not delay a schema change.
	waiting := r.connect(options, "slipstream.wait_timeout=1h")
	waiting.expect("BEGIN; "+readCounter+"; "+setMinLSN, "1 T")
	waiting.send(&pgproto3.Query{String: readCounter})
	if err := r.publisher.BeginBarrier(t.Context(), globalScope); err != nil {
		t.Fatal(err)
	}
	waiting.expectResponse("a waiting read during a barrier", "!40001 E")
	r.publish()

	// A replica that lags needs the heartbeat's answer, but not its position.
	r.position.Add(1)
	r.isPartitioned.Store(false)
	confirmed.expect("SET slipstream.wait_timeout = '1min'; "+readCounter, "1 I")
}

func TestInvalidSettingsAreErrors(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	client := r.connect()
	for sql, expected := range map[string]string{
		"SET slipstream.max_stalenes = '1s'":                                                 "!42704 I",
		"RESET slipstream.max_stalenes":                                                      "!42704 I",
		"SHOW slipstream.max_stalenes":                                                       "!42704 I",
		"SELECT 1, set_config('slipstream.max_stalenes', 'a' || 'b', false)":                 "!42704 I",
		"SET slipstream.max_staleness = 'banana'":                                            "!22023 I",
		"SET slipstream.max_staleness = -1":                                                  "!22023 I",
		"SET slipstream.wait_timeout = off":                                                  "!22023 I",
		"SET slipstream.min_lsn = '12'":                                                      "!22023 I",
		"SELECT set_config('slipstream.min_lsn', 'ban' || 'ana', false)":                     "banana !22023 I",
		"DO $$ BEGIN PERFORM set_config('slipstream.wait_timeout', 'banana', false); END $$": "!22023 I",
	} {
		client.expect(sql, expected)
		client.expectPipeline([]string{sql}, expected)
		client.expect(showSettings+"; "+readCounter, "2s 0/0 1s 1 I")
	}
	const setConfig = "SELECT set_config($1, $2, false)"
	client.expectWithArguments(setConfig, []string{"slipstream.max_stalenes", "1s"}, "!42704 I")
	client.expectWithArguments(setConfig, []string{"slipstream.max_staleness", "banana"}, "!22023 I")
	client.expectWithArguments(setConfig, []string{"application.tenant", "banana"}, "banana I")
	client.expect("SET slipstream.max_staleness = 1500; SET slipstream.wait_timeout = 0.5; "+showSettings, "1500 0/0 0.5 I")

	r.expectLoginError("42704", "options='-c slipstream.max_stalenes=1s'")
	r.expectLoginError("22023", "options='-cslipstream.max_staleness=banana'")
	r.expectLoginError("22023", "slipstream.min_lsn=banana")
	r.exec("ALTER ROLE reader SET slipstream_session.wait_timout = '1s'")
	r.expectLoginError("42704")
}

func TestDefaultsOfRoleDatabaseAndConnection(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	r.exec("ALTER ROLE reader SET slipstream_session.min_lsn = 'F/0'; ALTER DATABASE " + pgtest.Database + " SET slipstream_session.wait_timeout = '10ms'")
	client := r.connect()
	client.expect(showSettings+"; "+readCounter, "2s F/0 10ms !72000 I")
	client.expect("SET slipstream.min_lsn = '0/1'; "+readCounter, "1 I")
	client.expect("RESET slipstream.min_lsn; "+readCounter, "!72000 I")
	r.connect("options='-c slipstream.min_lsn=0/1' slipstream.max_staleness=off").expect("RESET ALL; "+showSettings+"; "+readCounter, "off 0/1 10ms 1 I")
}

func TestParseMaxStaleness(t *testing.T) {
	t.Parallel()
	for text, expected := range map[string]time.Duration{
		"0": 0, "250": 250 * time.Millisecond, " 1.5 s ": 1500 * time.Millisecond, "7us": 7 * time.Microsecond,
		"2min": 2 * time.Minute, "1d": 24 * time.Hour, "OFF": snapshot.AnyStaleness,
	} {
		actual, err := ParseMaxStaleness(text)
		if err != nil || actual != expected {
			t.Errorf("ParseMaxStaleness(%q) = %s, %v; expected %s", text, actual, err, expected)
		}
		if again, err := ParseMaxStaleness(FormatMaxStaleness(actual)); err != nil || again != actual {
			t.Errorf("%s formats as %q, which parses as %s, %v", actual, FormatMaxStaleness(actual), again, err)
		}
	}
	for _, text := range []string{"", "s", "-1s", "1m", "1S", "NaN", "inf", "25d", "1e300s", "1 s s"} {
		if actual, err := ParseMaxStaleness(text); err == nil {
			t.Errorf("ParseMaxStaleness(%q) = %s, expected an error", text, actual)
		}
	}
}
