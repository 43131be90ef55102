package apply

import (
	"errors"
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
)

const copiesFixture = "CREATE TABLE copies (body text); ALTER TABLE copies REPLICA IDENTITY FULL;"

// startBlockedInsert starts script, and returns once its last insert both waits for a unique check on
// the primary and has reached the replica. The channel receives the script's result.
func (s *scenario) startBlockedInsert(script string) <-chan error {
	conn := s.connectPrimary()
	done := make(chan error, 1)
	go func() { done <- conn.PgConn().Exec(s.Context(), script).Close() }()
	pgtest.WaitUntil(s.T, "the insert waits for its unique check", func() bool {
		return pgtest.QueryValue[bool](s.T, s.conn, "SELECT cardinality(pg_blocking_pids($1)) > 0", int(conn.PgConn().PID()))
	})
	s.waitForChanges(9001)
	return done
}

// The value is larger than logical_decoding_work_mem, so pgoutput streams the insert at once.
const uncheckedInsert = "BEGIN;" + pad + "INSERT INTO items VALUES (1, repeat('x', 200000)); COMMIT"

// TestLogOrderDiffersFromLockOrder covers streams that cannot be applied in log order.
func TestLogOrderDiffersFromLockOrder(t *testing.T) {
	runCases(t, clustertest.Options{PrimarySettings: map[string]string{"max_prepared_transactions": "10"}}, []testCase{
		{"insert_logged_before_failing_unique_check", "", func(s *scenario) {
			continueFirst := s.begin(insertItems(1, 1))
			done := s.startBlockedInsert(uncheckedInsert)
			continueFirst("COMMIT")
			var serverErr *pgconn.PgError
			if err := <-done; !errors.As(err, &serverErr) || serverErr.Code != "23505" {
				s.Fatalf("the second insert returned %v, expected a unique violation", err)
			}
		}},
		{"insert_logged_before_delete_commits", insertItems(1, 1), func(s *scenario) {
			continueFirst := s.begin(deleteItems(1, 1))
			done := s.startBlockedInsert(uncheckedInsert)
			continueFirst("COMMIT")
			s.requireNoError(<-done)
		}},
		{"insert_logged_before_key_change_commits", insertItems(1, 1), func(s *scenario) {
			continueFirst := s.begin("UPDATE items SET id = 2")
			done := s.startBlockedInsert(uncheckedInsert)
			continueFirst("COMMIT")
			s.requireNoError(<-done)
		}},
		{"duplicates_in_exception_blocks", insertItems(5000, 5100), func(s *scenario) {
			s.exec(`DO $$ BEGIN FOR i IN 1..30000 LOOP
				BEGIN INSERT INTO items VALUES (i * 2 / 3, 'v' || i); EXCEPTION WHEN unique_violation THEN NULL; END;
				END LOOP; END $$`)
		}},
		{"identical_rows_in_two_streams", copiesFixture + "INSERT INTO copies SELECT 'same' FROM generate_series(1, 3);", func(s *scenario) {
			const unlockedCopy = " WHERE ctid = (SELECT ctid FROM copies WHERE body = 'same' LIMIT 1 FOR UPDATE SKIP LOCKED);"
			continueFirst := s.begin("UPDATE copies SET body = 'first'" + unlockedCopy + pad)
			continueSecond := s.begin("DELETE FROM copies" + unlockedCopy + pad)
			s.waitForStreams(2)
			s.exec("UPDATE copies SET body = 'small'" + unlockedCopy)
			s.compareTables()
			continueSecond("COMMIT")
			s.compareTables()
			continueFirst("COMMIT")
		}},
		{"stream_deletes_its_own_copy", copiesFixture + "INSERT INTO copies VALUES ('same');", func(s *scenario) {
			continueLarge := s.begin("INSERT INTO copies VALUES ('same');" + pad + "DELETE FROM copies WHERE xmin = pg_current_xact_id()::xid;" + pad)
			s.waitForStreams(1)
			s.exec("UPDATE copies SET body = 'small'")
			s.compareTables()
			continueLarge("COMMIT")
		}},
		// A worker that runs ahead of an earlier commit has read an outdated value, and only a lock conflict makes it repeat its work.
		{"stream_locks_row_that_keeps_its_identity", "CREATE TABLE tags (name text PRIMARY KEY, number int GENERATED ALWAYS AS IDENTITY); INSERT INTO tags VALUES ('a');", func(s *scenario) {
			continueLarge := s.begin("UPDATE tags SET name = name;" + pad)
			store := s.cluster.ConnectStore(s.T, 0)
			pgtest.WaitUntil(s.T, "a worker has locked the row", func() bool {
				return pgtest.QueryValue[bool](s.T, store, "SELECT xmax <> '0' FROM "+s.schema+".tags")
			})
			continueLarge("COMMIT")
		}},
		{"streams_exchange_rows", insertItems(1, 200), func(s *scenario) {
			continueFirst := s.begin(updateItems(1, 100, "first") + pad)
			continueSecond := s.begin(updateItems(101, 200, "second") + pad)
			s.waitForStreams(2)
			continueFirst("ROLLBACK")
			continueSecond(updateItems(1, 100, "second") + pad + "COMMIT")
			s.exec(updateItems(1, 200, "third") + pad)
		}},
		{"prepared_stream", insertItems(1, 100), func(s *scenario) {
			s.begin(updateItems(1, 50, "committed") + "SAVEPOINT a;" + pad + "PREPARE TRANSACTION 'committed'")
			s.begin(updateItems(51, 100, "aborted") + pad + "PREPARE TRANSACTION 'aborted'")
			s.waitForStreams(2)
			s.compareTables()
			s.exec("ROLLBACK PREPARED 'aborted'", "COMMIT PREPARED 'committed'", updateItems(1, 100, "small"))
		}},
		{"long_reader_of_hot_rows", insertItems(1, 10), func(s *scenario) {
			const query = "SELECT string_agg(body, ',' ORDER BY id) FROM items"
			reader := s.connectReplica()
			pgtest.Exec(s.T, reader, "BEGIN")
			expected := pgtest.QueryValue[string](s.T, reader, query)
			for round := range 10 {
				s.exec(fmt.Sprintf(`DO $$ BEGIN FOR i IN 1..2000 LOOP
					SET LOCAL synchronous_commit = off; UPDATE items SET body = '%d ' || i WHERE id = i %% 10 + 1; COMMIT; END LOOP; END $$`, round))
				s.compareTables()
			}
			if actual := pgtest.QueryValue[string](s.T, reader, query); actual != expected {
				s.Errorf("the open transaction reads %q, expected %q", actual, expected)
			}
		}},
	})
}
