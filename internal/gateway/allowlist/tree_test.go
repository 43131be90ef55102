package allowlist

import (
	"slices"
	"testing"

	"slipstream/internal/gateway/statement"
)

// FuzzTreeReferences checks that no text, such as a column's name, hides a later call.
func FuzzTreeReferences(f *testing.F) {
	f.Add([]byte("{FUNCEXPR :funcid 2077 :args ({OPEXPR :opfuncid 1258 :args ({CONST :consttype 25 :constvalue 6 [ 24 0 0 0 97 46 ]} :relid 1259 :varattno -1"))
	f.Fuzz(func(t *testing.T, tree []byte) {
		if !slices.Contains(appendTreeReferences(nil, append(tree, " :funcid 1574 :location -1}"...)), statement.MakeOIDReference(1574)) {
			t.Errorf("%q hides the call", tree)
		}
	})
}
