package server

import (
	"errors"
	"testing"

	"slipstream/internal/change"
	"slipstream/internal/testsupport"
)

// A replica has neither a commit time nor a later heartbeat right after an undescribed commit, or after a seed without a relay.
func TestLostCommitWithoutATimeIsRefused(t *testing.T) {
	t.Parallel()
	primary := newFakePrimary(1)
	relayNode := startRelay(t, primary, Config{})
	lostPosition := primary.update(func() { primary.generator.Position += 100 })
	primary.writeCommits(1, 10)
	_, err := subscribeTo(t, lostPosition, relayNode).Next(testsupport.NewContext(t))
	switch {
	case err == nil:
		err = errors.New("the relay has accepted the position of a lost commit")
	case errors.Is(err, change.ErrHistory):
		err = nil
	}
	testsupport.ExpectKnownIssue(t, "A restore can go unnoticed after a commit without a time", "has accepted", err)
}
