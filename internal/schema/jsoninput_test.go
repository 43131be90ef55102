package schema

import "testing"

func TestJSONInputHasThePartsThatAnExpressionReads(t *testing.T) {
	const value = "\x01" + `{"title": "a\": b", "added_at": ["c"]}`
	for expression, expected := range map[string]string{
		"lower((body ->> 'title'::text))":                 `"a\": b" `,
		"to_tsvector('english'::regconfig, body)":         `"a\": b""c"`,
		"to_tsvector('english'::regconfig, (body)::text)": value,
	} {
		actual := value
		if input, isPartial := findJSONInput("body", []generatedColumn{{Expression: expression, TextInputs: []string{"body"}}}); isPartial {
			actual = string(input.ExtractText([]byte(value)))
		}
		if actual != expected {
			t.Errorf("%s reads %q; expected %q", expression, actual, expected)
		}
	}
}
