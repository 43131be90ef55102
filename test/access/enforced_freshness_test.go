package access

import (
	"testing"

	"slipstream/internal/cluster/clustertest"
)

func TestStoreSettingReplacesTheDefaultsOfTheGateway(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{
		Fixture:         "CREATE ROLE dashboard LOGIN PASSWORD 'secret'; ALTER ROLE dashboard SET slipstream.max_staleness = '1h'",
		PrimarySettings: map[string]string{"slipstream.max_staleness": "5min"},
		StoreSettings: map[string]string{"Slipstream.Max_Staleness": "0", "slipstream.wait_timeout": "1min",
			"slipstream.min_lsn": "0/1", "slipstream.confirm_min_lsn": "off"},
	})
	const showSQL = "SHOW slipstream.max_staleness; SHOW slipstream.wait_timeout; SHOW slipstream.min_lsn; SHOW slipstream.confirm_min_lsn"
	for login, expected := range map[string]string{"": "0|1min|0/1|off", formatLogin("dashboard"): "1h|1min|0/1|off"} {
		if actual := c.query(c.Replicas[0].DSN()+login, "RESET ALL; "+showSQL); actual != expected {
			t.Errorf("login %q: the settings are %q, expected %q", login, actual, expected)
		}
	}
}

func TestSequenceValueFollowsTheSnapshotOfEachRead(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{Fixture: `
		CREATE SEQUENCE invoice_number;
		CREATE TABLE invoice (id bigint PRIMARY KEY DEFAULT nextval('invoice_number'));
		CREATE FUNCTION get_counter() RETURNS jsonb LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT to_jsonb(s) FROM (SELECT * FROM invoice_number) s); END';
		CREATE FUNCTION get_aliased_counter() RETURNS jsonb LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT to_jsonb(s.*) FROM (SELECT * FROM unnest(ARRAY[1]), invoice_number) s); END'`})
	const insertSQL = "INSERT INTO invoice SELECT FROM generate_series(1, 1000)"
	for function, expected := range map[string]string{"get_counter()": "t", "get_aliased_counter()": "55000..."} {
		session := clustertest.Connect(t, c.replicaDSN).PgConn()
		// Only the first statement has the word last_value.
		for _, key := range []string{"'last_value'", "concat('last_', 'value')"} {
			c.exec(insertSQL)
			actual := c.querySession(session, "SELECT ("+function+" ->> "+key+")::bigint >= max(id) FROM invoice")
			if isPlanned := key == "'last_value'"; isPlanned && actual != "t" || !isPlanned && !matchResult(actual, expected) {
				t.Errorf("%s ->> %s: got %q, expected %q", function, key, actual, expected)
			}
		}
	}

	// The first attempt sleeps until a schema change ends it. The repetition has a snapshot with further rows.
	c.exec("CREATE TABLE delay AS SELECT 30 AS seconds; ALTER TABLE delay ADD PRIMARY KEY (seconds)")
	results := make(chan string, 1)
	go func() {
		results <- c.query(c.replicaDSN, `SELECT last_value >= (SELECT max(id) FROM invoice) FROM invoice_number, (SELECT count(pg_sleep(seconds)) FROM delay) d`)
	}()
	c.waitForReplica("", "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'", "1")
	c.exec(insertSQL + "; DELETE FROM delay; ALTER TABLE delay ADD note text")
	if actual := <-results; actual != "t" {
		t.Errorf("the repeated query returned %q, expected a last_value that is not below a visible row", actual)
	}
}
