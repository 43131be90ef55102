package admin

import (
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"slipstream/internal/testsupport"
)

func TestProfilesRefuseAnotherAccount(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		t.Skip("only root can start a client under another account")
	}
	host, port, _ := strings.Cut(strings.TrimPrefix(startServer(t, Node{}).URL(), "http://"), ":")
	for path, expected := range map[string]string{"/debug/pprof/goroutine": "403", "/healthz": "200"} {
		client := exec.Command("bash", "-c", `exec 3<>"/dev/tcp/$0/$1"; printf 'GET %s HTTP/1.0\r\n\r\n' "$2" >&3; head -n 1 <&3`, host, port, path)
		client.Dir, client.SysProcAttr = "/", &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: 65534, Gid: 65534}}
		if status := testsupport.RunProgram(t, client); !strings.Contains(status, expected) {
			t.Errorf("%s answered %q, expected status %s", path, status, expected)
		}
	}
}
