package pgoutput

import (
	"encoding/binary"
	"slices"
	"testing"

	"slipstream/internal/postgres/pgtest"
)

func encodePath(text string) []byte {
	return append(binary.BigEndian.AppendUint32(nil, uint32(len(text)+1)), "\x01"+text...)
}

// It combines every operator with every kind of last operand and step, in every context.
func TestEveryRegroupedPathIsAmbiguous(t *testing.T) {
	t.Parallel()
	conn := pgtest.Start(t, nil).Open(t)
	pgtest.Exec(t, conn, `CREATE FUNCTION print_if_regrouped(source text) RETURNS text LANGUAGE plpgsql AS $$
		BEGIN RETURN CASE WHEN NOT record_image_eq(ROW(source::jsonpath), ROW(source::jsonpath::text::jsonpath)) THEN source::jsonpath END;
		EXCEPTION WHEN syntax_error THEN RETURN NULL; END $$`)
	texts := pgtest.QueryValue[[]string](t, conn, `SELECT array_remove(array_agg(
			print_if_regrouped(format(context, '(' || format(operation, operand) || ')' || step))), NULL)
		FROM unnest($1::text[]) context, unnest($2::text[]) operation, unnest($3::text[]) operand, unnest($4::text[]) step`,
		[]string{"%s", "%s + 1", "strict 1 - %s", "%s * 2", "$ ? (%s > 1)", "$[%s]", "-$[1 to %s]", "exists(%s)", `%s starts with "a"`},
		[]string{"-%s", "+%s", "$ * %s", "1 %% %s", "$ / %s", "$ - %s", "1 + %s", "$ == %s", "!($ == %s)", `%s like_regex "a"`},
		[]string{"$", "$x", "$.a", "1", "1.5", "null", `"a\" \\"`, "($ + 1)", "-$", "$.**{2}", "(1).size()"},
		[]string{".a", ".*", ".**", "[0]", "[*]", ".abs()", " ? (@ > 1)"})
	if len(texts) < 1000 {
		t.Errorf("%d paths are regrouped, expected at least 1000", len(texts))
	}
	for _, text := range texts {
		if actual := appendAmbiguousPaths(nil, encodePath(text)); !slices.Equal(actual, []string{text}) {
			t.Fatalf("the ambiguous paths of %s are %q, expected that path", text, actual)
		}
	}
}

func TestOrdinaryPathsAreNotAmbiguous(t *testing.T) {
	for _, text := range []string{
		`$."a"[*]."b-c"."d"`, `$?(@."a" > -1.5 && @."b" == @."c")."d"`, `($."price" * $."count")`, `(-$."a")`, `$[last - 1]."a"`,
		`$?(@."a" * 2 > $"limit" && @ like_regex "a + $.b")`, `$.**{1 to last}.*`, `{"a": -1, "b": [-2]}`,
	} {
		if actual := appendAmbiguousPaths(nil, encodePath(text)); actual != nil {
			t.Errorf("the ambiguous paths of %s are %q, expected none", text, actual)
		}
	}
}

func FuzzAmbiguousPaths(f *testing.F) {
	f.Add(encodePath(`($."a" * $."b".abs() + 1)`))
	f.Add([]byte("\x01\x00\x00\x80\x1b\x00\x00\x00\x00\x00\x00\x00"))
	f.Fuzz(func(t *testing.T, data []byte) {
		if paths := appendAmbiguousPaths(nil, data); len(paths) > 0 && hasStoredPaths(nil, paths) {
			t.Errorf("an empty record proves the paths %q", paths)
		}
		if hasStoredPaths(data, []string{""}) {
			t.Error("a stored path has an empty text")
		}
	})
}
