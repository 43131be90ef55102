package statement

import "testing"

func TestRoutingTargets(t *testing.T) {
	for expected, queries := range map[Target][]string{
		TargetReplica: {"", "SELECT 'update', t.delete FROM t", "SELECT pg_sleep(1), pg_catalog.now(), '0/0'::pg_lsn",
			"BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY; TABLE t; COMMIT", "SET a.b = 1; SHOW timezone", "COPY t TO STDOUT"},
		TargetCatalog: {"SELECT 1 FROM pg_catalog.pg_class c", "TABLE information_schema.tables", "SHOW TRANSACTION ISOLATION LEVEL",
			"SELECT current_setting('transaction_read_only')"},
		TargetPrimary: {"BEGIN", "BEGIN ISOLATION LEVEL SERIALIZABLE, READ ONLY", "SET TRANSACTION READ WRITE", "SET transaction_read_only = off",
			"START TRANSACTION READ ONLY, READ WRITE", "SELECT 1; /* c */ delete FROM t", "SELECT * FROM t FOR UPDATE",
			"WITH a AS (INSERT INTO t DEFAULT VALUES) SELECT", "SELECT pg_catalog.NEXTVAL('s')", "COPY t FROM STDIN", "CALL p()",
			"DECLARE c CURSOR WITH HOLD FOR SELECT 1", "LISTEN a", "PREPARE p AS UPDATE t SET a = 1"},
	} {
		for _, sql := range queries {
			var actual Routing
			if actual.Add(sql, Dialect{}); actual.Target != expected {
				t.Errorf("%q: got target %d, expected %d", sql, actual.Target, expected)
			}
		}
	}
}

func TestStatementsThatNeedNoSnapshot(t *testing.T) {
	for sql, expected := range map[string]bool{
		"-- ping": false, "select 1": false, "SET a.b = c; RESET ALL; ROLLBACK; DISCARD ALL": false, "SELECT set_config('a.b', $1, false)": false,
		"SELECT f()": true, "SELECT 1 FROM t": true, "EXECUTE p": true, "BEGIN READ ONLY": true, `SET "Slipstream.max_staleness" = 0`: true,
		"SELECT set_config('slipstream.min_lsn', $1, false)": true,
	} {
		var actual Routing
		if actual.Add(sql, Dialect{}); actual.NeedsSnapshot != expected {
			t.Errorf("%q: NeedsSnapshot is %t", sql, actual.NeedsSnapshot)
		}
	}
}

// FuzzRouting checks that the router sends no write to a replica that the gateway would refuse by its text.
func FuzzRouting(f *testing.F) {
	f.Add("BEGIN READ ONLY; DO $$SELECT set_config('a.b', '(', true)$$; PREPARE a AS SELECT 1; COPY t FROM STDIN")
	f.Fuzz(func(t *testing.T, sql string) {
		var routing Routing
		routing.Add(sql, Dialect{})
		for _, nextOffset := range ListControls(sql, Dialect{}) {
			GetControl(sql[nextOffset:], Dialect{})
		}
		for s := NewScanner(sql, Dialect{}); s.HasNext(); {
			if s.Next().Kind == Refused && routing.Target != TargetPrimary {
				t.Errorf("%q has the target %d", sql, routing.Target)
			}
		}
	})
}
