package testsupport

import (
	"regexp"
	"testing"
)

// ExpectKnownIssue marks a check as expected to fail. checkErr is the check's result, and issue is
// the title of its entry in docs/known-issues.md. The test fails if checkErr is nil, which
// means that the bug is gone, or if its text does not match the regular expression symptomPattern.
func ExpectKnownIssue(t testing.TB, issue, symptomPattern string, checkErr error) {
	t.Helper()
	switch {
	case checkErr == nil:
		t.Errorf("known issue %q no longer occurs: assert the correct behavior, and delete its entry in docs/known-issues.md", issue)
	case !regexp.MustCompile(symptomPattern).MatchString(checkErr.Error()):
		t.Errorf("the check of known issue %q returned %q, expected a match of %q", issue, checkErr, symptomPattern)
	default:
		t.Logf("expected failure, known issue %q: %v", issue, checkErr)
	}
}
