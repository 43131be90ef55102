package access

import (
	"fmt"
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
)

// The login waits for the role for at most a second.
func TestTimedLoginDirectlyAfterCreateRole(t *testing.T) {
	clustertest.ForEachSource(t, func(t *testing.T, source string) {
		c := startCluster(t, clustertest.Options{Source: source})
		primary := c.ConnectPrimary(t)
		for index := range 10 {
			role := fmt.Sprint("tenant_", index)
			pgtest.Exec(t, primary, "CREATE ROLE "+role+" LOGIN PASSWORD 'secret'")
			c.checkReplica(formatLogin(role), "SELECT current_user", role)
		}
	})
}
