// Package gateway serves the PostgreSQL wire protocol in front of a replica's store.
//
// Each client gets its own backend, logged in as the client's role, and one goroutine that relays
// messages in both directions without decoding rows.
//
// The client's transaction exists only in the gateway: BEGIN, COMMIT, ROLLBACK and transaction
// modes never reach the store. The gateway opens transaction blocks there itself, and keeps these
// invariants:
//
//  1. Client SQL runs only inside a READ ONLY block, where a procedure cannot commit either.
//  2. A statement that can read data runs only in a block that has imported a leased snapshot,
//     chosen at the transaction's first such statement. Settings and savepoints before it run in a
//     staging block and are repeated after the import.
//  3. A block is committed only to keep changes of the session, and only after a check that it
//     has written nothing. Every other block is rolled back.
//  4. The store receives one statement at a time, and only kinds on an allowlist.
//  5. No result of an interrupted block reaches the client. Its lease is released within
//     interruptTimeout, by terminating the session if necessary.
//  6. A transaction moves to a newer snapshot only while the client has received nothing from the
//     older one. See readAttempt.
//  7. No result reaches the client before the records that the store has logged for it. See reports.go.
//
// A session waits for its client, its backend or a snapshot. Another goroutine ends these waits
// with a read deadline, a signal and a context respectively, and a blocked write with a
// write deadline.
package gateway

import (
	"cmp"
	"context"
	"crypto/subtle"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"slipstream/internal/congestion"
	"slipstream/internal/errorlog"
	"slipstream/internal/gateway/transport"
	"slipstream/internal/hba"
	"slipstream/internal/pgwire"
	"slipstream/internal/postgres/serverlog"
	"slipstream/internal/snapshot"
	"slipstream/internal/textfile"
)

// ReservedConnections is the number of sessions beyond Config.MaxConnections that only superusers of the primary get.
const ReservedConnections = 3

// Defaults for the zero values of Config.
const (
	DefaultListenAddress  = "127.0.0.1:7432"
	DefaultMaxSnapshotAge = time.Hour
	DefaultMaxConnections = 500
)

const (
	// drainTimeout is how long open transactions may continue after a shutdown has begun.
	drainTimeout = 10 * time.Second
	// newSessionGraceTime lets a client that connected just before a shutdown make its first reads.
	newSessionGraceTime = time.Second
	// maxHandshakes bounds the connections beyond MaxConnections that have not authenticated.
	maxHandshakes    = 1024
	acceptRetryDelay = 50 * time.Millisecond
)

// StoreAddress locates the store.
type StoreAddress struct {
	// SocketPath is the path of the Unix socket file. The store must trust every role on it.
	SocketPath string
	Database   string
	Superuser  string
}

// Config configures a Server.
type Config struct {
	// ListenAddress is host:port. An empty host means loopback.
	ListenAddress string
	// TLSCertFile and TLSKeyFile enable TLS, which clients on other hosts must then use.
	TLSCertFile, TLSKeyFile string
	// HBAFile has the rules that replace those of the primary's pg_hba.conf.
	HBAFile string
	// MaxSnapshotAge is how long one transaction may last.
	MaxSnapshotAge time.Duration
	MaxConnections int
	// DisableCPUPinning keeps busy sessions and their backends off the event loops. That costs point queries a third or more of
	// their throughput, and is for machines whose CPUs something else assigns (journal/decisions/gateway/gateway-speed.md).
	DisableCPUPinning bool
	Publisher         *snapshot.Publisher
	Logger            *slog.Logger
	Registerer        prometheus.Registerer
	// Store returns the store's address, or the reason why it accepts no clients.
	Store           func() (StoreAddress, error)
	StoreLog        *serverlog.Log
	ParallelWorkers ParallelWorkerFinder
	Routers         RouterConfig
	Primary         PrimaryReader
	// StoreSettingNames lists those of the gateway's settings that have a value in the store's configuration.
	StoreSettingNames []string
	// ProtocolHandlers is keyed by the name of a protocol option.
	ProtocolHandlers map[string]ProtocolHandler

	// interruptTimeout replaces the constant of that name in a test that must outlast a pause of the machine.
	interruptTimeout time.Duration
}

// Server is a listening gateway.
type Server struct {
	config   Config
	listener net.Listener
	// certificate is nil without TLS, and hostRules without Config.HBAFile.
	certificate *textfile.Reloader[tls.Certificate]
	hostRules   *textfile.Reloader[[]hba.Rule]
	catalog     *catalog
	definitions *definitionCache
	metrics     metrics
	routers     routerState
	// failures limits the warnings that every connection could repeat.
	failures errorlog.Limiter
	// loops is nil if Config.DisableCPUPinning is set.
	loops *transport.LoopPool

	defaultMaxStaleness    atomic.Int64
	staleClientFileRemoval sync.Once
	isDraining             atomic.Bool
	largeMessages          *semaphore.Weighted
	largeAttempts          *semaphore.Weighted
	sockets                *semaphore.Weighted
	loginCount             atomic.Int64
	deadlockCount          atomic.Uint64
	// goroutines covers the sessions and the backend terminations that they start.
	goroutines sync.WaitGroup

	mutex    sync.Mutex
	sessions map[uint32]*session // established sessions by the process ID of their backend
}

// Listen validates config and opens the listening socket.
func Listen(config Config) (*Server, error) {
	if config.Publisher == nil || config.Store == nil || config.StoreLog == nil || config.ParallelWorkers == nil {
		return nil, errors.New("gateway: Config.Publisher, Config.Store, Config.StoreLog and Config.ParallelWorkers are required")
	}
	if config.MaxSnapshotAge < 0 || config.MaxConnections < 0 {
		return nil, fmt.Errorf("gateway: the maximum snapshot age (%s) and connection count (%d) must not be negative",
			config.MaxSnapshotAge, config.MaxConnections)
	}
	config.MaxSnapshotAge = cmp.Or(config.MaxSnapshotAge, DefaultMaxSnapshotAge)
	config.MaxConnections = cmp.Or(config.MaxConnections, DefaultMaxConnections)
	config.Logger = cmp.Or(config.Logger, slog.Default())
	host, port, err := net.SplitHostPort(cmp.Or(config.ListenAddress, DefaultListenAddress))
	if err != nil {
		return nil, fmt.Errorf("gateway listen address: %w", err)
	}
	s := &Server{
		config:        config,
		catalog:       newCatalog(config.Store),
		metrics:       newMetrics(),
		largeMessages: semaphore.NewWeighted(largeMessageBudget),
		largeAttempts: semaphore.NewWeighted(largeAttemptBudget),
		sockets:       semaphore.NewWeighted(int64(config.MaxConnections + maxHandshakes)),
		sessions:      make(map[uint32]*session),
	}
	s.definitions = newDefinitionCache(s.catalog)
	if !config.DisableCPUPinning {
		s.loops = transport.NewLoopPool()
	}
	s.SetDefaultMaxStaleness(DefaultMaxStaleness)
	if err := s.loadFiles(); err != nil {
		return nil, err
	}
	if s.listener, err = net.Listen("tcp", net.JoinHostPort(cmp.Or(host, "127.0.0.1"), port)); err != nil {
		return nil, fmt.Errorf("gateway: %w", err)
	}
	if err := s.metrics.register(config.Registerer); err != nil {
		_ = s.listener.Close()
		return nil, fmt.Errorf("register the gateway's metrics: %w", err)
	}
	if s.certificate == nil && !isLoopback(s.listener.Addr()) {
		config.Logger.Warn("the gateway accepts clients from other hosts without TLS", "address", s.Address())
	}
	return s, nil
}

func isLoopback(address net.Addr) bool {
	tcpAddress, ok := address.(*net.TCPAddr)
	return ok && tcpAddress.IP.IsLoopback()
}

// Address returns the address that the server listens on.
func (s *Server) Address() string { return s.listener.Addr().String() }

// SetDefaultMaxStaleness sets the staleness that reads accept when they state no
// slipstream.max_staleness. snapshot.AnyStaleness accepts any. It applies to open sessions too.
func (s *Server) SetDefaultMaxStaleness(maxStaleness time.Duration) {
	s.defaultMaxStaleness.Store(int64(maxStaleness))
}

// DefaultMaxStaleness returns the value of SetDefaultMaxStaleness.
func (s *Server) DefaultMaxStaleness() time.Duration {
	return time.Duration(s.defaultMaxStaleness.Load())
}

// Serve accepts clients until ctx ends. It then closes each session when its transaction has
// ended, or after drainTimeout, and returns nil.
func (s *Server) Serve(ctx context.Context) error {
	monitorCtx, stopMonitor := context.WithCancel(context.WithoutCancel(ctx))
	var monitor sync.WaitGroup
	monitor.Go(func() { s.monitorSessions(monitorCtx) })
	monitor.Go(func() { s.monitorPriorities(monitorCtx) })
	context.AfterFunc(ctx, func() { _ = s.listener.Close() })

	for ctx.Err() == nil {
		conn, err := s.listener.Accept()
		switch {
		case err != nil && ctx.Err() == nil:
			s.failures.Warn(s.config.Logger, "the gateway could not accept a connection", err)
			time.Sleep(acceptRetryDelay)
		case err != nil:
		case !s.sockets.TryAcquire(1):
			_ = conn.Close()
		default:
			s.goroutines.Go(func() {
				defer s.sockets.Release(1)
				if err := congestion.Adapt(conn); err != nil {
					s.failures.Warn(s.config.Logger, "results and clones may reach a distant client slowly", err)
				}
				s.serveConnection(ctx, conn)
			})
		}
	}
	_ = s.listener.Close()
	s.drainSessions()
	stopMonitor()
	monitor.Wait()
	s.catalog.close()
	return nil
}

func (s *Server) drainSessions() {
	s.isDraining.Store(true)
	drained := make(chan struct{})
	go func() {
		s.goroutines.Wait()
		close(drained)
	}()
	for deadline := time.Now().Add(drainTimeout); ; {
		for _, open := range s.listSessions() {
			if open.wake(); time.Now().After(deadline) {
				open.terminate(errShutdown)
			}
		}
		select {
		case <-drained:
			return
		case <-time.After(interruptInterval):
		}
	}
}

func (s *Server) serveConnection(ctx context.Context, conn net.Conn) {
	poller, socket, err := adoptClient(conn)
	if err != nil {
		s.failures.Warn(s.config.Logger, "the gateway could not set up a connection", err)
		return
	}
	defer poller.Close()
	client := &session{server: s, poller: poller, socket: socket, client: socket, acceptedAt: time.Now()}
	defer client.close()
	defer client.recoverFromPanic()
	if !client.authenticate(ctx) {
		return
	}
	defer s.loginCount.Add(-1)
	if !client.checkAdmission(s.loginCount.Add(1)) || !client.connectBackend() {
		return
	}
	s.addSession(client)
	defer s.removeSession(client)
	client.writeClientFile()
	defer client.removeClientFile()
	if client.finishLogin() {
		client.run()
	}
}

// adoptClient closes conn if it fails.
func adoptClient(conn net.Conn) (*transport.Poller, *transport.Socket, error) {
	poller, err := transport.NewPoller()
	if err != nil {
		return nil, nil, errors.Join(err, conn.Close())
	}
	socket, err := poller.Adopt(conn)
	if err != nil {
		poller.Close()
	}
	return poller, socket, err
}

func (s *Server) addSession(added *session) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sessions[added.backend.processID] = added
	s.metrics.sessions.Inc()
}

func (s *Server) removeSession(removed *session) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.sessions[removed.backend.processID] == removed {
		delete(s.sessions, removed.backend.processID)
	}
	s.metrics.sessions.Dec()
}

func (s *Server) findSession(processID uint32) *session {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.sessions[processID]
}

func (s *Server) listSessions() []*session {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Values(s.sessions))
}

func (s *Server) cancelStatement(processID uint32, cancelKey []byte) {
	if target := s.findSession(processID); target != nil && subtle.ConstantTimeCompare([]byte(target.cancelKey), cancelKey) == 1 {
		target.cancelStatement()
	}
}

// terminateBackend ends a client's backend in the background.
func (s *Server) terminateBackend(processID uint32) {
	s.goroutines.Go(func() {
		if err := s.catalog.terminateBackend(processID); err != nil {
			s.config.Logger.Debug("could not terminate a client's backend", "pid", processID, "error", err)
		}
	})
}

// findExporterLease returns the lease of the session whose transaction exported a snapshot.
func (s *Server) findExporterLease(snapshotID string) (*snapshot.Lease, error) {
	if parts := snapshotIDPattern.FindStringSubmatch(snapshotID); parts != nil {
		processID, err := s.catalog.findTransaction(parts[1], parts[2], parts[3])
		if err != nil {
			return nil, err
		}
		if exporter := s.findSession(processID); exporter != nil {
			if exporting := exporter.block.Load(); exporting != nil && exporting.lease != nil {
				return exporting.lease, nil
			}
		}
	}
	return nil, pgwire.NewError(pgerrcode.InvalidParameterValue,
		"invalid snapshot identifier %.64q: no open transaction of this replica's clients exported it", snapshotID)
}
