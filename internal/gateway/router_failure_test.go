package gateway

import (
	"testing"

	"github.com/jackc/pgerrcode"

	"slipstream/internal/pgwire/routerlink"
	"slipstream/internal/snapshot"
)

// A router repeats a slow FailureStale only on a fresher replica, and its last probe can precede the withdrawal.
func TestRefusalWithoutAnySnapshotIsNotReportedAsStale(t *testing.T) {
	t.Parallel()
	publisher := snapshot.NewPublisher(snapshot.Config{})
	publisher.Withdraw("the store is starting")
	s := &session{server: &Server{config: Config{Publisher: publisher}}}
	s.hasError, s.errorCode = true, pgerrcode.SnapshotTooOld
	if failure := s.classifyFailure(); failure != routerlink.FailureMissing {
		t.Errorf("the failure is %d, expected FailureMissing (%d)", failure, routerlink.FailureMissing)
	}
	err := publisher.WaitForRequirement(t.Context(), snapshot.FreshnessRequirement{MinPosition: 1})
	if code := s.convertAttachError(err).Code; code != pgerrcode.CannotConnectNow {
		t.Errorf("an Attach fails with %s, expected %s", code, pgerrcode.CannotConnectNow)
	}
}
