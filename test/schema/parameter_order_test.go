package schema

import (
	"fmt"
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

func TestPrivilegeOnAParameterKeepsCommitOrder(t *testing.T) {
	t.Parallel()
	clustertest.ForEachSource(t, func(t *testing.T, source string) {
		c := clustertest.Start(t, clustertest.Options{Source: source, Fixture: payrollFixture})
		if c.Installation.MajorVersion < 15 {
			t.Skip("privileges on parameters need PostgreSQL 15")
		}
		primary := c.ConnectPrimary(t)
		alice, err := connectAsAlice(t.Context(), c.Replicas[0].DSN(), "password")
		testsupport.RequireNoError(t, err)
		defer alice.Close(t.Context())
		pgtest.Exec(t, alice, "SET slipstream.max_staleness = off") // No read asks for a heartbeat.
		for id := 1; id <= 20; id++ {
			isGranted, command := id%2 == 1, "REVOKE SET ON PARAMETER track_functions FROM alice"
			if isGranted {
				command = "GRANT SET ON PARAMETER track_functions TO alice"
			}
			pgtest.Exec(t, primary, fmt.Sprintf("%s; INSERT INTO salary VALUES (%d)", command, id))
			var hasRow, hasPrivilege bool
			pgtest.WaitUntil(t, "the replica has the row", func() bool {
				testsupport.RequireNoError(t, alice.QueryRow(t.Context(),
					"SELECT max(id) = $1, has_parameter_privilege('track_functions', 'SET') FROM salary", id).Scan(&hasRow, &hasPrivilege))
				return hasRow
			})
			if hasPrivilege != isGranted {
				t.Fatalf("row %d is visible before its transaction's %s", id, command)
			}
		}
		checkUndisturbed(t, c)
	})
}
