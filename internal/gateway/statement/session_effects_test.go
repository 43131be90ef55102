package statement

import (
	"maps"
	"slices"
	"strings"
	"testing"
)

// formatEffects returns the assigned names, the read ones after "?", and "hidden" for any hidden state.
func formatEffects(effects *SessionEffects) string {
	words := slices.Sorted(maps.Keys(effects.AssignedNames))
	for _, name := range slices.Sorted(maps.Keys(effects.ReadNames)) {
		words = append(words, "?"+name)
	}
	if effects.HiddenState != 0 {
		words = append(words, "hidden")
	}
	return strings.Join(words, " ")
}

func TestSessionEffects(t *testing.T) {
	longPart := strings.Repeat("a", maxNamePartSize)
	for sql, expected := range map[string]string{
		"UPDATE t SET a.b = 'set_config(x, 1, false)'":                      "",
		"SET LOCAL App.A = 1; SELECT set_config('app.b', f($1), false)":     "app.a app.b",
		"SET session.a = 1; SET local.b = 1; SET SESSION local.c = 1":       "local.b local.c session.a",
		"SET app." + longPart + "b = 1":                                     "app." + longPart,
		"SELECT set_config('app." + longPart + "b', '', false)":             "hidden",
		`SET U&"app.\0061" = 1`:                                             "hidden",
		"SELECT set_config(name, f(a, b), true)":                            "",
		"SELECT set_config(name, f(a, true), false)":                        "hidden",
		"PREPARE p AS SELECT set_config($1, $2, false)":                     "hidden",
		"DO $$BEGIN EXECUTE 'SELECT set_config(''a.c'', $1, false)'; END$$": "a.c",
		"DO $$BEGIN SET a.d = 1; EXECUTE 'SET a.' || name || ' = 1'; END$$": "a.d hidden",
		"DO LANGUAGE plperl $$ $_SHARED{a} = 1 $$":                          "hidden",
		"DO $$BEGIN END$$ LANGUAGE plpgsql":                                 "",
		"SELECT setseed(0)":                                                 "hidden",
		"SELECT set_config('SEED', '0', false)":                             "hidden",
		"SHOW a.b; SELECT current_setting('A.c', true), run('SET a.d = 1')": "?a.b ?a.c ?a.d",
	} {
		var effects SessionEffects
		if effects.AddStatements(sql, Dialect{}); formatEffects(&effects) != expected {
			t.Errorf("%q: got %q, expected %q", sql, formatEffects(&effects), expected)
		}
	}
}

func TestAssignmentsInCode(t *testing.T) {
	for source, expected := range map[string]string{
		`BEGIN SET app.a = 1; SET LOCAL "App"."b" TO 2; RESET app.c; END`:      "app.a app.b app.c",
		`BEGIN SET /* comment */ app . a = 1; END`:                             "app.a",
		`BEGIN SET app.größe = 1; END`:                                         "hidden",
		`BEGIN EXECUTE format('SET app.tenant = %L', x); END`:                  "app.tenant",
		`BEGIN EXECUTE E'SET\tapp.a = 1'; END`:                                 "app.a",
		`BEGIN EXECUTE format('SET ROLE %I', x); END`:                          "role",
		`BEGIN EXECUTE format('SET %I = 1', x); END`:                           "hidden",
		`BEGIN EXECUTE format('SET app.a_%s = 1', x); END`:                     "hidden",
		`BEGIN sql := 'SET app.' || x || ' = 1'; EXECUTE sql; END`:             "hidden",
		`BEGIN EXECUTE format('SELECT set_config(''%s'', %L, false)', x); END`: "hidden",
		`BEGIN SET work_mem = '1MB'; RETURN set_config(x, y, false); END`:      "work_mem hidden",
		`BEGIN EXECUTE $q$set local $q$ || x; END`:                             "",
		"UPDATE item\nSET name = 'x' || name":                                  "",
		"BEGIN EXECUTE format('UPDATE %I\nSET %I = 1', t, c); END":             "",
		`BEGIN EXECUTE 'UPDATE ' || t || ' SET ' || c; END`:                    "",
		`BEGIN IF action = 'set' THEN EXECUTE x; END IF; END`:                  "",
		`BEGIN RAISE EXCEPTION 'Set quantity'; EXECUTE x; END`:                 "",
		`BEGIN RETURN format('Set %s', x); END`:                                "",
	} {
		var effects SessionEffects
		if effects.AddCode(source); formatEffects(&effects) != expected {
			t.Errorf("%q: got %q, expected %q", source, formatEffects(&effects), expected)
		}
	}
}

func FuzzSessionEffects(f *testing.F) {
	f.Add("DO $$BEGIN EXECUTE E'SET\\ta.%s'; SELECT set_config('a.b', '(', true); END$$; SHOW a.b; SET session.a = 1")
	f.Add("{FUNCEXPR :funcid 2078 :args ({CONST :constvalue 7 [ 28 0 0 0 97 46 98 ]} {VAR \\} } {CONST :constvalue 1 [ 1 0 ]})}")
	f.Fuzz(func(t *testing.T, text string) {
		var effects SessionEffects
		effects.AddStatements(text, Dialect{})
		effects.AddCode(text)
		effects.AddTree(text)
		for _, names := range []map[string]bool{effects.AssignedNames, effects.ReadNames} {
			for name := range names {
				if strings.Trim(name, "abcdefghijklmnopqrstuvwxyz0123456789_$.") != "" {
					t.Errorf("the name %q needs quoting", name)
				}
			}
		}
	})
}
