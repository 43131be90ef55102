package schema

import (
	"testing"

	"slipstream/internal/testsupport"
)

func TestKnownIssueCastThatLeavesItsExtensionCausesSeed(t *testing.T) {
	t.Parallel()
	p := startPair(t, "CREATE EXTENSION citext")
	p.exec("ALTER EXTENSION citext DROP CAST (boolean AS citext)")
	testsupport.ExpectKnownIssue(t, "Needless seeds", ErrReseed.Error(), p.replay())
}
