package operations

import (
	"errors"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
)

// The views are seeded, so they exist before the built-in functions are replaced.
const standbyFunctionsFixture = `
	CREATE TABLE outbox (id serial PRIMARY KEY, transaction_id xid8 DEFAULT pg_current_xact_id());
	INSERT INTO outbox DEFAULT VALUES;
	CREATE VIEW settled AS SELECT id FROM outbox WHERE transaction_id < pg_snapshot_xmin(pg_current_snapshot());
	CREATE VIEW replication_lag AS SELECT CASE WHEN pg_last_wal_receive_lsn() = pg_last_wal_replay_lsn() THEN 0
		ELSE greatest(0, extract(epoch FROM now() - pg_last_xact_replay_timestamp())) END::float8 AS seconds;
	CREATE VIEW large_object_count AS SELECT count(*) FROM pg_largeobject_metadata;
	CREATE VIEW outbox_age AS SELECT age(transaction_id::xid) FROM outbox;
	CREATE VIEW wraparound AS SELECT max(age(datfrozenxid)) AS xid_age FROM pg_database;
	CREATE FUNCTION count_sample() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM outbox TABLESAMPLE SYSTEM (50) REPEATABLE (1)); END';
	CREATE VIEW receiver AS SELECT status FROM pg_stat_wal_receiver;
	CREATE VIEW standby_setting AS SELECT current_setting('in_hot_standby') AS value;`

func TestBuiltinFunctionsGiveAStandbysAnswerOrTheReason(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Fixture: standbyFunctionsFixture})
	c.ExecPrimary(t, `CREATE FUNCTION get_lag() RETURNS float8 LANGUAGE plpgsql AS 'BEGIN RETURN (TABLE replication_lag); END';
		CREATE VIEW replay_time AS SELECT pg_catalog.pg_last_xact_replay_timestamp() AS replayed_at`)
	replica := c.ConnectReplica(t, 0)
	pgtest.Exec(t, replica, "SET slipstream.max_staleness = 0; SET slipstream.wait_timeout = '1min'")
	if objectCount := pgtest.QueryValue[int](t, replica, "TABLE large_object_count"); objectCount != 0 {
		t.Errorf("the replica has %d large objects, expected 0", objectCount)
	}
	c.ExecPrimary(t, "SELECT lo_from_bytea(1, 'x')")
	pgtest.Exec(t, replica, "SELECT")
	for option, expectedError := range map[string]bool{"--no-owner": true, "--no-blobs": false} {
		output, err := exec.CommandContext(t.Context(), c.Installation.GetProgramPath("pg_dump"), option,
			"--exclude-schema=slipstream", "--exclude-table-data=*_seq", c.Replicas[0].DSN()+clustertest.LongWaitParameter).CombinedOutput()
		if (err != nil) != expectedError || strings.Contains(string(output), "large objects are not replicated") != expectedError {
			t.Errorf("pg_dump %s returned %v, expected a refusal of large objects: %t\n%s", option, err, expectedError, output)
		}
	}
	pgtest.Exec(t, replica, "SET slipstream.max_staleness = off")

	for sql, expected := range map[string]string{
		"TABLE settled":                                             "55000 the primary's transaction IDs",
		"SELECT txid_current_snapshot()":                            "55000 the primary's transaction IDs",
		"SELECT pg_xact_status(transaction_id) FROM outbox":         "55000 the primary's transaction IDs",
		"SELECT xmin FROM outbox":                                   "55000 cannot read the system columns",
		"SELECT * FROM pg_last_committed_xact()":                    "55000 the primary's commit timestamps",
		"SELECT count(*) FROM pg_largeobject_metadata":              "55000 large objects",
		"TABLE large_object_count":                                  "55000 large objects",
		"TABLE outbox_age":                                          "55000 the primary's transaction IDs",
		"SELECT age('700'::xid)":                                    "55000 the primary's transaction IDs",
		"SELECT count_sample()":                                     "55000 TABLESAMPLE",
		"SELECT FROM outbox TABLESAMPLE SYSTEM (50) REPEATABLE (1)": "55000 TABLESAMPLE",
		"SELECT slipstream_builtin_txid_current()":                  "42501 permission denied",
		"SELECT lo_get(1)":                                          "55000 large objects",
		"TABLE pg_prepared_xacts":                                   "55000 the primary's prepared transactions",
		"SELECT timeline_id FROM pg_control_checkpoint()":           "55000 the primary's checkpoints",
		"SELECT pg_catalog.pg_current_wal_lsn()":                    "55000 recovery is in progress",
		"SELECT pg_walfile_name('0/1')":                             "55000 recovery is in progress",
		"SELECT txid_current()":                                     "25006 cannot execute pg_current_xact_id() during recovery",
	} {
		_, err := replica.Exec(t.Context(), sql)
		if pgError, ok := errors.AsType[*pgconn.PgError](err); !ok || !strings.HasPrefix(pgError.Code+" "+pgError.Message, expected) {
			t.Errorf("%s: got %v, expected %q", sql, err, expected)
		}
	}
	for _, sql := range []string{
		"SELECT sequencename::text FROM pg_sequences WHERE schemaname = 'public'",
		"SELECT system_identifier::text FROM pg_control_system()",
		"SELECT column_default::text FROM information_schema.columns WHERE table_name = 'outbox' AND column_name = 'transaction_id'",
		"SELECT pg_get_viewdef('settled')",
	} {
		if actual, expected := pgtest.QueryValue[string](t, replica, sql), pgtest.QueryValue[string](t, c.ConnectPrimary(t), sql); actual != expected {
			t.Errorf("%s: got %q, expected %q", sql, actual, expected)
		}
	}
	for _, condition := range []string{
		"NOT pg_is_wal_replay_paused() AND pg_get_wal_replay_pause_state() = 'not paused'",
		"value = 'on' AND current_setting('in_hot_standby', true) = 'on' FROM standby_setting",
		"EXISTS (SELECT FROM receiver WHERE status = 'streaming')",
		"get_lag() = 0",
		"xid_age > 0 FROM wraparound",
		"min(age(relfrozenxid)) >= 0 FROM pg_class",
		"count(*) = 1 AS repeatable FROM outbox TABLESAMPLE SYSTEM (100)",
		"now() - replayed_at BETWEEN '0' AND '1 s' FROM replay_time",
	} {
		pgtest.WaitUntil(t, condition, func() bool { return pgtest.QueryValue[bool](t, replica, "SELECT "+condition) })
	}

	c.Relays[0].Kill()
	const outage = 2 * time.Second
	time.Sleep(outage)
	for _, sql := range []string{"TABLE replication_lag", "SELECT get_lag()", "SELECT extract(epoch FROM now() - pg_last_xact_replay_timestamp())::float8"} {
		lag := pgtest.QueryValue[float64](t, replica, sql)
		if lag < outage.Seconds() || lag > clustertest.Timeout.Seconds() {
			t.Errorf("%s: got %.3f s after %s without a relay", sql, lag, outage)
		}
	}
	if receiverCount := pgtest.QueryValue[int](t, replica, "SELECT count(*) FROM pg_stat_wal_receiver"); receiverCount != 0 {
		t.Errorf("pg_stat_wal_receiver has %d rows without a relay, expected 0", receiverCount)
	}
}
