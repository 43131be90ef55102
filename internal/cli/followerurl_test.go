package cli

import "testing"

func TestLoopbackFollowerIsOnTheMachineOfItsRelay(t *testing.T) {
	for relayURL, expected := range map[string]string{
		"http://203.0.113.9:7401": "http://203.0.113.9:7433",
		"http://127.0.0.1:7401":   "http://127.0.0.1:7433",
	} {
		if actual := resolveFollowerURL("http://127.0.0.1:7433", relayURL); actual != expected || getLoopbackURL(actual) != "" {
			t.Errorf("the follower of %s is %s with fallback %q, expected %s without one", relayURL, actual, getLoopbackURL(actual), expected)
		}
	}
}
