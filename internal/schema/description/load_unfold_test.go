package description

import (
	"fmt"
	"strings"
	"testing"

	"slipstream/internal/change"
)

// encodeSteps has one change for each pair of a letter and a table's digit: b begins a load, e ends it, r is a rewrite, i an insert and t a truncation.
func encodeSteps(steps string) (encoded []byte) {
	for index := 0; index+1 < len(steps); index += 2 {
		id := change.TableID(steps[index+1] % 4)
		next := change.Change{Op: change.OpSchema}
		switch steps[index] {
		case 'b':
			next.Payload = EncodeLoadBegin(id, nil)
		case 'e':
			next.Payload = EncodeLoadEnd(id)
		case 'r':
			next.Payload = EncodeEvents(EncodeEvent(ClassRewrite, uint32(id), nil))
		case 't':
			next = change.Change{Op: change.OpTruncate, Table: id}
		default:
			next = change.Change{Op: change.OpInsert, Table: id}
		}
		encoded = next.AppendTo(encoded)
	}
	return encoded
}

// decodeSteps reverses encodeSteps. The letter a stands for a change.TableAction.
func decodeSteps(t *testing.T, encoded []byte) string {
	var steps strings.Builder
	if err := change.VisitChanges(encoded, func(next *change.Change) error {
		letter, id := map[change.Op]string{change.OpInsert: "i", change.OpTruncate: "t"}[next.Op], next.Table
		if action, _ := change.ParseTableAction(next.Payload); action != nil {
			letter, id = "a", action.Table
		} else if next.Op == change.OpSchema {
			event := parseOnlyEntry(next.Payload)
			letter, id = map[Class]string{ClassLoad: "b", ClassLoaded: "e", ClassRewrite: "r"}[event.Class], change.TableID(event.OID)
		}
		_, err := fmt.Fprint(&steps, letter, id)
		return err
	}); err != nil {
		t.Fatal(err)
	}
	return steps.String()
}

func TestUnfoldLoads(t *testing.T) {
	const impossible = "impossible"
	for steps, expected := range map[string]string{
		"i1t2":                 "i1t2",
		"b1i1i2i1e1i1":         "b1i2a1i1i1i1",
		"r1b1i1r2b2i2r3e1e2t1": "r1r2r3a1a2i1i2t1",
		"r2b1i1e1r1b1i1e1":     "r2b1a1i1r1a1i1",
		"b1i1":                 impossible,
		"b1i1t1e1":             impossible,
		"b1i1b1i1e1":           impossible,
		"b1i1e1e1":             impossible,
	} {
		actual := impossible
		if unfolded, isPossible := UnfoldLoads(encodeSteps(steps)); isPossible {
			actual = decodeSteps(t, unfolded)
		}
		if actual != expected {
			t.Errorf("%s is unfolded to %s, expected %s", steps, actual, expected)
		}
	}
}

func FuzzUnfoldLoadsKeepsRows(f *testing.F) {
	f.Add("r1b1i1r2b2i2r3e1e2t1")
	f.Fuzz(func(t *testing.T, steps string) {
		encoded := encodeSteps(steps)
		unfolded, isPossible := UnfoldLoads(encoded)
		for id := range 4 {
			insert := fmt.Sprint("i", id)
			if isPossible && strings.Count(decodeSteps(t, unfolded), insert) != strings.Count(decodeSteps(t, encoded), insert) {
				t.Errorf("%s is unfolded to %s", decodeSteps(t, encoded), decodeSteps(t, unfolded))
			}
		}
	})
}
