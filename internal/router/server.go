// Package router gives applications one PostgreSQL address for a fleet of replicas, and hides the replicas' faults.
//
// Each client has one goroutine and, between transactions, no connection to a replica. For a transaction it borrows one that
// is logged in as its own role and for its own address, gives that connection its settings and prepared statements, and
// relays one request at a time. Package routing decides where a request goes and what follows a fault, and lists the invariants.
//
// With a primary, a span can run there instead, on a connection that is logged in with the keys from the client's own password
// exchange. No gateway reports on such a span. The session holds the connection until the router has read its state by SQL,
// which it does when the session is idle, when its next span would go to a replica, or when others wait.
//
// A session waits for its client, a connection or a response. A shutdown ends the first wait with a read deadline. The second is bounded
// and polls. A replica's monitor ends the third with a read deadline, at each probe for as long as there is a reason, so no wakeup
// is lost.
package router

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgerrcode"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"slipstream/internal/admin"
	"slipstream/internal/configerror"
	"slipstream/internal/errorlog"
	"slipstream/internal/pgwire"
	"slipstream/internal/rawsocket"
	"slipstream/internal/router/routing"
	"slipstream/internal/textfile"
)

// Defaults for the zero values of Config.
const (
	DefaultListenAddress  = "127.0.0.1:7500"
	DefaultAdminAddress   = "127.0.0.1:7501"
	DefaultMaxClients     = 20_000
	DefaultPoolSize       = 200
	DefaultConnectTimeout = 5 * time.Second
)

const (
	// drainTimeout is how long open transactions may continue after a shutdown has begun.
	drainTimeout = 10 * time.Second
	// pollInterval is the time between two checks in the waits that nothing else ends.
	pollInterval = 20 * time.Millisecond
	// maxRefusals bounds the connections beyond MaxClients, which get an error or carry a cancel request.
	maxRefusals = 1024
	// maxAuthentications stays below the connections that a gateway accepts beyond its sessions.
	maxAuthentications = 768
	// firstProcessID is above Linux's largest one, so a client's identifier is never that of a backend.
	firstProcessID = 1 << 23
)

// Config describes a router.
type Config struct {
	ListenAddress, AdminAddress string
	// TLSCertFile and TLSKeyFile enable TLS, which clients on other hosts must then use.
	TLSCertFile, TLSKeyFile string
	// RelayURLs are the admin URLs of relays whose replicas the router uses, beside those that listen on ReplicaAddresses.
	RelayURLs, ReplicaAddresses []string
	// TokenFile has the replicas' router token.
	TokenFile string
	// ReplicaCAFile has the authorities that sign the replicas' certificates. Without it only replicas on loopback are used, without TLS.
	ReplicaCAFile string
	// ReplicaServerName is the name in those certificates. The default is the host of each replica's address.
	ReplicaServerName string
	MaxClients        int
	// PoolSize bounds the connections to each replica.
	PoolSize int
	// ConnectTimeout bounds a request's wait for a replica that serves and has a free connection.
	ConnectTimeout time.Duration
	// PrimaryDSN, unless it is empty, names the hosts and the encryption of the primary, to which the router then sends writes.
	PrimaryDSN string
	// PrimaryPoolSize bounds the connections to the primary. Zero is a quarter of its max_connections.
	PrimaryPoolSize int
	// FallbackLimit bounds the reads that run on the primary at once because no replica is fresh enough.
	FallbackLimit int
	// WriteScope selects whose writes a read includes. The zero value is ScopePool.
	// journal/decisions/router/read-your-writes.md has its cost.
	WriteScope WriteScope
	// OutageStaleness, unless it is zero, bounds the reads that state no bound while no replica can be fresh.
	OutageStaleness time.Duration
	// DrainDelay is the time at shutdown for which /readyz fails while clients are still admitted.
	DrainDelay time.Duration
	Logger     *slog.Logger
}

type server struct {
	config   Config
	listener net.Listener
	adminURL string
	// certificate is nil without TLS for clients, and replicaAuthorities without TLS for replicas.
	certificate        *textfile.Reloader[tls.Certificate]
	replicaAuthorities *textfile.Reloader[*x509.CertPool]
	token              *textfile.Reloader[string]
	fleet              fleet
	primary            *primaryServer // nil without PrimaryDSN
	budget             routing.Budget
	metrics            metrics
	failures           errorlog.Limiter

	sockets, authentications, largeMessages *semaphore.Weighted
	clientCount, pinnedCount                atomic.Int64
	isDraining                              atomic.Bool
	// stopped ends when the sessions have had their drainTimeout.
	stopped context.Context

	mutex    sync.Mutex
	sessions map[pgwire.CancelKey]*session
	pools    map[string]*pool
}

var errShutdown = pgwire.NewError(pgerrcode.AdminShutdown, "terminating connection because the router is shutting down")

// Run runs a router until ctx ends. It returns an error only if the configuration cannot work.
func Run(ctx context.Context, config Config) error {
	s, err := newServer(config)
	if err != nil {
		return configerror.Wrap(err)
	}
	if s.listener, err = net.Listen("tcp", s.config.ListenAddress); err != nil {
		return fmt.Errorf("listen for clients: %w", err)
	}
	defer s.listener.Close()
	adminServer, err := admin.Listen(s.config.AdminAddress, admin.Node{
		GetStatus: func() any { return s.getStatus() }, CheckReady: func() error { return s.checkReady(ctx) }, Registry: s.newRegistry()})
	if err != nil {
		return err
	}
	s.adminURL = adminServer.URL()
	s.config.Logger.Info("router started", "address", s.listener.Addr().String(), "admin_url", s.adminURL)
	if s.certificate == nil && !s.listener.Addr().(*net.TCPAddr).IP.IsLoopback() {
		s.config.Logger.Warn("the router accepts clients from other hosts without TLS", "address", s.listener.Addr().String())
	}

	group, groupCtx := errgroup.WithContext(ctx)
	innerCtx, stop := context.WithCancel(context.WithoutCancel(ctx))
	s.stopped = innerCtx
	group.Go(func() error { return adminServer.Serve(innerCtx) })
	group.Go(func() error { return s.discoverReplicas(innerCtx) })
	group.Go(func() error { return s.watchSockets(innerCtx) })
	if s.primary != nil {
		group.Go(func() error { return s.closeFormerPrimaries(innerCtx) })
		group.Go(func() error { return s.closeUnusedPrimaryConnections(innerCtx) })
	}
	group.Go(func() error {
		defer stop()
		context.AfterFunc(groupCtx, func() { time.AfterFunc(s.config.DrainDelay, func() { _ = s.listener.Close() }) })
		s.serveClients(stop)
		return nil
	})
	return group.Wait()
}

func newServer(config Config) (s *server, err error) {
	config.ListenAddress, config.AdminAddress = cmp.Or(config.ListenAddress, DefaultListenAddress),
		cmp.Or(config.AdminAddress, DefaultAdminAddress)
	config.MaxClients, config.PoolSize = cmp.Or(config.MaxClients, DefaultMaxClients), cmp.Or(config.PoolSize, DefaultPoolSize)
	config.ConnectTimeout, config.Logger = cmp.Or(config.ConnectTimeout, DefaultConnectTimeout), cmp.Or(config.Logger, slog.Default())
	if host, port, err := net.SplitHostPort(config.ListenAddress); err == nil && host == "" {
		config.ListenAddress = net.JoinHostPort("127.0.0.1", port)
	}
	s = &server{
		config: config, metrics: newMetrics(), sessions: map[pgwire.CancelKey]*session{}, pools: map[string]*pool{},
		sockets: semaphore.NewWeighted(int64(config.MaxClients + maxRefusals)), authentications: semaphore.NewWeighted(maxAuthentications),
		largeMessages: semaphore.NewWeighted(largeMessageBudget),
	}
	s.fleet.publish()
	if config.PrimaryDSN != "" {
		if s.primary, err = newPrimaryServer(s.config); err != nil {
			return nil, err
		}
	}
	if s.certificate, err = textfile.NewCertificateReloader(config.Logger, config.TLSCertFile, config.TLSKeyFile); err != nil {
		return nil, err
	}
	if s.token, err = textfile.NewTokenReloader(config.Logger, config.TokenFile); err != nil {
		return nil, fmt.Errorf("--token-file: %w", err)
	}
	if config.ReplicaCAFile != "" {
		if s.replicaAuthorities, err = textfile.NewReloader(config.Logger,
			func() (*x509.CertPool, error) { return readAuthorities(config.ReplicaCAFile) }); err != nil {
			return nil, err
		}
	}
	for _, address := range config.ReplicaAddresses {
		if err := s.checkReplicaAddress(address); err != nil {
			return nil, err
		}
	}
	return s, nil
}

func readAuthorities(path string) (*x509.CertPool, error) {
	certificates, err := textfile.Read(path)
	authorities := x509.NewCertPool()
	if err == nil && !authorities.AppendCertsFromPEM([]byte(certificates)) {
		err = fmt.Errorf("%s holds no PEM certificate", path)
	}
	if err != nil {
		return nil, fmt.Errorf("read --replica-tls-ca: %w", err)
	}
	return authorities, nil
}

// checkReplicaAddress keeps the token and the clients' data off a network without TLS.
func (s *server) checkReplicaAddress(address string) error {
	if host, _, _ := net.SplitHostPort(address); s.replicaAuthorities == nil && !admin.IsLoopbackHost(host) {
		return fmt.Errorf("replica %s is not on loopback, so the router needs --replica-tls-ca and the replica --tls-cert", address)
	}
	return nil
}

// serveClients returns when the listener is closed and the sessions have ended. stop ends those that outlast drainTimeout.
func (s *server) serveClients(stop func()) {
	var clients sync.WaitGroup
	for {
		socket, err := s.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			break
		}
		switch {
		case err != nil:
			s.failures.Warn(s.config.Logger, "could not accept a connection", err)
			time.Sleep(pollInterval)
		case !s.sockets.TryAcquire(1):
			_ = socket.Close()
		default:
			clients.Go(func() {
				defer s.sockets.Release(1)
				s.serveClient(rawsocket.Wrap(socket))
			})
		}
	}
	s.isDraining.Store(true)
	go func() {
		clients.Wait()
		stop()
	}()
	for deadline := time.Now().Add(drainTimeout); s.stopped.Err() == nil && time.Now().Before(deadline); time.Sleep(5 * pollInterval) {
		s.mutex.Lock()
		for _, open := range s.sessions {
			_ = open.socket.SetReadDeadline(time.Unix(1, 0))
		}
		s.mutex.Unlock()
	}
	stop()
	clients.Wait()
}

// addSession gives added its cancel key.
func (s *server) addSession(added *session) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for random := make([]byte, 8); added.cancelKey.ProcessID == 0 || s.sessions[added.cancelKey] != nil; {
		_, _ = rand.Read(random)
		added.cancelKey = pgwire.CancelKey{ProcessID: firstProcessID + binary.BigEndian.Uint32(random)>>2, Secret: string(random[4:])}
	}
	s.sessions[added.cancelKey] = added
}

func (s *server) removeSession(removed *session) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.sessions, removed.cancelKey)
}

func (s *server) cancelRequest(key pgwire.CancelKey) {
	s.mutex.Lock()
	target := s.sessions[key]
	s.mutex.Unlock()
	if target != nil {
		target.cancelRequest()
	}
}
