package seed

import (
	"context"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/schema/tablestate"
	"slipstream/internal/seed/scan"
	"slipstream/internal/testsupport"
)

// startLossyProxy forwards connections to server, but never answers one for whose index shouldDrop returns true.
func startLossyProxy(t *testing.T, server *pgtest.Server, shouldDrop func(index int) bool) (port int) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testsupport.RequireNoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	serveClient := func(client net.Conn, isDropped bool) {
		defer client.Close()
		if isDropped {
			_, _ = io.Copy(io.Discard, client)
		} else if upstream, err := net.Dial("tcp", fmt.Sprint("127.0.0.1:", server.Port())); err == nil {
			go func() { _, _ = io.Copy(upstream, client); _ = upstream.Close() }()
			_, _ = io.Copy(client, upstream)
		}
	}
	go func() {
		index := 0
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go serveClient(client, shouldDrop(index))
			index++
		}
	}()
	return listener.Addr().(*net.TCPAddr).Port
}

func TestSeedContinuesAfterAConnectTimeout(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item SELECT generate_series(1, 100)", nil)
	var isCopyStarting atomic.Bool
	f.config.PrepareTable = func(context.Context, *pgx.Conn, tablestate.Table, TableStatistics) error {
		isCopyStarting.Store(true)
		return nil
	}
	const observerIndex, replicationIndex = 0, 2
	port := startLossyProxy(t, f.primary, func(index int) bool {
		return index == observerIndex || index == replicationIndex || isCopyStarting.Swap(false)
	})
	f.config.PrimaryDSN = pgtest.FormatDSN(port) + "&connect_timeout=3"
	_, storeConn := f.runSeed(t)
	f.compareTables(t, storeConn, "item")
	if isCopyStarting.Load() {
		t.Error("no connection followed PrepareTable, expected that of a reader")
	}
}

func TestPeerSnapshotSurvivesAConnectTimeout(t *testing.T) {
	t.Parallel()
	peer := pgtest.StartPrimary(t, nil)
	pgtest.Exec(t, peer.Open(t), `CREATE SCHEMA slipstream;
		CREATE TABLE slipstream.progress AS SELECT pg_lsn '0/7' AS position, 1 AS system_id, 1 AS database_oid, 1 AS timeline`)
	const exporterIndex = 1
	port := startLossyProxy(t, peer, func(index int) bool { return index == exporterIndex })
	snapshot, err := scan.OpenPeer(t.Context(), peer.TCPDSN(), fmt.Sprint("127.0.0.1:", port), 0)
	testsupport.RequireNoError(t, err)
	defer snapshot.Close()
	if snapshot.Position != 7 {
		t.Errorf("the snapshot is at %s, expected 0/7", snapshot.Position)
	}
}
