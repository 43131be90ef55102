package statement

import (
	"slices"
	"testing"
)

func TestTypeMarkNeedsThePositionOfAType(t *testing.T) {
	word, _ := HashLeadingRun("account")
	for expected, texts := range map[bool][]string{
		true: {`NULL:: public."account"`, "CAST(NULL AS account)", "a account % rowtype;", "a account.id%TYPE", "a account%/**/ROWTYPE",
			"DECLARE /* begin */ a account; BEGIN END", "a account := NULL", "a account[]"},
		false: {"/*controller:account,action:show*/", "LIKE '%account%'", `'{"type": "account"}'`, "(SELECT 1 AS account)",
			"SELECT 1 ORDER BY account;", "DECLARE a int; BEGIN PERFORM 1 ORDER BY account; END"},
	} {
		for _, text := range texts {
			if actual := slices.Contains(AppendNameTokens(nil, text), word.ToType()); actual != expected {
				t.Errorf("%s: has the type mark: %t, expected %t", text, actual, expected)
			}
		}
	}
}

func TestComputedTypeMarkOmitsCastsOfKnownValues(t *testing.T) {
	word, _ := HashLeadingRun("state")
	for expected, texts := range map[bool][]string{
		true: {"(label::state)", "('a'::text::state)", "(f('a')::state)", "(a$1::state)", `(E'\x61'::state)`, "('a'\n'b'::state)", "('a''b'::state)",
			"(U&'!0061' UESCAPE '!'::state)", "(label -- ('a'\n::state)", "('a'::state, label::state)", "($$a$$::state)", "CAST(label AS state)"},
		false: {"s = 'a'::state", `IN ('a b'::public."state", ''::state)`, "ANY ('{a}'::state[])", "s = $12::state"},
	} {
		for _, text := range texts {
			words := appendNameTokens(nil, text, true)
			if actual := slices.Contains(words, word.ToComputedType()); actual != expected || !slices.Contains(words, word.ToType()) {
				t.Errorf("%s: has the mark of a computed type: %t, expected %t and the type mark", text, actual, expected)
			}
		}
	}
}

func FuzzNameTokensOfClientAreASubset(f *testing.F) {
	f.Add("SELECT ('a'::state), $1::state")
	f.Add("::'::$1::")
	f.Fuzz(func(t *testing.T, text string) {
		all := AppendNameTokens(nil, text)
		for _, word := range appendNameTokens(nil, text, true) {
			if !slices.Contains(all, word) {
				t.Fatalf("only a client's text %q has the mark %d", text, word)
			}
		}
	})
}
