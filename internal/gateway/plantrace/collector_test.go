package plantrace

import (
	"reflect"
	"testing"

	"slipstream/internal/postgres/serverlog"
)

func FuzzCollectorIgnoresFragmentBoundaries(f *testing.F) {
	f.Add("trace f f key", []byte("{RTE :relid 16390 :requiredPerms 2 :selectedCols\n\t(b 5 8) :insertedCols (b)}\n"), uint(9))
	f.Add("trace t t 33 key", []byte(`{QUERY :utilityStmt ? :funcid 16400} SQL statement "RESET transaction_isolation"`+"\n"), uint(55))
	f.Add("assignment f slipstream.min_lsn=0/1", []byte{}, uint(0))
	f.Fuzz(func(t *testing.T, report string, tree []byte, splitIndex uint) {
		collect := func(pieces ...[]byte) []*Findings {
			collector := Collector{IsStricter: func(_, _, _ string) bool { return false }, InspectCommand: func([]byte) uint64 { return 0 }}
			collector.TraceKey = "key"
			collector.Consume(serverlog.Fragment{Kind: serverlog.KindReport, Text: []byte(report)})
			collector.Consume(serverlog.Fragment{Kind: serverlog.KindQueryTree})
			for _, piece := range pieces {
				collector.Consume(serverlog.Fragment{Kind: serverlog.KindText, Text: piece})
			}
			findings, _ := collector.Take()
			return findings
		}
		splitIndex %= uint(len(tree) + 1)
		if whole, split := collect(tree), collect(tree[:splitIndex], tree[splitIndex:]); !reflect.DeepEqual(whole, split) {
			t.Errorf("a split at index %d changes the findings from %+v to %+v", splitIndex, whole[0], split[0])
		}
	})
}
