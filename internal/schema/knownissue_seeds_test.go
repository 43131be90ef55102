package schema

import (
	"testing"

	"slipstream/internal/schema/description"
	"slipstream/internal/testsupport"
)

func TestKnownIssueUsedFunctionThatLeavesItsExtensionCausesSeed(t *testing.T) {
	t.Parallel()
	p := startPair(t, "CREATE EXTENSION citext")
	p.exec("ALTER EXTENSION citext DROP FUNCTION citext_eq")
	testsupport.ExpectKnownIssue(t, "Needless seeds", description.ErrReseed.Error(), p.replay())
}
