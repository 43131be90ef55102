package operations

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres"
	"slipstream/internal/testsupport"
)

func TestSystemdAcceptsTheUnits(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "systemd-analyze")
	for _, name := range []string{"slipstream-relay.service", "slipstream-replica.service", "slipstream-router.service"} {
		unit := strings.ReplaceAll(readDeployFile(t, "systemd/"+name), "/usr/local/bin/slipstream", clustertest.BuildExecutable(t))
		// An unknown key or an invalid value is only a warning.
		if output := testsupport.RunProgram(t, exec.Command("systemd-analyze", "verify", testsupport.WriteFile(t, name, unit))); strings.Contains(output, name) {
			t.Errorf("systemd-analyze verify reported:\n%s", output)
		}
	}
}

func TestUnitsRunUnderSystemd(t *testing.T) {
	if os.Getenv("SLIPSTREAM_TEST_SYSTEMD") == "" {
		t.Skip("SLIPSTREAM_TEST_SYSTEMD is not set; the test needs root and permission to create namespaces and a cgroup")
	}
	t.Parallel()
	installation, err := postgres.Find("")
	testsupport.RequireNoError(t, err)
	script, err := filepath.Abs("testdata/boot-systemd")
	testsupport.RequireNoError(t, err)
	output := testsupport.RunProgram(t, exec.Command(script, clustertest.BuildExecutable(t), deployDirectory, installation.BinDirectory, t.TempDir()))
	if t.Log(output); !strings.Contains(output, "The scenario has passed") {
		t.Error("the scenario did not reach its end")
	}
}
