package primary

import (
	"net"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

func TestConnectFindsAReturningPrimaryWhileAnotherHostIsSilent(t *testing.T) {
	t.Parallel()
	ctx, server := testsupport.NewContext(t), pgtest.StartPrimary(t, nil)
	silentHost, err := net.Listen("tcp", "127.0.0.1:0")
	testsupport.RequireNoError(t, err)
	defer silentHost.Close()
	server.Stop()
	var group errgroup.Group
	group.Go(func() error {
		conn, err := Connect(ctx, pgtest.FormatDSN(silentHost.Addr().(*net.TCPAddr).Port, server.Port())+"&connect_timeout=3600")
		if err == nil {
			Close(conn)
		}
		return err
	})
	time.Sleep(2 * ConnectStagger)
	testsupport.RequireNoError(t, server.Start(ctx))
	testsupport.RequireNoError(t, group.Wait())
}
