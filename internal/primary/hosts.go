package primary

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"slipstream/internal/notify"
)

// connectStagger is the time after which the next host of a DSN is tried although the previous one has not failed.
const connectStagger = 250 * time.Millisecond

// lastPrimaries maps the addresses of a DSN's hosts to the one that was last found to be the primary.
var lastPrimaries sync.Map

// host is one of the servers that a DSN lists.
type host struct {
	address string
	config  *pgx.ConnConfig
}

// splitHosts returns a configuration for each host of config, with its own TLS alternatives.
func splitHosts(config *pgx.ConnConfig) (hosts []host) {
	first := &pgconn.FallbackConfig{Host: config.Host, Port: config.Port, TLSConfig: config.TLSConfig}
	for _, target := range append([]*pgconn.FallbackConfig{first}, config.Fallbacks...) {
		_, address := pgconn.NetworkAddress(target.Host, target.Port)
		if index := slices.IndexFunc(hosts, func(h host) bool { return h.address == address }); index >= 0 {
			hosts[index].config.Fallbacks = append(hosts[index].config.Fallbacks, target)
			continue
		}
		single := config.Copy()
		single.Host, single.Port, single.TLSConfig, single.Fallbacks = target.Host, target.Port, target.TLSConfig, nil
		hosts = append(hosts, host{address, single})
	}
	return hosts
}

// connectToPrimary returns the first connection that connect opens to a host of config. It begins with the last
// known primary, and an unreachable host delays it by connectStagger instead of the connection timeout.
func connectToPrimary[Conn interface{ Close(context.Context) error }](
	ctx context.Context, config *pgx.ConnConfig, connect func(context.Context, *pgx.ConnConfig) (Conn, error),
) (Conn, error) {
	hosts := splitHosts(config)
	var addresses []string
	for _, h := range hosts {
		addresses = append(addresses, h.address)
	}
	key := strings.Join(addresses, ",")
	if last, found := lastPrimaries.Load(key); found {
		index := slices.Index(addresses, last.(string))
		hosts = slices.Concat(hosts[index:], hosts[:index])
	}
	var pendingCount atomic.Int64
	pendingCount.Store(int64(len(hosts)))
	conn, index, errs := notify.RunStaggered(ctx, len(hosts), connectStagger, func(ctx context.Context, index int) (Conn, error) {
		conn, firstErr := connect(ctx, hosts[index].config)
		pendingCount.Add(-1)
		// This host can become the primary while another one has not answered.
		for firstErr != nil && pendingCount.Load() > 0 && notify.Sleep(ctx, connectStagger) {
			if conn, err := connect(ctx, hosts[index].config); err == nil {
				return conn, nil
			}
		}
		return conn, firstErr
	}, func(conn Conn) { Close(conn) })
	if index < 0 {
		return conn, errors.Join(errs...)
	}
	lastPrimaries.Store(key, hosts[index].address)
	return conn, nil
}
