package statement

import (
	"slices"
	"testing"
)

func TestReferencesOfRoutines(t *testing.T) {
	for source, expected := range map[string]bool{
		"BEGIN RETURN (SELECT t.update FROM t WHERE note = 'delete' /* insert */); END":    false,
		"DECLARE n int; BEGIN SELECT 1 INTO n; RETURN delete(tags, 'a'); END":              false,
		"BEGIN RETURN CASE WHEN a THEN b ELSE c END; EXCEPTION WHEN OTHERS THEN NULL; END": false,
		"BEGIN comment := 1; load[1] = CASE WHEN a THEN comment ELSE cluster END; END":     false,
		"BEGIN FOR comment IN TABLE t LOOP RETURN 1 IN (copy, 2); END LOOP; END":           false,
		"BEGIN IF false THEN CHECKPOINT; END IF; END":                                      true,
		"BEGIN IF false THEN COMMENT ON TABLE t IS NULL; END IF; END":                      true,
		"BEGIN IF false THEN TRUNCATE t; END IF; END":                                      true,
		"BEGIN NULL; EXCEPTION WHEN OTHERS THEN NOTIFY a; END":                             true,
		"BEGIN <<a>> LOOP LOCK t; END LOOP; END":                                           true,
		"BEGIN RETURN QUERY WITH d AS (DELETE FROM t RETURNING *) TABLE d; END":            true,
		"BEGIN PERFORM FROM t FOR KEY SHARE; END":                                          true,
		"BEGIN OPEN c FOR EXECUTE text; END":                                               true,
		"BEGIN CALL p(); END":                                                              true,
		`BEGIN RETURN U&"\0066"(); END`:                                                    true,
	} {
		if actual := slices.Contains(ListReferences(source, TextProceduralRoutine, Dialect{}), MarkCommand); actual != expected {
			t.Errorf("%s: MarkCommand is %t", source, actual)
		}
	}
}

func TestReferencesOfStatements(t *testing.T) {
	for _, test := range []struct {
		sql       string
		reference Reference
		expected  bool
	}{
		{`SELECT "Next""val" ('a')`, MakeReference(UseCall, `next"val`), true},
		{"SELECT version FROM t", MakeReference(UseCall, "version"), false},
		{"SELECT (x). /* c */ nextval", MakeReference(UseField, "nextval"), true},
		{"SELECT a@@@-1", MakeOperatorReference("@@@"), true},
		{"SELECT a @> b", MakeOperatorReference("@@@"), false},
		{"SHOW wal_level", MakeReference(UseSetting, "wal_level"), true},
		{"SELECT current_setting('app.' || name), current_setting('work_mem'::text)", MarkServerValue, false},
		{"SELECT current_setting($1)", MarkServerValue, true},
		{"SELECT pg_has_role(current_user, 'a', 'MEMBER')", MarkServerValue, false},
		{"SELECT has_table_privilege($1, 'SELECT')", MarkServerValue, true},
	} {
		if actual := slices.Contains(ListReferences(test.sql, TextStatement, Dialect{}), test.reference); actual != test.expected {
			t.Errorf("%s: the presence of reference %x is %t", test.sql, test.reference, actual)
		}
	}
}

// FuzzListReferences checks that a call which precedes any text is listed.
func FuzzListReferences(f *testing.F) {
	f.Add(`SHOW a.b; BEGIN IF x THEN PREPARE p AS SELECT current_setting('a' || U&"b"), has_table_privilege('t', (`)
	f.Fuzz(func(t *testing.T, text string) {
		for _, kind := range []TextKind{TextStatement, TextSQLRoutine, TextProceduralRoutine} {
			if !slices.Contains(ListReferences("SELECT f("+text, kind, Dialect{}), MakeReference(UseCall, "f")) {
				t.Errorf("%q hides the call", text)
			}
		}
	})
}
