package apply

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"slipstream/internal/testsupport"
)

// TestSpinModels checks each model exhaustively, and that the check fails for each planted defect.
func TestSpinModels(t *testing.T) {
	testsupport.SkipIfShort(t)
	t.Parallel()
	if _, err := exec.LookPath("spin"); err != nil {
		t.Skip("spin is not installed")
	}
	for _, test := range []struct{ model, defect, expected string }{
		{"coordination", "NO_DEFECT", "errors: 0"},
		{"coordination", "DEFECT_WAIT_OUTSIDE_MUTEX", "invalid end state (at"},
		{"coordination", "DEFECT_NO_MONITOR", "invalid end state (at"},
		{"commit", "NO_DEFECT", "errors: 0"},
		{"commit", "DEFECT_NO_TERMINATION", "assertion violated"},
		{"commit", "DEFECT_DECIDE_EARLY", "assertion violated"},
		{"commit", "DEFECT_ROLL_BACK_ALL", "assertion violated"},
		{"commit", "DEFECT_NO_ROLL_FORWARD", "assertion violated"},
		{"commit", "DEFECT_REMOVE_RECORD_LATER", "assertion violated"},
		{"commit", "DEFECT_NO_BARRIER", "assertion violated"},
		{"commit", "DEFECT_DROP_SHADOW_EARLY", "assertion violated"},
		{"commit", "DEFECT_NO_UNDO", "assertion violated"},
		{"commit", "DEFECT_SLICE_BEFORE_INSERTS", "assertion violated"},
	} {
		t.Run(test.model+"/"+test.defect, func(t *testing.T) {
			t.Parallel()
			path, err := filepath.Abs(filepath.Join("testdata", test.model+".pml"))
			if err != nil {
				t.Fatal(err)
			}
			command := exec.CommandContext(t.Context(), "spin", "-D"+test.defect, "-run", "-DSAFETY", "-m100000", path)
			command.Dir = t.TempDir()
			output, err := command.CombinedOutput()
			if text := string(output); !strings.Contains(text, test.expected) || strings.Contains(text, "max search depth too small") {
				t.Fatalf("expected %q; spin returned %v:\n%s", test.expected, err, output)
			}
		})
	}
}
