package primary

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"slipstream/internal/notify"
)

// ConnectStagger is the time after which the next host of a DSN is tried although the previous one has not failed.
const ConnectStagger = 250 * time.Millisecond

// hostProbeTimeout bounds the wait for the other hosts of a DSN at the first connection of a process.
const hostProbeTimeout = time.Second

// Host is one of the servers that a DSN lists.
type Host struct {
	Address string
	Config  *pgx.ConnConfig
}

// SplitHosts returns a configuration for each host of config, with its own TLS alternatives.
func SplitHosts(config *pgx.ConnConfig) (hosts []Host) {
	first := &pgconn.FallbackConfig{Host: config.Host, Port: config.Port, TLSConfig: config.TLSConfig}
	for _, target := range append([]*pgconn.FallbackConfig{first}, config.Fallbacks...) {
		_, address := pgconn.NetworkAddress(target.Host, target.Port)
		if index := slices.IndexFunc(hosts, func(h Host) bool { return h.Address == address }); index >= 0 {
			hosts[index].Config.Fallbacks = append(hosts[index].Config.Fallbacks, target)
			continue
		}
		single := config.Copy()
		single.Host, single.Port, single.TLSConfig, single.Fallbacks = target.Host, target.Port, target.TLSConfig, nil
		hosts = append(hosts, Host{address, single})
	}
	return hosts
}

// connection is a *pgx.Conn or a *pgconn.PgConn.
type connection interface{ Close(context.Context) error }

// connectToPrimary returns a connection that connect opens to a host of config, other than a former primary.
// It begins with the last known primary. The first call of a process asks every host, because the first that answers can be a former one.
func connectToPrimary[Conn connection](ctx context.Context, config *pgx.ConnConfig, connect func(context.Context, *pgx.ConnConfig) (Conn, error)) (Conn, error) {
	hosts := SplitHosts(config)
	guard := getTimelineGuard(hosts)
	for _, h := range hosts {
		h.Config.ValidateConnect = func(ctx context.Context, conn *pgconn.PgConn) error {
			if err := config.ValidateConnect(ctx, conn); err != nil {
				return err
			}
			return guard.admitConnection(ctx, conn, h.Address, config.RuntimeParams["replication"] != "")
		}
	}
	last, hasConnected := guard.getLastPrimary()
	if index := slices.IndexFunc(hosts, func(h Host) bool { return h.Address == last }); index > 0 {
		hosts = slices.Concat(hosts[index:], hosts[:index])
	}
	conn, index, err := connectToFirst(ctx, hosts, connect)
	if err == nil && !hasConnected && hasPrimary(ctx, slices.Concat(hosts[:index], hosts[index+1:]), connect) {
		Close(conn)
		conn, index, err = connectToFirst(ctx, hosts, connect)
	}
	if err == nil {
		guard.setLastPrimary(hosts[index].Address)
	}
	return conn, err
}

// hasPrimary connects to all of hosts, which records their timelines, and reports whether any has been accepted.
func hasPrimary[Conn connection](ctx context.Context, hosts []Host, connect func(context.Context, *pgx.ConnConfig) (Conn, error)) bool {
	ctx, cancel := context.WithTimeout(ctx, hostProbeTimeout)
	defer cancel()
	var group sync.WaitGroup
	var found atomic.Bool
	for _, h := range hosts {
		group.Go(func() {
			if conn, err := connect(ctx, h.Config); err == nil {
				found.Store(true)
				Close(conn)
			}
		})
	}
	group.Wait()
	return found.Load()
}

// connectToFirst returns the first connection that opens, and its index in hosts. An unreachable host
// delays it by ConnectStagger instead of the connection timeout.
func connectToFirst[Conn connection](ctx context.Context, hosts []Host, connect func(context.Context, *pgx.ConnConfig) (Conn, error)) (Conn, int, error) {
	var pendingCount atomic.Int64
	pendingCount.Store(int64(len(hosts)))
	conn, index, errs := notify.RunStaggered(ctx, len(hosts), ConnectStagger, func(ctx context.Context, index int) (Conn, error) {
		conn, firstErr := connect(ctx, hosts[index].Config)
		pendingCount.Add(-1)
		// This host can become the primary while another one has not answered.
		for firstErr != nil && pendingCount.Load() > 0 && notify.Sleep(ctx, ConnectStagger) {
			if conn, err := connect(ctx, hosts[index].Config); err == nil {
				return conn, nil
			}
		}
		return conn, firstErr
	}, func(conn Conn) { Close(conn) })
	if index < 0 {
		return conn, index, errors.Join(errs...)
	}
	return conn, index, nil
}
