package schema

import "testing"

func TestConstantOfATypeWithALongerNameIsNoUse(t *testing.T) {
	t.Parallel()
	for expression, expected := range map[string]bool{"'a'::public.e": true, "f('{a}'::public.e[])": true, "'a'::public.e2": false, "'a'::public.e_old": false} {
		var column object
		column.Default = expression
		if actual := (&reconciler{}).hasConstant(&column, typeUsers{typeNames: []string{"public.e"}}, "'"); actual != expected {
			t.Errorf("hasConstant(%s) is %t", expression, actual)
		}
	}
}
