package router

import (
	"encoding/json"
	"fmt"
	"net"
	"net/netip"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"slipstream/internal/cluster"
	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/pgwire"
	"slipstream/internal/pgwire/routerlink"
	"slipstream/internal/testsupport"
)

// TestReattachOfPreviousRouter plays a router of release 4bb018a, which sends an Attach after each write and never sets IsSameSession.
func TestReattachOfPreviousRouter(t *testing.T) {
	t.Parallel()
	f := startFleet(t, clustertest.Options{ReplicaCount: 1, Fixture: handOverFixture, ConfigureNode: func(config *cluster.NodeConfig) {
		if config.Role == cluster.RoleReplica {
			config.Arguments = append(config.Arguments, "--hba-file", testsupport.WriteFile(t, "pg_hba.conf", "host all app all trust\nhost all all all md5\n"))
		}
	}})
	replica, err := pgconn.ParseConfig(f.Replicas[0].DSN())
	testsupport.RequireNoError(t, err)
	hello, err := json.Marshal(routerlink.Hello{Token: f.readSecret(t, "router-token"), Purpose: routerlink.PurposeSession,
		Client: pgwire.Peer{Address: net.IPv4(127, 0, 0, 1), Port: 1}})
	testsupport.RequireNoError(t, err)
	attach := routerlink.Attach{Client: netip.MustParseAddrPort("127.0.0.1:1")}.AppendMessage(nil)

	for name, queries := range map[string][]string{
		"private connection": {"SELECT get_total()", "SELECT get_total()"},
		"pinned session":     {"DECLARE held CURSOR WITH HOLD FOR SELECT round_price()", "FETCH held"},
	} {
		t.Run(name, func(t *testing.T) {
			network, address := pgconn.NetworkAddress(replica.Host, replica.Port)
			socket, err := net.Dial(network, address)
			testsupport.RequireNoError(t, err)
			defer socket.Close()
			reader := pgwire.NewMessageReader(socket, 1<<10)
			runRequest := func(request []byte) {
				_, err := socket.Write(request)
				testsupport.RequireNoError(t, err)
				for {
					message, err := reader.ReadMessage(1 << 20)
					testsupport.RequireNoError(t, err)
					switch message[0] {
					case 'E':
						t.Fatalf("got the error %q", message)
					case 'Z':
						return
					}
				}
			}
			runRequest(pgwire.EncodeStartup(map[string]string{routerlink.OptionName: string(hello), "user": "app", "database": replica.Database,
				"search_path": "north, public"}))
			for index, sql := range queries {
				runRequest(pgwire.AppendMessage(attach[:len(attach):len(attach)], 'Q', sql, pgwire.Terminator))
				if name == "pinned session" { // A hand-over after DDL ends a connection that has compiled a user's type.
					f.ExecPrimary(t, fmt.Sprintf("CREATE VIEW unrelated%d AS SELECT 1", index))
					f.WaitUntilCaughtUp(t)
				}
			}
		})
	}
}
