package testsupport

import (
	"errors"
	"testing"
)

type failureRecorder struct {
	testing.TB
	hasFailed bool
}

func (r *failureRecorder) Errorf(string, ...any) { r.hasFailed = true }

func TestExpectKnownIssueAcceptsOnlyItsSymptom(t *testing.T) {
	for _, testCase := range []struct {
		checkErr       error
		expectsFailure bool
	}{
		{errors.New("the replica has 3 rows"), false},
		{errors.New("connection refused"), true},
		{nil, true},
	} {
		recorder := &failureRecorder{TB: t}
		ExpectKnownIssue(recorder, "Wrong rows", `has \d+ rows`, testCase.checkErr)
		if recorder.hasFailed != testCase.expectsFailure {
			t.Errorf("checkErr %v: hasFailed = %t, expected %t", testCase.checkErr, recorder.hasFailed, testCase.expectsFailure)
		}
	}
}
