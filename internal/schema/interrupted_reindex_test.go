package schema

import (
	"testing"

	"slipstream/internal/postgres/pgtest"
)

func TestLeftoverOfInterruptedReindexIsNotTakenForItsSuccessor(t *testing.T) {
	t.Parallel()
	p := startPair(t, "CREATE TABLE t (id int PRIMARY KEY, code int UNIQUE); CREATE INDEX by_sum ON t ((id + code)); INSERT INTO t VALUES (1, 1)")
	reader, reindexer := p.primaryServer.Open(t), p.primaryServer.Open(t)
	interruptReindex := func() {
		pgtest.Exec(t, reader, "BEGIN; LOCK t IN ACCESS SHARE MODE")
		result := make(chan error, 1)
		pid := reindexer.PgConn().PID()
		go func() {
			_, err := reindexer.Exec(t.Context(), "REINDEX TABLE CONCURRENTLY t")
			result <- err
		}()
		pgtest.WaitUntil(t, "REINDEX has swapped the indexes", func() bool {
			return pgtest.QueryValue[bool](t, p.primary, "SELECT count(pg_cancel_backend($1)) > 0 FROM pg_class WHERE relname = 't_pkey_ccold'", pid)
		})
		if err := <-result; err == nil {
			t.Fatal("REINDEX succeeded, expected its cancellation")
		}
		pgtest.Exec(t, reader, "COMMIT")
	}
	for _, command := range []string{"", "ALTER TABLE t ADD note text", "ALTER INDEX t_pkey RENAME TO t_key; ALTER INDEX t_key RENAME TO t_pkey"} {
		interruptReindex()
		p.run(command)
		p.checkSameResult("SELECT conname::text FROM pg_constraint WHERE conrelid = 't'::regclass AND contype IN ('p', 'u')")
		p.run("DROP INDEX CONCURRENTLY t_pkey_ccold")
		p.run("DROP INDEX by_sum_ccold, t_code_key_ccold")
		p.checkMatch()
	}
	p.run("DROP INDEX by_sum")
	p.checkMatch()
}
