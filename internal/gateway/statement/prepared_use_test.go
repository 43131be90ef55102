package statement

import (
	"reflect"
	"strings"
	"testing"
)

func TestFindPreparedUse(t *testing.T) {
	for sql, expected := range map[string]PreparedUse{
		"SELECT 'execute a' -- DEALLOCATE b": {},
		`SELECT 1; PrePare A (int) AS SELECT ';'; DEALLOCATE "B"`: {Commands: []PreparedCommand{
			{ActionPrepare, "a", "PrePare A (int) AS SELECT ';'"}, {Action: ActionDeallocate, Name: "B"}}},
		"PREPARE TRANSACTION 'a'; DEALLOCATE ALL; DEALLOCATE PREPARE ALL": {},
		"PREPARE transaction AS TABLE t":                                  {Commands: []PreparedCommand{{ActionPrepare, "transaction", "PREPARE transaction AS TABLE t"}}},
		"DEALLOCATE PREPARE a; DEALLOCATE prepare": {Commands: []PreparedCommand{
			{Action: ActionDeallocate, Name: "a"}, {Action: ActionDeallocate, Name: "prepare"}}},
		"EXPLAIN (COSTS off) EXECUTE a (1); CREATE TABLE t AS EXECUTE b": {Commands: []PreparedCommand{
			{Action: ActionExecute, Name: "a"}, {Action: ActionExecute, Name: "b"}}},
		`DEALLOCATE U&"\0061"`:                            {Commands: []PreparedCommand{{Action: ActionDeallocate}}, MayUseAny: true},
		"; EXECUTE a":                                     {Commands: []PreparedCommand{{Action: ActionExecute, Name: "a"}}, StartsWithExecute: true},
		"DO 'BEGIN DEALLOCATE a; END'":                    {MayUseAny: true},
		`SELECT FROM pg_catalog."pg_prepared_statements"`: {MayUseAny: true},
	} {
		if actual := FindPreparedUse(sql, Dialect{}); !reflect.DeepEqual(actual, expected) {
			t.Errorf("%s: got %+v, expected %+v", sql, actual, expected)
		}
	}
}

// FuzzFindPreparedUse checks that the text of a PREPARE is one command, because a router runs it again.
func FuzzFindPreparedUse(f *testing.F) {
	f.Add(`PREPARE a AS SELECT '\'; DELETE FROM t; --'; EXECUTE a`, true)
	f.Add(`DEALLOCATE; PREPARE U&"a" AS TABLE t; execute`, false)
	f.Fuzz(func(t *testing.T, sql string, hasEscapes bool) {
		dialect := Dialect{BackslashEscapes: hasEscapes}
		for _, command := range FindPreparedUse(sql, dialect).Commands {
			scanner := NewScanner(command.Text, dialect)
			if scanner.Next(); scanner.HasNext() || !strings.Contains(sql, command.Text) {
				t.Errorf("%q has the command %q", sql, command.Text)
			}
		}
	})
}
