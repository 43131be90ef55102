package operations

import (
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/cluster"
	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/schema"
	"slipstream/internal/testsupport"
)

func replaceFile(t *testing.T, path, content string) {
	t.Helper()
	testsupport.RequireNoError(t, os.WriteFile(path, []byte(content), 0o600))
}

func replaceLogin(t *testing.T, dsn, user, password string) string {
	t.Helper()
	parsed, err := url.Parse(dsn)
	testsupport.RequireNoError(t, err)
	parsed.User = url.UserPassword(user, password)
	return parsed.String()
}

func TestRotatedSecretsNeedNoRestart(t *testing.T) {
	t.Parallel()
	clustertest.ForEachSource(t, func(t *testing.T, source string) {
		tokenPath := testsupport.WriteFile(t, "token", "\ufeff"+strings.Repeat("1", 32)+"\r\n")
		c := clustertest.Start(t, clustertest.Options{
			Source: source, Fixture: "CREATE TABLE item (id int PRIMARY KEY)",
			ConfigureNode: func(config *cluster.NodeConfig) {
				flags := map[cluster.Role][]string{
					cluster.RoleRelay:   {"--token-file", tokenPath},
					cluster.RoleReplica: {"--relay-token-file", tokenPath, "--admin-token-file", tokenPath},
				}
				config.Arguments = append(config.Arguments, flags[config.Role]...)
			},
		})
		primary := c.ConnectPrimary(t)
		pgtest.Exec(t, primary, "ALTER ROLE CURRENT_USER PASSWORD 'second'")
		c.PrimaryDSN = replaceLogin(t, c.PrimaryDSN, primary.Config().User, "second")
		for _, node := range c.Nodes() {
			replaceFile(t, filepath.Join(c.Directory, "control", node.Name+".primary"), c.PrimaryDSN)
		}
		replaceFile(t, tokenPath, strings.Repeat("2", 32))
		pgtest.Exec(t, primary, `SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE starts_with(application_name, 'slipstream');
			INSERT INTO item VALUES (1)`)
		pgtest.WaitUntil(t, "the replica has the new password and the row", func() (hasRow bool) {
			conn, err := pgx.Connect(t.Context(), replaceLogin(t, c.Replicas[0].DSN(), primary.Config().User, "second"))
			if err != nil {
				return false
			}
			defer conn.Close(t.Context())
			return conn.QueryRow(t.Context(), "SELECT array_agg(id) = '{1}' FROM item").Scan(&hasRow) == nil && hasRow
		})
		// A copy needs the admin token, and new connections to the primary and to the relay.
		expectOutput(t, []string{"resync", "--admin-url", c.Replicas[0].AdminURL(), "--admin-token-file", tokenPath, "item"}, 0)

		replaceFile(t, filepath.Join(c.Directory, "control", "reader.password"), "pässword \r\n")
		pgtest.WaitUntil(t, "the reader role has the new password", func() bool {
			conn, err := pgx.Connect(t.Context(), replaceLogin(t, c.Replicas[0].DSN(), schema.ReaderRole, "pässword"))
			return err == nil && conn.Close(t.Context()) == nil
		})
	})
}

func TestInvalidReaderPasswordKeepsTheStore(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ encoding, password, expectedMessage string }{
		{"UTF8", "p\xe4ssword\r\n", "is not one line of UTF-8"},
		{"EUC_JP", "pass€word", "is not valid in the database's encoding"},
	} {
		t.Run(test.encoding, func(t *testing.T) {
			t.Parallel()
			primary := pgtest.StartPrimary(t, nil, "--encoding", test.encoding)
			c := clustertest.Start(t, clustertest.Options{PrimaryDSN: primary.TCPDSN() + "&client_encoding=UTF8"})
			replica := c.Replicas[0]
			testsupport.RequireNoError(t, replica.Stop())
			replica.Arguments = []string{"--reader-password-file", testsupport.WriteFile(t, "password", test.password)}
			expectOutput(t, replica.Command()[1:], 2, test.expectedMessage)

			replica.Arguments = nil
			testsupport.RequireNoError(t, replica.Start())
			c.AwaitReady(t)
			if status := c.GetReplicaStatus(t, 0); status.SeedCount != 0 {
				t.Errorf("the replica has seeded again: %s", status.SeedReason)
			}
		})
	}
}
