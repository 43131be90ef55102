package statement

import "testing"

func TestOnlyAUnicodeIdentifierHidesNames(t *testing.T) {
	for sql, expected := range map[string]bool{
		`SELECT "flags" & "mask"`: false, `SELECT box && "t"."geom"`: false, `SELECT menu&"mask"`: false, `SELECT u & "mask"`: false,
		`SELECT U&"\0066"()`: true, `SELECT public.u&"\0066"()`: true, `SELECT 1 &U&"\0066"()`: true,
	} {
		scanner := NewScanner(sql, Dialect{})
		if actual := scanner.Next().HidesNames; actual != expected {
			t.Errorf("%s: HidesNames is %t, expected %t", sql, actual, expected)
		}
	}
}

func TestContinuedStringOfADoBlockHidesNames(t *testing.T) {
	for sql, expected := range map[string]bool{"DO 'BEGIN PERFORM FROM acc'\n'ount; END'": true, "DO 'BEGIN\nPERFORM ''a''; END'": false, "SELECT 'a'\n'b'": false} {
		scanner := NewScanner(sql, Dialect{})
		if actual := scanner.Next().HidesNames; actual != expected {
			t.Errorf("%s: HidesNames is %t, expected %t", sql, actual, expected)
		}
	}
}
