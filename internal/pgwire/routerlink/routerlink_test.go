package routerlink

import (
	"net/netip"
	"reflect"
	"testing"

	"slipstream/internal/change"
	"slipstream/internal/pgwire"
)

var (
	exampleSettings = []Setting{{Name: "app.a", Value: "\xff", IsPlaceholder: true}, {Name: "role"}}
	exampleReport   = Report{Failure: FailureMissing, IsPinned: true, NeedsPrimary: true, HasReadTypes: true, HasSettings: true, CompiledSchemas: "schemas",
		Settings:     EncodeSettings(exampleSettings),
		MaxStaleness: UnstatedStaleness, Statements: []StatementChange{{"a", Definition{"P", 1 << 63, EncodeSettings([]Setting{{Name: "role", Value: "none"}})}}, {Name: "b"}}}
	exampleAttach = Attach{Seen: Point{change.History{SystemID: 1<<63 + 1, DatabaseOID: 1 << 31, Timeline: 3}, 1<<40 + 1<<31, 7, 8, 0}, SeenAge: 5,
		Write: Point{Position: 9, ResetTime: 6}, WriteAge: 2, WaitTimeout: 3, MinLSNAge: 4, Client: netip.MustParseAddrPort("10.1.2.3:65000"),
		IsFailed: true, IsSameSession: true, Interruption: &pgwire.Error{Code: "40001", Message: "message"}}
)

func getBody(message []byte) *pgwire.FieldReader {
	return &pgwire.FieldReader{Rest: message[pgwire.HeaderSize:pgwire.GetMessageSize(message)]}
}

func TestMessagesRoundTrip(t *testing.T) {
	actual := []any{ReadReport(getBody(exampleReport.AppendMessage(nil))), ReadAttach(getBody(exampleAttach.AppendMessage([]byte{1})[1:])),
		exampleReport.Settings.Decode()}
	if expected := []any{exampleReport, exampleAttach, exampleSettings}; !reflect.DeepEqual(actual, expected) {
		t.Errorf("got %+v, expected %+v", actual, expected)
	}
}

func FuzzMessages(f *testing.F) {
	f.Add(getBody(exampleReport.AppendMessage(nil)).Rest)
	f.Add(getBody(exampleAttach.AppendMessage(nil)).Rest)
	f.Fuzz(func(t *testing.T, body []byte) {
		report, attach := ReadReport(&pgwire.FieldReader{Rest: body}), ReadAttach(&pgwire.FieldReader{Rest: body})
		report.Settings.Decode()
		if again := ReadReport(getBody(report.AppendMessage(nil))); !reflect.DeepEqual(again, report) {
			t.Errorf("%+v has become %+v", report, again)
		}
		if again := ReadAttach(getBody(attach.AppendMessage(nil))); !reflect.DeepEqual(again, attach) {
			t.Errorf("%+v has become %+v", attach, again)
		}
	})
}
