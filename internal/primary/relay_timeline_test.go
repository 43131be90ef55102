package primary

import (
	"errors"
	"testing"

	"slipstream/internal/change"
	"slipstream/internal/testsupport"
)

func TestRelayThatGoesBackNoLongerVouchesForItsTimeline(t *testing.T) {
	t.Parallel()
	var guard TimelineGuard
	earlier, later := change.History{SystemID: 1, Timeline: 1}, change.History{SystemID: 1, Timeline: 2}
	testsupport.RequireNoError(t, errors.Join(guard.AdmitRelay("first", later), guard.AdmitRelay("second", later)))
	if err := guard.AdmitRelay("first", earlier); !errors.Is(err, change.ErrFormerPrimary) {
		t.Errorf("AdmitRelay returned %v while another relay is on the later timeline", err)
	}
	testsupport.RequireNoError(t, guard.AdmitRelay("second", earlier))
}
