package statement

import (
	"strings"
	"testing"
)

func TestDeclaredTypes(t *testing.T) {
	for code, expected := range map[string]string{
		"DECLARE a invoice%ROWTYPE; b CONSTANT shop.invoice.total%TYPE := f(x); BEGIN c := 1; END": "invoice shop .invoice .total",
		`<<outer>> DECLARE a "Mood"[]; BEGIN DECLARE b status; BEGIN NULL; END; END`:               "Mood status",
		"DECLARE c NO SCROLL CURSOR (a mood, b shop.kind) FOR SELECT f(x, y); BEGIN END":           "mood shop .kind",
		"BEGIN RETURN 'declare a b'; END":                                                          "",
	} {
		var names []string
		for _, declared := range FindDeclaredTypes(code) {
			if !declared.IsFirstPart {
				declared.Name = "." + declared.Name
			}
			names = append(names, declared.Name)
		}
		if actual := strings.Join(names, " "); actual != expected {
			t.Errorf("%q: got %q, expected %q", code, actual, expected)
		}
	}
}

func FuzzDeclaredTypes(f *testing.F) {
	f.Add(`DECLARE a "b".c%TYPE; d CURSOR (e f) IS SELECT 1; BEGIN END`)
	f.Fuzz(func(t *testing.T, code string) {
		if types := FindDeclaredTypes(code); len(types) > 0 && !types[0].IsFirstPart {
			t.Errorf("%q: the first name continues another one", code)
		}
	})
}
