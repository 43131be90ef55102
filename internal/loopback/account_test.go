package loopback

import "testing"

func TestOnlyTheOwnAccountAndRootAreTrusted(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		clientUID, ownUID int
		expected          bool
	}{{1000, 1000, true}, {0, 1000, true}, {1001, 1000, false}, {1000, 0, false}} {
		if actual := isTrustedAccount(testCase.clientUID, testCase.ownUID); actual != testCase.expected {
			t.Errorf("%+v: got %t", testCase, actual)
		}
	}
}
