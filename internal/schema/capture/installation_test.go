package capture

import (
	"os"
	"slices"
	"strings"
	"testing"

	"slipstream/internal/testsupport"
)

// A function that the uninstallation lacks counts as the user's, and makes the next set-up refuse the schema.
func TestUninstallationHasTheFunctionsOfAllReleases(t *testing.T) {
	content, err := os.ReadFile("testdata/released_functions.txt")
	testsupport.RequireNoError(t, err)
	known := strings.Split(listInstalledFunctions()+", "+earlierFunctions, ", ")
	for name := range strings.FieldsSeq(string(content)) {
		if !slices.Contains(known, name) {
			t.Errorf("a release has created function %s, which is neither installed nor in earlierFunctions", name)
		}
	}
}
