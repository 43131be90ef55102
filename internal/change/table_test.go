package change

import "testing"

func FuzzParseTableAction(f *testing.F) {
	f.Add([]byte(tableActionPrefix + `{"Table":16400,"ReplacesRows":true,"Shadow":"\"a\".\"b\"","CatchUpFrom":"1/2"}`))
	f.Add([]byte(`{"version":1}`))
	f.Fuzz(func(t *testing.T, payload []byte) {
		action, err := ParseTableAction(payload)
		if action == nil || err != nil {
			return
		}
		var decoded Change
		if _, err := decoded.Decode(action.Encode()); err != nil {
			t.Fatal(err)
		}
		if again, err := ParseTableAction(decoded.Payload); again == nil || *again != *action {
			t.Fatalf("%+v becomes %+v in a round trip: %v", action, again, err)
		}
	})
}
