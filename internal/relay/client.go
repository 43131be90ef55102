// Package relay is the client with which replicas and following relays read a relay's change log, and the
// security and timing that both sides share. timing.go explains failure detection. Package server is the relay node.
package relay

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"sync/atomic"
	"time"

	"slipstream/internal/change"
	"slipstream/internal/changelog"
	"slipstream/internal/notify"
	"slipstream/internal/rawsocket"
	"slipstream/internal/relay/wire"
)

// ClientConfig configures a Subscription or a RetentionHold.
type ClientConfig struct {
	// Addresses are the relays, in order of preference.
	Addresses []string
	Security  Security
	// Name, GatewayAddress and AdminURL are advertised, for fleet status and for seeding from peers.
	Name, GatewayAddress, AdminURL string
	Logger                         *slog.Logger
	// IsRelay is that of wire.Hello.
	IsRelay bool
	// AdmitHistory, if set, is called with the address and the latest history of each relay that answers. Its error rejects that relay.
	AdmitHistory func(address string, history change.History) error
	// GetLatest, if set, returns wire.Hello.Latest. A Subscription leaves a relay that is on an earlier timeline.
	GetLatest func() change.History
	// GetReport, if set, replaces GetLatest in each wire.Hello.
	GetReport func() change.History
	// CheckLineage, if set, can reject a relay that accepts a connection.
	CheckLineage func(change.Lineage) error
	// Database, unless it is zero, keeps a RetentionHold from another database until every relay has reported one.
	Database change.History
	// Lineage is the latest that OnLineage has received for the commits before a Subscription, or zero.
	Lineage change.Lineage
	// Retainer, if set, makes each RetentionHold survive a restart of a relay.
	Retainer *Retainer
	// CommitTime is that of the commit after which a Subscription starts, or zero.
	CommitTime change.CommitTime
	// RequiredPosition is a position on RequiredHistory. Until a Subscription has reached it, the Subscription
	// fails with change.ErrHistory, before any record of the new timeline, if a failover loses it.
	RequiredHistory  change.History
	RequiredPosition change.Position
	// LastHeartbeatPath, if set, is a file with which the subscriber's next Subscription notices a restored primary.
	LastHeartbeatPath string
	// OnSource, if set, receives wire.Reply.IsSourceWAL before a Subscription queues any record of that relay. It must not block.
	OnSource func(isWAL bool)
	// OnLogChange, if set, receives the position of the first commit or heartbeat of a pgoutput log that can be another than that of the
	// previous commit, before a Subscription queues it. The Subscription waits for it.
	OnLogChange func(change.Position)
	// IsLogUnknown makes the first connection count as such a change, even with one address. So does a CommitTime of zero:
	// the subscriber is then at a snapshot of the primary, which can contain the marked commit of a probe that covers later ones.
	IsLogUnknown bool
	// OnLineage, if set, receives a lineage that contains the subscriber's position, before any record of a new timeline. It must not block.
	OnLineage func(change.Lineage)
	// OnFresh reports that every commit that preceded RequestHeartbeat(token) has a position of at
	// most position. It covers earlier tokens too. It is called whether or not Next is, and must not block.
	OnFresh func(token uint64, position change.Position)
}

// Validate reports a configuration that can never connect. Subscribe keeps retrying with one.
func (c ClientConfig) Validate() error {
	if len(c.Addresses) == 0 {
		return errors.New("no relay address is configured")
	}
	for _, address := range c.Addresses {
		if _, _, err := c.Security.loadClientCredentials(address); err != nil {
			return err
		}
	}
	return nil
}

// connection is a client's connection that a relay has accepted.
type connection struct {
	*wire.Conn
	address  string
	socket   net.Conn
	reply    *wire.Reply
	openTime time.Time
	// lastReadTime is when bytes last arrived, as a time.Duration since openTime.
	lastReadTime atomic.Int64
}

// activityReader records the arrival of bytes, so that a large frame on a slow link is not silence.
type activityReader struct {
	io.ReadWriter
	conn *connection
}

func (r activityReader) Read(buffer []byte) (int, error) {
	count, err := r.ReadWriter.Read(buffer)
	if count > 0 {
		r.conn.lastReadTime.Store(int64(time.Since(r.conn.openTime)))
	}
	return count, err
}

func (c *connection) getSilence() time.Duration {
	return time.Since(c.openTime) - time.Duration(c.lastReadTime.Load())
}

// close does not wait for the peer, as the shutdown of a TLS connection would.
func (c *connection) close() { c.socket.Close() }

// connect sends hello to the relay at address. A refusal is an error that wraps *wire.Refusal.
func (c ClientConfig) connect(ctx context.Context, address string, hello wire.Hello) (*connection, error) {
	token, tlsConfig, err := c.Security.loadClientCredentials(address)
	if err != nil {
		return nil, err
	}
	hello.Token, hello.Name, hello.GatewayAddress, hello.AdminURL = token, c.Name, c.GatewayAddress, c.AdminURL
	hello.LogVersion, hello.IsRelay, hello.Latest = changelog.FormatVersion, c.IsRelay, c.getLatest()
	if c.GetReport != nil {
		hello.Latest = c.GetReport()
	}
	socket, err := rawsocket.WrapDial((&net.Dialer{Timeout: dialTimeout}).DialContext)(ctx, "tcp", address)
	if err != nil {
		return nil, fmt.Errorf("relay %s: %w", address, err)
	}
	conn := &connection{address: address, socket: socket, openTime: time.Now()}
	transport := socket
	if tlsConfig != nil {
		transport = tls.Client(socket, tlsConfig)
	}
	conn.Conn = wire.NewConn(activityReader{transport, conn})

	ctx, cancel := context.WithTimeoutCause(ctx, HandshakeTimeout, fmt.Errorf("no answer within %s", HandshakeTimeout))
	defer cancel()
	stop := context.AfterFunc(ctx, conn.close)
	if err = conn.WriteHello(&hello); err == nil {
		conn.reply, err = conn.ReadReply()
	}
	if !stop() {
		err = context.Cause(ctx)
	} else if conn.reply != nil {
		err = c.checkReply(address, hello, conn.reply)
	}
	if err != nil {
		conn.close()
		return nil, fmt.Errorf("relay %s: %w", address, err)
	}
	return conn, nil
}

// SendRequest returns the reply of the relay at address to hello, and disconnects.
func (c ClientConfig) SendRequest(ctx context.Context, address string, hello wire.Hello) (*wire.Reply, error) {
	conn, err := c.connect(ctx, address, hello)
	if err != nil {
		return nil, err
	}
	conn.close()
	return conn.reply, nil
}

// connectToAny returns the first relay that accepts hello, or else every relay's error. Each address
// is tried when the one before it has failed or has had its head start.
func (c ClientConfig) connectToAny(ctx context.Context, addresses []string, hello wire.Hello) (*connection, []error) {
	conn, _, errs := notify.RunStaggered(ctx, len(addresses), dialStagger,
		func(ctx context.Context, index int) (*connection, error) {
			return c.connect(ctx, addresses[index], hello)
		}, (*connection).close)
	return conn, errs
}

// probe reports whether the relay at address accepts hello and is current with the primary.
func (c ClientConfig) probe(ctx context.Context, address string, hello wire.Hello) bool {
	hello.Purpose = wire.PurposeProbe
	conn, err := c.connect(ctx, address, hello)
	if err != nil {
		return false
	}
	defer conn.close()
	ctx, cancel := context.WithTimeout(ctx, ProbeHeartbeatTimeout)
	defer cancel()
	defer context.AfterFunc(ctx, conn.close)()
	var state wire.State
	for err = conn.WriteReport(wire.Report{HeartbeatRequest: 1}); err == nil && state.HeartbeatRequest == 0; {
		_, state, err = conn.ReadUpdate()
	}
	return err == nil && state.Delay < SuspicionDelay
}

// NeedsSeed reports whether err means that a log cannot be continued from the requested position.
func NeedsSeed(err error) bool {
	return errors.Is(err, change.ErrGap) || errors.Is(err, change.ErrHistory)
}

// classifyFailures returns the error among errs that calls for a seed, if there is one, and the time
// for which it must persist before the other relays count as unable to serve.
func classifyFailures(errs []error) (gracePeriod time.Duration, seedErr error) {
	for _, err := range errs {
		var refusal *wire.Refusal
		switch {
		case NeedsSeed(err):
			seedErr = errors.Join(seedErr, err)
		case errors.As(err, &refusal) && refusal.Code == wire.RefusalUnavailable:
			gracePeriod = max(gracePeriod, unavailableGracePeriod)
		default:
			gracePeriod = max(gracePeriod, UnreachableGracePeriod)
		}
	}
	if errors.Is(seedErr, errLostAtFork) {
		return 0, seedErr
	}
	if gracePeriod > 0 && !errors.Is(seedErr, change.ErrHistory) {
		gracePeriod = gapGracePeriod
	}
	return gracePeriod, seedErr
}
