package primary

import (
	"errors"
	"testing"

	"slipstream/internal/change"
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
