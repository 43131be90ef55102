package server

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"slipstream/internal/admin"
	"slipstream/internal/change"
	"slipstream/internal/changelog"
	"slipstream/internal/congestion"
	"slipstream/internal/errorlog"
	"slipstream/internal/notify"
	"slipstream/internal/relay"
	"slipstream/internal/relay/wire"
	"slipstream/internal/textfile"
)

const (
	maxConnections = 2048
	// maxPeerSilence keeps a paused or cut-off replica from being offered as a peer.
	maxPeerSilence = 2 * time.Second
)

// server accepts the connections of replicas and of following relays.
type server struct {
	listener net.Listener
	token    *textfile.Reloader[string]
	logger   *slog.Logger
	// getFeed returns the feed if it is streaming, and else the reason.
	getFeed func() (*logGeneration, error)
	// upstream is nil if this relay reads the primary.
	upstream  *upstreamOrigin
	failures  errorlog.Limiter
	followers followerSet
	known     knownFollowers
	seedTurns seedTurns
	seeders   seederQueue
	latest    latestHistory
	// getCaptureGapEnd returns wire.Reply.CaptureGapEnd.
	getCaptureGapEnd func() change.Position

	mutex       sync.Mutex
	subscribers map[*session]struct{}
}

// serve returns when ctx has ended and every connection is closed.
func (s *server) serve(ctx context.Context) {
	var connections sync.WaitGroup
	defer connections.Wait()
	defer context.AfterFunc(ctx, func() { s.listener.Close() })()
	capacity := semaphore.NewWeighted(maxConnections)
	for capacity.Acquire(ctx, 1) == nil {
		socket, err := s.listener.Accept()
		if err != nil {
			capacity.Release(1)
			if notify.Sleep(ctx, relay.RetryInterval) {
				s.failures.Warn(s.logger, "cannot accept a connection", err)
			}
			continue
		}
		connections.Go(func() {
			defer capacity.Release(1)
			s.handleConnection(ctx, socket)
		})
	}
}

func (s *server) handleConnection(ctx context.Context, transport net.Conn) {
	socket := transport
	if encrypted, isTLS := transport.(*tls.Conn); isTLS {
		socket = encrypted.NetConn() // Closing it does not wait for the peer.
	}
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { socket.Close() })()
	_ = socket.SetDeadline(time.Now().Add(relay.HandshakeTimeout + relay.AdmissionTimeout)) // On failure the read fails too.

	conn := wire.NewConn(transport)
	hello, err := conn.ReadHello()
	if err == nil {
		err = relay.AuthenticateClient(socket, s.token.Load(), hello.Token)
	}
	if err != nil {
		if errors.Is(err, wire.ErrProtocol) || hello.Purpose != "" {
			s.failures.Warn(s.logger, "denied a connection", fmt.Errorf("client %s: %w", getHost(socket.RemoteAddr().String()), err))
		}
		_ = conn.WriteReply(&wire.Reply{Refusal: &wire.Refusal{Code: wire.RefusalDenied, Message: err.Error()}})
		return
	}
	client := &session{conn: conn, socket: socket, hello: hello, reportTime: time.Now()}
	s.latest.noteHello(hello)
	writeReply := func(reply *wire.Reply) error {
		reply.Latest = s.getLatestLineage()
		return conn.WriteReply(reply)
	}
	if hello.Purpose == wire.PurposeRetain {
		s.known.retain(client.getStatus().AdminURL, hello.After)
		_ = writeReply(&wire.Reply{})
		return
	}
	if hello.Purpose == wire.PurposeSeedTurn {
		_ = writeReply(s.answerSeedTurn(client))
		return
	}
	defer client.release()
	removeFollower := s.followers.addConnection(client.getStatus().AdminURL)
	var saves sync.WaitGroup // A slow disk must not delay the client.
	defer saves.Wait()
	noteFollower := func() { s.known.retain(client.getStatus().AdminURL, 0) }
	saves.Go(noteFollower)
	defer func() {
		saves.Go(noteFollower)
		_, feedErr := s.getFeed()
		removeFollower(feedErr != nil)
	}()
	var firstSeeder string
	if address := client.getStatus().GatewayAddress; hello.Purpose == wire.PurposeHold && address != "" {
		var removeSeeder func()
		firstSeeder, removeSeeder = s.seeders.add(address)
		defer removeSeeder()
	}
	reply, err := s.admitSession(ctx, client, firstSeeder)
	if err != nil {
		_ = writeReply(&wire.Reply{Refusal: wire.NewRefusal(err)})
		return
	}
	if writeReply(reply) != nil || hello.Purpose == wire.PurposeLocate || socket.SetDeadline(time.Time{}) != nil {
		return
	}
	if hello.Purpose != wire.PurposeSubscribe {
		_ = client.run(ctx) // A probe or a hold ends by closing its connection.
		return
	}
	if err := congestion.Adapt(socket); err != nil {
		s.failures.Warn(s.logger, "the log may reach a distant subscriber too slowly", err)
	}
	s.seedTurns.finish(client.getStatus().AdminURL)
	logger := s.logger.With("subscriber", hello.Name, "address", socket.RemoteAddr().String())
	logger.Info("subscriber connected", "after", hello.After, "resumed", reply.IsResumed)
	s.mutex.Lock()
	s.subscribers[client] = struct{}{}
	s.mutex.Unlock()
	err = client.run(ctx)
	s.mutex.Lock()
	delete(s.subscribers, client)
	s.mutex.Unlock()
	logger.Info("subscriber disconnected", "reason", err)
}

// admitSession gives client its feed, and its cursor or its pin.
func (s *server) admitSession(ctx context.Context, client *session, firstSeeder string) (reply *wire.Reply, err error) {
	if client.feed, err = s.getFeed(); err != nil {
		return nil, err
	}
	if err := client.feed.cycles.checkClient(client.hello); err != nil {
		return nil, err
	}
	switch client.hello.Purpose {
	case wire.PurposeSubscribe, wire.PurposeProbe:
		if client.hello.LogVersion < changelog.FormatVersion {
			return nil, &wire.Refusal{Code: wire.RefusalDenied, Message: fmt.Sprintf("the relay's log has version %d: upgrade this node", changelog.FormatVersion)}
		}
		if client.cursor, reply, err = client.feed.openCursor(ctx, client.hello); err != nil {
			return nil, err
		}
		client.lineage = reply.Lineage
	case wire.PurposeLocate:
		if s.upstream != nil { // The log that it sends omits the transaction ids.
			return s.upstream.forwardRequest(ctx, *client.hello)
		}
		return client.feed.locateSnapshot(ctx, client.hello)
	case wire.PurposeHold:
		client.pin = client.feed.log.Pin()
		reply = &wire.Reply{Peers: s.listPeers(client.getStatus().GatewayAddress), CaptureGapEnd: s.getCaptureGapEnd()}
		if len(reply.Peers) == 0 && s.upstream != nil { // This relay's own replicas are nearer.
			reply.Peers, reply.FirstSeeder = s.upstream.listPeers(ctx, *client.hello), firstSeeder
		}
		reply.Lineage, _ = client.feed.getLineage()
	default:
		return nil, &wire.Refusal{Code: wire.RefusalDenied, Message: fmt.Sprintf("unknown purpose %q", client.hello.Purpose)}
	}
	status := client.feed.log.GetStatus()
	reply.IsSourceWAL = client.feed.marksRoleChanges || s.upstream != nil && s.upstream.isSourceWAL.Load()
	reply.CompleteFrom, reply.Position = status.Start.Position, status.Published.Position
	return reply, nil
}

// listSubscribers returns the subscribers that have reported within maxSilence, ordered by name.
func (s *server) listSubscribers(maxSilence time.Duration) []admin.SubscriberStatus {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	statuses := []admin.SubscriberStatus{}
	for subscriber := range s.subscribers {
		if subscriber.getSilence() <= maxSilence {
			statuses = append(statuses, subscriber.getStatus())
		}
	}
	slices.SortFunc(statuses, func(a, b admin.SubscriberStatus) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.AdminURL, b.AdminURL))
	})
	return statuses
}

// listPeers returns the gateways of the replicas that have reported a position, the most advanced first.
func (s *server) listPeers(ownAddress string) []string {
	subscribers := s.listSubscribers(maxPeerSilence)
	slices.SortStableFunc(subscribers, func(a, b admin.SubscriberStatus) int { return cmp.Compare(b.DurableLSN, a.DurableLSN) })
	var peers []string
	for _, subscriber := range subscribers {
		if address := subscriber.GatewayAddress; address != "" && address != ownAddress && subscriber.DurableLSN != 0 && !slices.Contains(peers, address) {
			peers = append(peers, address)
		}
	}
	return peers
}

func getHost(address string) string {
	host, _, _ := net.SplitHostPort(address)
	return host
}

// resolveWildcard replaces the host of an address such as 0.0.0.0:5432 with that of remote.
func resolveWildcard(address string, remote net.Addr) string {
	host, port, err := net.SplitHostPort(address)
	if err != nil || (host != "" && !net.ParseIP(host).IsUnspecified()) {
		return address
	}
	return net.JoinHostPort(getHost(remote.String()), port)
}
