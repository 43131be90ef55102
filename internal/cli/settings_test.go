package cli

import (
	"bytes"
	"os"
	"reflect"
	"strings"
	"testing"

	"slipstream/internal/testsupport"
	"slipstream/internal/textfile"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

func runProgram(t *testing.T, environment []string, arguments ...string) (status int, stdout, stderr string) {
	t.Helper()
	var outputBuffer, errorBuffer bytes.Buffer
	status = Run(t.Context(), arguments, environment, &outputBuffer, &errorBuffer)
	return status, outputBuffer.String(), errorBuffer.String()
}

// parseSettings returns a command with its settings loaded, without running it.
func parseSettings(environment []string, arguments ...string) (*cobra.Command, error) {
	command, rest, err := newRootCommand().Find(arguments)
	if err == nil {
		err = command.ParseFlags(rest)
	}
	if err == nil {
		err = loadSettings(command, environment)
	}
	return command, err
}

func TestFlagsOverrideVariablesWhichOverrideTheFile(t *testing.T) {
	t.Parallel()
	path := testsupport.WriteFile(t, "settings", "\ufeff"+strings.ReplaceAll(`
relay = ["a:1", "b:2"]
primary = "host=from-file"
data-dir = "/from/file"
max_workers = 5
workers-per-transaction = 2
queue-bytes = "3 MiB"
replica-index = ["CREATE INDEX i ON t (a, b)"]
[store-setting]
shared_preload_libraries = "a,b"
auto_explain.log_timing = false
`, "\n", "\r\n"))
	command, err := parseSettings(
		[]string{"SLIPSTREAM_CONFIG=" + path, "SLIPSTREAM_DATA_DIR=/from/variable", "SLIPSTREAM_MAX_WORKERS=6", "SLIPSTREAM_CRASH_POINT=x", "SLIPSTREAM_SOURCE=wal"},
		"replica", "--max-workers", "7", "--primary-file", "/from/flag")
	if err != nil {
		t.Fatal(err)
	}
	flags := command.Flags()
	for name, expected := range map[string]string{
		"relay": "[a:1,b:2]", "primary": "", "primary-file": "/from/flag", "data-dir": "/from/variable",
		"max-workers": "7", "workers-per-transaction": "2", "queue-bytes": "3.0 MiB",
	} {
		if actual := flags.Lookup(name).Value.String(); actual != expected {
			t.Errorf("%s is %q, expected %q", name, actual, expected)
		}
	}
	if actual := flags.Lookup("replica-index").Value.(pflag.SliceValue).GetSlice(); !reflect.DeepEqual(actual, []string{"CREATE INDEX i ON t (a, b)"}) {
		t.Errorf("replica-index is %q", actual)
	}
	expected := &mapValue{"shared_preload_libraries": "a,b", "auto_explain.log_timing": "false"}
	if actual := flags.Lookup("store-setting").Value; !reflect.DeepEqual(actual, expected) {
		t.Errorf("store-setting is %#v, expected %#v", actual, expected)
	}
}

func TestInvalidSettingsNameTheCause(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		arguments, variable, file, expected string
	}{
		{arguments: "replica --max-worker 3", expected: "did you mean --max-workers?"},
		{arguments: "replica --max-workers -3", expected: "not negative"},
		{arguments: "replica --queue-bytes 1,5GiB", expected: "a size such as 64MiB"},
		{arguments: "replica --store-setting work_mem", expected: "expected name=value"},
		{arguments: "replica", expected: "--relay is required"},
		{arguments: "replica --relay relayhost --data-dir d", expected: `invalid --relay address "relayhost"`},
		{arguments: "relay --source logical", expected: "expected one of auto, wal, pgoutput"},
		{arguments: "relay --data-dir d", expected: "--primary or --primary-file is required"},
		{arguments: "relay --data-dir d --primary a --primary-file b", expected: "both set"},
		{arguments: "relay --data-dir d --primary-file /nonexistent", expected: "--primary-file: open /nonexistent"},
		{arguments: "relay --config /nonexistent", expected: "--config: open /nonexistent"},
		{arguments: "stauts", expected: "status"},
		{arguments: "status", expected: "--admin-url"},
		{arguments: "relay", variable: "SLIPSTREAM_DATADIR=d", expected: "did you mean SLIPSTREAM_DATA_DIR?"},
		{arguments: "replica", variable: "SLIPSTREAM_MAX_WORKERS=many", expected: `SLIPSTREAM_MAX_WORKERS: invalid number "many"`},
		{arguments: "replica", file: "max-wrokers = 3", expected: `unknown key "max-wrokers" for slipstream replica; did you mean max-workers?`},
		{arguments: "replica", file: `source = "wal"`, expected: `unknown key "source"`},
		{arguments: "replica", file: "max-workers = 2.5", expected: `key "max-workers": invalid number "2.5"`},
		{arguments: "replica", file: "max-snapshot-age = 30", expected: "missing unit"},
		{arguments: "replica", file: `data-dir = ["a"]`, expected: "not an array"},
		{arguments: "replica", file: "[relay]\nlisten = 1", expected: "the file has no sections"},
		{arguments: "replica", file: "max-workers = 1\nmax_workers = 2", expected: "set twice"},
		{arguments: "relay", file: "\nprimary = \"password=hunter2", expected: "settings:2:"},
		{arguments: "relay", file: strings.Repeat("#", textfile.MaxSize+1), expected: "is larger than"},
	} {
		arguments := strings.Fields(test.arguments)
		if test.file != "" {
			arguments = append(arguments, "--config", testsupport.WriteFile(t, "settings", test.file))
		}
		status, _, stderr := runProgram(t, []string{test.variable}, arguments...)
		if status != exitUsage || !strings.Contains(stderr, test.expected) || strings.Contains(stderr, "hunter2") {
			t.Errorf("%s: status %d and message %q, expected status %d and %q", arguments, status, stderr, exitUsage, test.expected)
		}
	}
}

func TestOperatorCommandReadsNodeFile(t *testing.T) {
	t.Parallel()
	command, err := parseSettings(nil, "preflight", "--config", testsupport.WriteFile(t, "settings", "primary = 'host=p'\nretention-bytes = '1GiB'"))
	if err != nil {
		t.Fatal(err)
	}
	if actual, _ := command.Flags().GetString("primary"); actual != "host=p" {
		t.Errorf("primary is %q", actual)
	}
}

func FuzzConfigurationFile(f *testing.F) {
	f.Add("relay = ['a:1']\nqueue-bytes = '1MiB'\n[store-setting]\na.b = 1\n")
	path := testsupport.WriteFile(f, "settings", "")
	f.Fuzz(func(t *testing.T, content string) {
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := parseSettings(nil, "replica", "--config", path); err != nil && !strings.Contains(err.Error(), path) {
			t.Errorf("the error does not name the file: %v", err)
		}
	})
}

func TestDeployedConfigurationFilesAreValid(t *testing.T) {
	t.Parallel()
	for role, required := range map[string][]string{
		"relay": {"data-dir", "primary-file"}, "replica": {"data-dir", "primary-file"}, "router": {"relay", "token-file"},
	} {
		unit, err := os.ReadFile("../../deploy/systemd/slipstream-" + role + ".service")
		if err != nil {
			t.Fatal(err)
		}
		_, commandLine, _ := strings.Cut(string(unit), "ExecStart=")
		commandLine, _, _ = strings.Cut(strings.ReplaceAll(commandLine, "/etc/slipstream", "../../deploy"), "\n")
		command, err := parseSettings(nil, strings.Fields(commandLine)[1:]...)
		if err == nil {
			err = requireSettings(command, required...)
		}
		if err != nil || command.Name() != role {
			t.Errorf("the unit of a %s runs the command %s: %v", role, command.Name(), err)
		}
	}
}
