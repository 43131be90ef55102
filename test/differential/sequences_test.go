package differential

import (
	"slices"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

func TestSequenceValuesEqualTheStandbys(t *testing.T) {
	t.Parallel()
	clustertest.ForEachSource(t, func(t *testing.T, source string) {
		e := startEpisode(t, source, 0)
		e.execSince(14, `CREATE TABLE item (id serial PRIMARY KEY); INSERT INTO item SELECT FROM generate_series(1, 50);
			CREATE SEQUENCE "Order number" INCREMENT -3 CACHE 10; CREATE SEQUENCE cycle MAXVALUE 5 CYCLE; CREATE SEQUENCE unused START 7;
			CREATE SEQUENCE sales.counter; CREATE TABLE sales.invoice_line_adjustment_approvals (id serial PRIMARY KEY);
			CREATE SEQUENCE hidden_seq; REVOKE ALL ON hidden_seq FROM role_1; CREATE VIEW progress AS TABLE "Order number";
			CREATE FUNCTION get_progress() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT last_value FROM cycle); END'`)
		e.execSince(15, "CREATE UNLOGGED TABLE cache (id serial PRIMARY KEY)")
		e.addRelay()
		e.addReplica()
		queries := []string{
			"TABLE item_id_seq", `SELECT last_value, is_called FROM "Order number"`, "SELECT last_value, log_cnt, is_called FROM unused",
			"SELECT * FROM sales.counter", `TABLE "public"."Order number"`, "SELECT * FROM sales.invoice_line_adjustment_approvals_id_seq",
			"TABLE progress", "SELECT * FROM cycle", "SELECT get_progress()", "SELECT pg_sequence_last_value('item_id_seq'), pg_sequence_last_value('unused')",
			"SELECT * FROM pg_sequences WHERE schemaname = 'public'", "SELECT count(*) FROM item; SELECT last_value FROM item_id_seq",
			"SELECT query_to_xml(format('SELECT last_value FROM %I', 'cyc' || 'le'), true, true, '')",
		}
		if e.cluster.Installation.MajorVersion >= 18 {
			queries = append(queries, "SELECT * FROM pg_get_sequence_data('cycle')")
		}
		for _, sql := range []string{
			"SELECT",
			`SELECT nextval('"Order number"'), nextval('cycle'), nextval('hidden_seq') FROM generate_series(1, 12)`,
			"SELECT setval('item_id_seq', 1000); INSERT INTO item DEFAULT VALUES; SELECT setval('unused', 9, false)",
			"ALTER SEQUENCE cycle MAXVALUE 900 RESTART 800; ALTER SEQUENCE item_id_seq INCREMENT 5; INSERT INTO item DEFAULT VALUES",
			"ALTER SEQUENCE cycle MAXVALUE 20 RESTART; TRUNCATE item RESTART IDENTITY",
		} {
			// The standby receives the record of a call of nextval with the next commit.
			e.execSince(14, sql+"; SELECT pg_current_xact_id()")
			e.waitForServers()
			e.compareAnswers("postgres", queries)
			e.compareAnswers("role_1", []string{"SELECT * FROM pg_sequences WHERE schemaname = 'public'"})
		}
		replica := e.newReader(e.cluster.Replicas[0].DSN(), "role_1")
		defer replica.close()
		if err := replica.runQueryWithRetries(t.Context(), "TABLE hidden_seq").err; pgtest.GetSQLState(err) != "42501" {
			t.Errorf("a read without the privilege returned %v", err)
		}
		if message := e.compareDumps("--data-only"); message != "" {
			t.Errorf("pg_dump --data-only failed: %s", message)
		}
	})
}

func TestSequenceValueIsNeverBelowAVisibleRow(t *testing.T) {
	t.Parallel()
	e := startEpisode(t, "", 0)
	e.execSince(14, "CREATE TABLE item (id bigserial PRIMARY KEY); CREATE SEQUENCE other_seq")
	e.execSince(14, "CREATE TABLE invoice_line_adjustment_approvals (id serial PRIMARY KEY)")
	e.execSince(14, "INSERT INTO invoice_line_adjustment_approvals DEFAULT VALUES")
	e.addRelay()
	e.addReplica()
	replica := e.cluster.ConnectReplicaWithLongWait(t, 0)
	const marginSQL = "SELECT last_value - (SELECT coalesce(max(id), 0) FROM item), last_value FROM item_id_seq"
	var writers errgroup.Group
	isDone := make(chan struct{})
	writers.Go(func() error {
		for {
			select {
			case <-isDone:
				return nil
			default:
			}
			if _, err := e.writer.Exec(t.Context(), "INSERT INTO item SELECT FROM generate_series(1, 33)"); err != nil {
				return err
			}
		}
	})
	var lastValues []int64
	pgtest.WaitUntil(t, "the replica has shown 30 values", func() bool {
		var margin, lastValue int64
		if err := replica.QueryRow(t.Context(), marginSQL).Scan(&margin, &lastValue); err != nil || margin < 0 {
			t.Errorf("last_value %d is %d above the greatest visible id: %v", lastValue, margin, err)
		}
		lastValues = slices.Compact(append(lastValues, lastValue))
		return len(lastValues) == 30 || t.Failed()
	})
	close(isDone)
	testsupport.RequireNoError(t, writers.Wait())

	// A table's name can share the word of its sequence's. The gateway sets this parameter after a copy.
	tag, err := replica.Exec(t.Context(), `SELECT * FROM invoice_line_adjustment_approvals
		WHERE current_setting('slipstream_store.unread_sequences', true) <> ''`)
	if err != nil || tag.RowsAffected() != 0 {
		t.Errorf("a read of a table has copied the sequences, or failed: %v", err)
	}

	// A lock on the primary costs only its sequence. The statement is prepared by now.
	expectRefusal := func(reason string) {
		t.Helper()
		if _, err := replica.Exec(t.Context(), marginSQL); pgtest.GetSQLState(err) != refusalSQLState || !strings.Contains(err.Error(), reason) {
			t.Errorf("the read returned %v, expected a refusal with %q", err, reason)
		}
	}
	e.execSince(14, "BEGIN; DROP TABLE item")
	expectRefusal("has locked")
	pgtest.Exec(t, replica, "TABLE other_seq")
	e.execSince(14, "ROLLBACK")

	pgtest.Exec(t, replica, "SET slipstream.max_staleness = '1h'")
	e.cluster.Primary.Kill()
	expectRefusal("the primary does not answer")
	pgtest.Exec(t, replica, "SELECT count(*), 'item_id_seq' FROM item")
}
