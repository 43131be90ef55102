package schema

import (
	"testing"

	"slipstream/internal/schema/description"
	"slipstream/internal/testsupport"
)

func TestKnownIssueUsedOperatorThatLeavesItsExtensionCausesSeed(t *testing.T) {
	t.Parallel()
	p := startPair(t, "CREATE EXTENSION citext")
	p.exec("ALTER EXTENSION citext DROP OPERATOR = (citext, citext)")
	testsupport.ExpectKnownIssue(t, "Needless seeds", description.ErrReseed.Error(), p.replay())
}
