package pgtest

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"slipstream/internal/postgres"
)

// StartStandby starts a physical standby of s, with the settings of StartPrimary. The arguments are for pg_basebackup.
func (s *Server) StartStandby(t testing.TB, settings map[string]string, arguments ...string) *Server {
	t.Helper()
	return startServer(t, getPrimarySettings(settings), nil, func(server *postgres.Server) error {
		return server.InitializeStandby(t.Context(), s.TCPDSN(), "", append(arguments, "--no-sync")...)
	})
}

// Promote makes a running standby a primary.
func (s *Server) Promote(t testing.TB) {
	t.Helper()
	if err := s.Server.Promote(t.Context()); err != nil {
		t.Fatal(err)
	}
}

// StartAsStandbyOf starts a stopped server, which has no WAL that primary lacks, as its standby.
func (s *Server) StartAsStandbyOf(t testing.TB, primary *Server) {
	t.Helper()
	for name, content := range map[string]string{"standby.signal": "", "postgresql.auto.conf": "primary_conninfo = '" + primary.TCPDSN() + "'\n"} {
		if err := os.WriteFile(filepath.Join(s.DataDirectory(), name), []byte(content), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if err := s.Start(t.Context()); err != nil {
		t.Fatal(err)
	}
}

// FormatDSN returns a connection URL for the superuser that lists these loopback ports.
func FormatDSN(ports ...int) string {
	var hosts []string
	for _, port := range ports {
		hosts = append(hosts, fmt.Sprintf("127.0.0.1:%d", port))
	}
	return fmt.Sprintf("postgres://postgres@%s/%s?sslmode=disable", strings.Join(hosts, ","), Database)
}
