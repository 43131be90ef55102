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
