package pgtest

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"testing"

	"slipstream/internal/loopback"
	"slipstream/internal/testsupport"
)

// StartPgBouncer returns the loopback port of a PgBouncer in transaction mode that admits every client, and skips the test without that program.
// All clients share one server connection, to the database that the keyword=value pairs of target describe.
func StartPgBouncer(t testing.TB, target string) int {
	t.Helper()
	program, err := exec.LookPath("pgbouncer")
	if err != nil {
		if program, err = exec.LookPath("/usr/sbin/pgbouncer"); err != nil {
			t.Skip("PgBouncer is not installed (Debian package pgbouncer)")
		}
	}
	port := FindFreePort(t)
	command := exec.Command(program, testsupport.WriteFile(t, "pgbouncer.ini", fmt.Sprintf(`[databases]
* = %s
[pgbouncer]
listen_addr = 127.0.0.1
listen_port = %d
unix_socket_dir =
auth_type = any
pool_mode = transaction
default_pool_size = 1
`, target, port)))
	if os.Geteuid() == 0 {
		command.Args = append(command.Args, "--user=nobody")
	}
	testsupport.StartProgram(t, command)
	WaitUntil(t, "PgBouncer accepts connections", func() bool {
		conn, err := net.Dial("tcp", loopback.FormatAddress(port))
		return err == nil && conn.Close() == nil
	})
	return port
}
