package chaos

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"slipstream/internal/testsupport"
)

func TestLogExcerptMergesNodesAroundFailure(t *testing.T) {
	directory, startTime := t.TempDir(), time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	logs := map[string]string{}
	for second := range 200 {
		logs[[]string{"relay-0.log", "replica-1.log"}[second%2]] += fmt.Sprintf("time=%s msg=%d\nno timestamp\n", startTime.Add(time.Duration(second)*time.Second).Format(time.RFC3339), second)
	}
	testsupport.RequireNoError(t, os.Mkdir(filepath.Join(directory, "logs"), 0o700))
	for name, content := range logs {
		testsupport.RequireNoError(t, os.WriteFile(filepath.Join(directory, "logs", name), []byte(content), 0o600))
	}
	excerpt := FormatLogExcerpt(directory, startTime.Add(100*time.Second))
	if !strings.HasPrefix(excerpt, "00:00:40.000 relay-0 msg=40\n00:00:41.000 replica-1 msg=41\n") || !strings.HasSuffix(excerpt, "00:01:59.000 replica-1 msg=119\n") {
		t.Errorf("expected the lines of seconds 40 to 119, got:\n%s", excerpt)
	}
}
