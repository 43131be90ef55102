package primary

import (
	"errors"
	"testing"

	"slipstream/internal/change"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

func TestTimelineAndLastPrimarySurviveARestart(t *testing.T) {
	directory := t.TempDir()
	// Each DSN has its own guard, as each process does.
	before, beforeErr := OpenTimelineGuard("host="+t.TempDir(), directory)
	testsupport.RequireNoError(t, errors.Join(beforeErr, before.AdmitHistory(change.History{SystemID: 1, Timeline: 2})))
	before.setLastPrimary("second")
	after, err := OpenTimelineGuard("host="+t.TempDir(), directory)
	testsupport.RequireNoError(t, err)
	if address, _ := after.getLastPrimary(); address != "second" {
		t.Errorf("the last primary is %q, expected second", address)
	}
	if err := after.AdmitHistory(change.History{SystemID: 1, Timeline: 1}); !errors.Is(err, change.ErrFormerPrimary) {
		t.Errorf("AdmitHistory returned %v for an earlier timeline", err)
	}
	testsupport.RequireNoError(t, after.AdmitHistory(change.History{SystemID: 2, Timeline: 1}))
}

func TestTimelineOfAnUnconfiguredSourceIsForgotten(t *testing.T) {
	t.Parallel()
	production := pgtest.StartPrimary(t, nil)
	clone := production.StartStandby(t, nil)
	clone.Promote(t)
	directory := t.TempDir()
	guard, err := OpenTimelineGuard(clone.TCPDSN(), directory)
	testsupport.RequireNoError(t, err)
	history, err := FetchHistory(t.Context(), clone.TCPDSN())
	testsupport.RequireNoError(t, errors.Join(err, guard.AdmitSource("clone_relay", history)))
	history.Timeline--
	for _, test := range []struct {
		dsn, relayAddress string
		expected          error
	}{
		{pgtest.FormatDSN(production.Port(), clone.Port()), "relay", change.ErrFormerPrimary},
		{production.TCPDSN(), "clone_relay", change.ErrFormerPrimary},
		{production.TCPDSN(), "relay", nil},
	} {
		guard, err := OpenTimelineGuard(test.dsn, directory, test.relayAddress)
		testsupport.RequireNoError(t, err)
		if err := guard.AdmitHistory(history); !errors.Is(err, test.expected) {
			t.Errorf("with %s and %s, AdmitHistory returned %v, expected %v", test.dsn, test.relayAddress, err, test.expected)
		}
	}
}
