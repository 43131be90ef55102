package operations

import (
	"bytes"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/loopback"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

// versionRewriter changes the major version in a server's ParameterStatus message to 99 while isEnabled is set.
type versionRewriter struct {
	io.Writer
	isEnabled *atomic.Bool
}

func (r versionRewriter) Write(data []byte) (int, error) {
	if _, version, isFound := bytes.Cut(data, []byte("server_version\x00")); isFound && r.isEnabled.Load() {
		copy(version, "99")
	}
	return r.Writer.Write(data)
}

func startVersionProxy(t *testing.T, serverPort int, isEnabled *atomic.Bool) (port int) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testsupport.RequireNoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go func() {
				defer client.Close()
				if server, err := net.Dial("tcp", loopback.FormatAddress(serverPort)); err == nil {
					go func() { _, _ = io.Copy(server, client); _ = server.Close() }()
					_, _ = io.Copy(versionRewriter{client, isEnabled}, server)
				}
			}()
		}
	}()
	return listener.Addr().(*net.TCPAddr).Port
}

func TestRelayChangesNothingOnAnUntestedVersion(t *testing.T) {
	t.Parallel()
	server := pgtest.StartPrimary(t, nil)
	var isUpgraded atomic.Bool
	dsn := pgtest.FormatDSN(startVersionProxy(t, server.Port(), &isUpgraded))
	c := clustertest.Start(t, clustertest.Options{PrimaryDSN: dsn, ReplicaCount: -1})
	relay := c.Relays[0]
	testsupport.RequireNoError(t, relay.Stop())

	// pg_upgrade keeps no slot, and a running relay would repair its objects.
	isUpgraded.Store(true)
	conn := server.Open(t)
	pgtest.WaitUntil(t, "the relay's slot is free", func() bool {
		return pgtest.QueryValue[bool](t, conn, "SELECT NOT bool_or(active) FROM pg_replication_slots")
	})
	pgtest.Exec(t, conn, "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots")
	pgtest.Exec(t, conn, "DROP PUBLICATION slipstream")
	testsupport.RequireNoError(t, relay.Start())
	pgtest.WaitUntil(t, "the relay reports the version", func() bool {
		return strings.Contains(c.GetRelayStatus(t, 0).Reason, "it has PostgreSQL 99")
	})
	const createdSQL = "SELECT (SELECT count(*) FROM pg_replication_slots) + (SELECT count(*) FROM pg_publication WHERE pubname = 'slipstream')"
	if count := pgtest.QueryValue[int](t, conn, createdSQL); count != 0 {
		t.Errorf("the relay has created %d slots or publications", count)
	}
	testsupport.RequireNoError(t, relay.Stop())
	expectOutput(t, []string{"teardown", "--primary", dsn}, 0)
}
