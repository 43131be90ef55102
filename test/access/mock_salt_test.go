package access

import (
	"net"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"slipstream/internal/cluster"
	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/testsupport"
)

// readSalt returns the salt of node's SCRAM challenge for role.
func readSalt(t *testing.T, node *cluster.Node, role string) string {
	conn, err := net.Dial("tcp", node.ListenAddress)
	testsupport.RequireNoError(t, err)
	defer conn.Close()
	frontend := pgproto3.NewFrontend(conn, conn)
	var response pgproto3.BackendMessage
	for _, request := range []pgproto3.FrontendMessage{
		&pgproto3.StartupMessage{ProtocolVersion: pgproto3.ProtocolVersionNumber, Parameters: map[string]string{"user": role}},
		&pgproto3.SASLInitialResponse{AuthMechanism: "SCRAM-SHA-256", Data: []byte("n,,n=,r=nonce")},
	} {
		frontend.Send(request)
		testsupport.RequireNoError(t, frontend.Flush())
		response, err = frontend.Receive()
		testsupport.RequireNoError(t, err)
	}
	challenge, isChallenge := response.(*pgproto3.AuthenticationSASLContinue)
	if !isChallenge {
		t.Fatalf("%s answered role %s with %+v, expected a SCRAM challenge", node.Name, role, response)
	}
	return strings.Split(string(challenge.Data), ",")[1]
}

func TestSaltOfAnUnknownRoleIsStable(t *testing.T) {
	t.Parallel()
	for name, options := range map[string]clustertest.Options{"direct": {ReplicaCount: 2}, "routed": {ReplicaCount: 2, RouterCount: 1}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := clustertest.Start(t, options)
			expected := readSalt(t, c.Replicas[0], "unknown")
			if readSalt(t, c.Replicas[0], "other") == expected {
				t.Errorf("two unknown roles have the salt %s", expected)
			}
			testsupport.RequireNoError(t, c.Replicas[0].Restart())
			c.AwaitReady(t)
			for _, node := range append(c.Routers, c.Replicas...) {
				if actual := readSalt(t, node, "unknown"); actual != expected {
					t.Errorf("%s shows the salt %s, expected %s", node.Name, actual, expected)
				}
			}
		})
	}
}
