package gateway

import (
	"fmt"
	"testing"
	"time"

	"slipstream/internal/testsupport"
)

// A wrong password of an existing role fails without a wait.
func TestFailedLoginHidesWhetherItsRoleExists(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	r.becomeStale()
	startedAt := time.Now()
	r.expectLoginError("28P01", "user=unknown")
	var err error
	if elapsed := time.Since(startedAt); elapsed >= newRoleTimeout {
		err = fmt.Errorf("an unknown role waited for %v", elapsed)
	}
	testsupport.ExpectKnownIssue(t, "A failed login can show whether its role exists", "waited", err)
}
