package router

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"slipstream/internal/cluster"
	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

// TestLoginsOnThePrimary lists the primary after hosts that never answer, which in turn would outlast the client's timeout.
func TestLoginsOnThePrimary(t *testing.T) {
	t.Parallel()
	primary := pgtest.StartPrimary(t, nil)
	directory, err := os.Stat(primary.DataDirectory())
	testsupport.RequireNoError(t, err)
	authorityPath := filepath.Join(t.TempDir(), "authority.crt")
	rotateCertificate := func() {
		certificate, key := testsupport.NewCertificate(t)
		testsupport.RequireNoError(t, os.WriteFile(authorityPath, []byte(certificate), 0o644))
		for name, content := range map[string]string{"server.crt": certificate, "server.key": key} {
			path := filepath.Join(primary.DataDirectory(), name)
			testsupport.RequireNoError(t, os.WriteFile(path, []byte(content), 0o600))
			testsupport.RequireNoError(t, os.Chown(path, int(directory.Sys().(*syscall.Stat_t).Uid), -1))
		}
		pgtest.Exec(t, primary.Open(t), "ALTER SYSTEM SET ssl = on")
		primary.Stop()
		testsupport.RequireNoError(t, primary.Start(t.Context()))
	}
	rotateCertificate()
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	testsupport.RequireNoError(t, err)
	defer silent.Close()
	var addresses []string
	for range 8 {
		l := startLink(t, silent.Addr().String())
		addresses = append(addresses, l.getAddress())
	}
	f := startFleet(t, clustertest.Options{RoutesWrites: true, ReplicaCount: 1, Fixture: writeFixture, PrimaryDSN: primary.TCPDSN(),
		ConfigureNode: func(config *cluster.NodeConfig) {
			if config.Role == cluster.RoleRouter {
				config.PrimaryDSN = fmt.Sprintf("postgres://%s,127.0.0.1:%d?sslmode=verify-ca&sslrootcert=%s", strings.Join(addresses, ","), primary.Port(), authorityPath)
			}
		}})
	const recordKeepalive = "INSERT INTO event (name) VALUES (current_setting('tcp_keepalives_idle')) RETURNING name"
	c := f.connect(t)
	c.expect(recordKeepalive, "5 I")
	c.query("BEGIN; DELETE FROM event; RESET ALL")
	c.expect(recordKeepalive+"; COMMIT", "5 I")

	rotateCertificate()
	f.connect(t).expect(recordKeepalive, "5 I")
}
