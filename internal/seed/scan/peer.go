package scan

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"slipstream/internal/change"
	"slipstream/internal/primary"
)

const peerConnectTimeout = 5 * time.Second

// A peer that has yet to be upgraded lacks the column commit_time.
const peerProgressSQL = `SELECT position::text, system_id, database_oid, timeline, coalesce((pg_catalog.to_jsonb(p) ->> 'commit_time')::bigint, 0)
FROM slipstream.progress p ORDER BY p.position DESC LIMIT 1`

// OpenPeer takes the published snapshot of the replica whose gateway is at address. It logs in
// with the credentials of primaryDSN. The snapshot is fresh and not before minimum.
func OpenPeer(ctx context.Context, primaryDSN, address string, minimum change.Position) (_ *Snapshot, err error) {
	config, err := buildPeerConfig(primaryDSN, address)
	if err != nil {
		return nil, err
	}
	connect := func(ctx context.Context) (*pgx.Conn, error) { return pgx.ConnectConfig(ctx, config) }
	snapshot, err := newSnapshot(ctx, connect)
	if err != nil {
		return nil, err
	}
	defer snapshot.closeOnError(&err)
	// The first connection has one attempt, because an unreachable peer delays the choice of another source.
	snapshot.connect = func(ctx context.Context) (*pgx.Conn, error) { return connectWithRetries(ctx, connect) }
	if snapshot.exporter, err = snapshot.openSession(ctx, fmt.Sprintf(
		"SET slipstream.max_staleness = '10s'; SET slipstream.wait_timeout = '3s'; SET slipstream.min_lsn = '%s'; %s", minimum, beginSQL)); err != nil {
		return nil, err
	}
	var position string
	history := &snapshot.History
	if err := snapshot.exporter.queryRow(ctx, []any{&position, &history.SystemID, &history.DatabaseOID, &history.Timeline, &snapshot.CommitTime}, peerProgressSQL); err != nil {
		return nil, fmt.Errorf("read the peer's position: %w", err)
	}
	if snapshot.Position, err = change.ParsePosition(position); err != nil {
		return nil, err
	}
	return snapshot, snapshot.export(ctx)
}

// buildPeerConfig points the primary's DSN at a gateway. The DSN's TLS requirements stay, so its
// password is protected as well as on the way to the primary.
func buildPeerConfig(primaryDSN, address string) (*pgx.ConnConfig, error) {
	config, err := pgx.ParseConfig(primaryDSN)
	if err != nil {
		return nil, fmt.Errorf("parse the primary's DSN: %w", err)
	}
	host, portText, err := net.SplitHostPort(address)
	if err != nil {
		return nil, fmt.Errorf("invalid peer address %q: %w", address, err)
	}
	port, err := strconv.ParseUint(portText, 10, 16)
	if err != nil {
		return nil, fmt.Errorf("invalid port in peer address %q: %w", address, err)
	}
	retarget := func(original *tls.Config) *tls.Config {
		clone := original.Clone()
		if clone != nil {
			clone.ServerName = host
		}
		return clone
	}
	var fallbacks []*pgconn.FallbackConfig
	for _, fallback := range config.Fallbacks {
		if fallback.Host == config.Host && fallback.Port == config.Port {
			fallbacks = append(fallbacks, &pgconn.FallbackConfig{Host: host, Port: uint16(port), TLSConfig: retarget(fallback.TLSConfig)})
		}
	}
	if config.TLSConfig == nil && len(fallbacks) == 0 { // A gateway with a certificate refuses plain text. This is sslmode=allow.
		fallbacks = []*pgconn.FallbackConfig{{Host: host, Port: uint16(port), TLSConfig: &tls.Config{InsecureSkipVerify: true}}}
	}
	config.Host, config.Port, config.TLSConfig, config.Fallbacks = host, uint16(port), retarget(config.TLSConfig), fallbacks
	config.ValidateConnect = nil
	primary.FollowPassword(config, primaryDSN)
	config.ConnectTimeout = peerConnectTimeout
	// The other connections import the exporter's snapshot or read the catalog, at any staleness.
	config.RuntimeParams["slipstream.max_staleness"] = "off"
	config.RuntimeParams["application_name"] = "slipstream seed"
	return config, nil
}
