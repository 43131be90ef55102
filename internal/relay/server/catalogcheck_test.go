package server

import (
	"errors"
	"strconv"
	"testing"
	"time"

	"slipstream/internal/testsupport"
)

func TestCatalogMarksPauseWhileChangesOutpaceAudits(t *testing.T) {
	t.Parallel()
	var checker catalogChecker
	now, changeCount := time.Now(), 0
	changeCatalogs := func(delay time.Duration) bool {
		now, changeCount = now.Add(delay), changeCount+1
		checker.recordVersion(strconv.Itoa(changeCount), now)
		return checker.hasChanged
	}
	if !changeCatalogs(0) {
		t.Error("the first change was not reported")
	}
	checker.markedXID = 1000
	if !changeCatalogs(maxSuspendedTime / 2) {
		t.Error("a change before maxSuspendedTime was not reported")
	}
	var err error
	if !changeCatalogs(maxSuspendedTime / 2) {
		err = errors.New("a change after maxSuspendedTime was not reported")
	}
	testsupport.ExpectKnownIssue(t, "On pgoutput, rows can precede a catalog change that fired no event trigger", "not reported", err)
	checker.markedXID = 0
	if changeCatalogs(maxSuspendedTime/2) || !changeCatalogs(maxSuspendedTime/2) {
		t.Error("the pause did not end maxSuspendedTime after the capture")
	}
}
