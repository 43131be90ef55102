package gateway

import "testing"

func TestRouterGetsMajorVersionOfPrimary(t *testing.T) {
	for _, test := range []struct {
		hasPrimary     bool
		primaryVersion int
		expected       string
	}{{true, 15, "15.0"}, {true, 18, "18.1"}, {false, 15, "18.1"}} {
		var s session
		s.router.hello.HasPrimary, s.login.policy.MajorVersion = test.hasPrimary, test.primaryVersion
		if s.noteParameterStatus([]byte("server_version\x0018.1\x00")); s.parameters[0].value != test.expected {
			t.Errorf("%+v: got %q", test, s.parameters[0].value)
		}
	}
}
