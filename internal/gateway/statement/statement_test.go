package statement

import (
	"reflect"
	"strings"
	"testing"
)

func scanAll(sql string, dialect Dialect) (statements []Statement) {
	for scanner := NewScanner(sql, dialect); scanner.HasNext(); {
		statements = append(statements, scanner.Next())
	}
	return statements
}

func classify(sql string) Statement {
	scanner := NewScanner(sql, Dialect{})
	return scanner.Next()
}

var splitCases = map[string][]string{
	"":                             nil,
	" ;; /* ; */ -- ;":             nil,
	"/* tag */ SELECT 1; SELECT 2": {"/* tag */ SELECT 1", "SELECT 2"},
	";;COMMIT;":                    {"COMMIT"},
	`SELECT ';''', ";"""; END`:     {`SELECT ';''', ";"""`, "END"},
	`SELECT '\'; END`:              {`SELECT '\'`, "END"},
	`SELECT e'\'; END'`:            {`SELECT e'\'; END'`},
	`SELECT date'\'; END`:          {`SELECT date'\'`, "END"},
	"SELECT $a$;$$;$a$; END":       {"SELECT $a$;$$;$a$", "END"},
	"SELECT a$b$, $1; END":         {"SELECT a$b$, $1", "END"},
	"SELECT /* /* ; */ ; */ 1;END": {"SELECT /* /* ; */ ; */ 1", "END"},
	"SELECT 1 --;\r; END":          {"SELECT 1 --;\r", "END"},
	"SELECT E'x'\n'\\';y'; END":    {"SELECT E'x'\n'\\';y'", "END"},
	"SELECT 'a; END":               {"SELECT 'a; END"},
	"SELECT /* ; END":              {"SELECT /* ; END"},
}

func TestSplit(t *testing.T) {
	t.Parallel()
	for sql, expected := range splitCases {
		var actual []string
		for _, statement := range scanAll(sql, Dialect{}) {
			actual = append(actual, statement.Text)
		}
		if !reflect.DeepEqual(actual, expected) {
			t.Errorf("%q: got %q, expected %q", sql, actual, expected)
		}
	}
	if statements := scanAll(`SELECT '\'; END'`, Dialect{BackslashEscapes: true}); len(statements) != 1 {
		t.Errorf("with backslash escapes: got %d statements, expected 1", len(statements))
	}
}

var kindCases = map[Kind][]string{
	Query: {
		"(SELECT 1)", "WITH a AS (SELECT 1) TABLE a", "EXPLAIN SELECT 1", "PREPARE transaction AS SELECT 1", "COPY t (a, b) TO STDOUT",
		"COPY (SELECT a FROM t) TO STDOUT CSV", "LOCK a, b IN ACCESS SHARE MODE NOWAIT", "SELECT set_config('a', 'b', true) FROM t",
		"SELECT set_config('a', (SELECT b FROM t), true)", "SELECT set_config('a', 'b'::custom, true)", `SELECT set_config('a', '\', true)`,
		"SELECT current_setting('transaction_isolation')", "SELECT public.set_config('a', 'b', true)", "DECLARE c CURSOR WITH HOLD FOR TABLE t",
	},
	Setting:             {"SET a = 1", "set local TIME ZONE 'UTC'", "SET transaction.mode = 1", "RESET ALL", "SET SESSION CHARACTERISTICS AS TRANSACTION READ WRITE", "SELECT set_config(('a'), ('b'::varchar)::text, true)", "SELECT set_config($1, $2::text, false) AS a, current_setting('b')"},
	Session:             {"SHOW ALL", "CLOSE c", "DEALLOCATE PREPARE a", "UNLISTEN *", "DISCARD PLANS", "SELECT pg_catalog.current_setting('a', true)"},
	Empty:               {"", "; -- comment"},
	Begin:               {"BEGIN", "begin work isolation level read committed read write, not deferrable", "START TRANSACTION"},
	Commit:              {"COMMIT", "END TRANSACTION AND NO CHAIN", "/**/commit/**/and chain"},
	Rollback:            {"ROLLBACK WORK", "ABORT"},
	Savepoint:           {"SAVEPOINT a", "RELEASE SAVEPOINT a"},
	RollbackToSavepoint: {"ROLLBACK TRANSACTION TO a"},
	SetTransactionMode:  {"SET TRANSACTION READ WRITE", "SET LOCAL TRANSACTION DEFERRABLE", "SET transaction_read_only = off", `RESET "transaction_isolation"`},
	ImportSnapshot:      {"SET TRANSACTION SNAPSHOT 'a'", "SET SESSION TRANSACTION SNAPSHOT $$a$$"},
	DiscardAll:          {"DISCARD ALL"},
	Refused: {
		"INSERT INTO t VALUES (1)", "PREPARE TRANSACTION 'a'", "ROLLBACK PREPARED 'a'", "LOCK t", "LOCK t IN ROW SHARE MODE", "LISTEN a",
		"COPY t FROM STDIN", "COPY t TO PROGRAM 'true'", "COPY (SELECT 'to stdout') TO 'file'", "BEGIN READ", "BEGIN READ ONLY,", "COMMIT now",
		"START", "SET TRANSACTION", `SET U&"a" = 1`, "banana", `"SELECT" 1`, "/* unterminated",
	},
}

func TestKind(t *testing.T) {
	t.Parallel()
	for expected, cases := range kindCases {
		for _, sql := range cases {
			if actual := classify(sql).Kind; actual != expected {
				t.Errorf("%q: got kind %d, expected %d", sql, actual, expected)
			}
		}
	}
}

func TestQueryProperties(t *testing.T) {
	t.Parallel()
	for sql, expected := range map[string][2]bool{
		"SELECT a, COUNT(*), pg_catalog.sum(b) FROM s.t WHERE a IN (1) GROUP BY a": {false, false},
		"SELECT slipstream.position(), 'f()'":                                      {false, false},
		"SELECT * FROM pg_stat_activity":                                           {false, true},
		"SELECT f /* comment */ (1)":                                               {true, false},
		"SELECT custom.count(1)":                                                   {true, false},
		`COPY (SELECT "F"()) TO STDOUT`:                                            {true, false},
	} {
		statement := classify(sql)
		if actual := [2]bool{statement.HasEffects, statement.ReadsSystemRelation}; actual != expected {
			t.Errorf("%q: got HasEffects and ReadsSystemRelation %v, expected %v", sql, actual, expected)
		}
	}
}

func TestAssignments(t *testing.T) {
	t.Parallel()
	for sql, expected := range map[string]Assignment{
		`SET LOCAL "A".b TO 'it''s'`:               {Name: makeConstant("a.b"), Value: makeConstant("it's"), IsLocal: true},
		"SET a.b = OFF":                            {Name: makeConstant("a.b"), Value: makeConstant("off")},
		"SET a.b = 1, 2":                           {Name: makeConstant("a.b")},
		"SET a.b TO DEFAULT":                       {Name: makeConstant("a.b"), IsReset: true},
		"RESET ALL":                                {Name: makeConstant(AllSettings), IsReset: true},
		"SELECT set_config($2, NULL, true)":        {Name: Operand{Parameter: 2}, IsReset: true, IsLocal: true},
		"SELECT 1, set_config('a', 'b' || c, 't')": {Name: makeConstant("a")},
	} {
		if actual := classify(sql).Assignments; !reflect.DeepEqual(actual, []Assignment{expected}) {
			t.Errorf("%q: got %+v, expected %+v", sql, actual, expected)
		}
	}
}

func addSeeds(f *testing.F) {
	for sql := range splitCases {
		f.Add(sql)
	}
	for _, cases := range kindCases {
		for _, sql := range cases {
			f.Add(sql)
		}
	}
}

// FuzzScanner checks that scanning terminates, and that each statement keeps its kind on its own,
// which is how the store receives it.
func FuzzScanner(f *testing.F) {
	addSeeds(f)
	f.Fuzz(func(t *testing.T, sql string) {
		dialect := Dialect{BackslashEscapes: len(sql)%2 == 0}
		for _, statement := range scanAll(sql, dialect) {
			if statement.IsRewritten {
				continue
			}
			if !strings.HasPrefix(sql[statement.Offset:], statement.Text) {
				t.Fatalf("%q is not at offset %d", statement.Text, statement.Offset)
			}
			if again := scanAll(statement.Text, dialect); len(again) != 1 || again[0].Kind != statement.Kind {
				t.Fatalf("%q of kind %d scans as %+v on its own", statement.Text, statement.Kind, again)
			}
		}
	})
}
