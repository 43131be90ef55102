package primary

import (
	"errors"
	"testing"

	"slipstream/internal/change"
	"slipstream/internal/testsupport"
)

func TestOtherSystemIsAdmittedOnlyAtTheFollowedAddress(t *testing.T) {
	t.Parallel()
	guard, err := OpenTimelineGuard("host=former,standby,successor", t.TempDir())
	testsupport.RequireNoError(t, err)
	for _, followed := range []followedHost{{"former:5432", 1, 1}, {"successor:5432", 2, 1}} {
		guard.setReplicatingHost(followed)
		guard.ConfirmFollowedHost()
	}
	for candidate, isExpectedFormer := range map[followedHost]bool{
		{"former:5432", 1, 1}: true, {"former:5432", 1, 2}: true, {"standby:5432", 1, 2}: true,
		{"former:5432", 2, 2}: false, {"successor:5432", 1, 2}: false, {"standby:5432", 3, 1}: true,
	} {
		if err := guard.admitHost(candidate); errors.Is(err, change.ErrFormerPrimary) != isExpectedFormer {
			t.Errorf("admitHost(%+v) returned %v; expected a rejection: %t", candidate, err, isExpectedFormer)
		}
	}
}
