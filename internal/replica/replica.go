// Package replica wires one replica node together: it supervises the store, seeds it when it is
// empty or wrong, applies the relay's log to it, and serves its snapshots through the gateway.
package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"slipstream/internal/admin"
	"slipstream/internal/apply"
	"slipstream/internal/configerror"
	"slipstream/internal/datadir"
	"slipstream/internal/gateway"
	"slipstream/internal/postgres"
	"slipstream/internal/primary"
	"slipstream/internal/relay"
	"slipstream/internal/scheduling"
	"slipstream/internal/schema"
	"slipstream/internal/seed"
	"slipstream/internal/snapshot"
	"slipstream/internal/store"
	"slipstream/internal/store/integrity"
	"slipstream/internal/storefiles"
	"slipstream/internal/storefiles/clone"
	"slipstream/internal/textfile"
)

// formatVersion covers the data directory's layout and the store's schema slipstream.
const formatVersion = 1

// Config describes a replica. Zero values mean the defaults.
type Config struct {
	RelayAddresses []string
	RelaySecurity  relay.Security
	// PrimaryDSN is used for seeding and for copying single tables.
	PrimaryDSN           string
	DataDirectory        string
	PostgresBinDirectory string

	ListenAddress, AdminAddress string
	TLSCertFile, TLSKeyFile     string
	// HBAFile replaces the primary's pg_hba.conf.
	HBAFile string
	// ReaderPasswordFile enables the local role slipstream_reader, which reads every table.
	ReaderPasswordFile string
	MaxSnapshotAge     time.Duration
	MaxConnections     int
	DisableCPUPinning  bool
	// AdminTokenFile admits operators on other machines to the endpoints of package operator.
	AdminTokenFile string
	// RouterTokenFile authenticates routers. Without it none is accepted.
	RouterTokenFile string
	// DrainDelay is the time at shutdown for which /readyz fails while clients are still admitted,
	// so that a load balancer notices before a client does.
	DrainDelay time.Duration

	MaxWorkers, WorkersPerTransaction int
	QueueBytes                        int64
	// ParallelRows and SegmentRows are ParallelChanges and SegmentChanges of apply.Config.
	ParallelRows, SegmentRows int
	// ParallelBatchRows is apply.Config.ParallelBatchChanges.
	ParallelBatchRows int
	// CopySnapshotAge and CopyRangeBytes are seed.Config.MaxSnapshotAge and RangeBytes.
	CopySnapshotAge time.Duration
	CopyRangeBytes  int64
	// MaxSchemaWork is that of apply.Config.
	MaxSchemaWork time.Duration
	// ReaderGraceTime is how long a schema change waits for the readers that block it.
	ReaderGraceTime time.Duration
	// SegmentInterval is that of apply.Config.
	SegmentInterval time.Duration
	// StoreSettings are PostgreSQL parameters of the store.
	StoreSettings map[string]string
	Medium        storefiles.Config
	// SeedMethod is SeedAuto, SeedLogical or SeedPrimary.
	SeedMethod string
	Schema     schema.Options
	Logger     *slog.Logger
}

// IndexOptions are the results of Config.Schema.ReloadIndexes.
type IndexOptions = schema.IndexOptions

// node is a running replica.
type node struct {
	config         Config
	logger         *slog.Logger
	directory      string
	readerPassword readerPassword
	adminToken     *textfile.Reloader[string]
	serverConfig   postgres.Config
	server         *postgres.Server
	medium         *storefiles.Medium
	timelines      *primary.TimelineGuard
	retainer       *relay.Retainer
	relaySource    relaySource
	logChange      logChangeFile
	historyTracker historyTracker
	// lostPositionReason is used by the supervisor only. See withdrawLostStore.
	lostPositionReason string
	slowDisk           slowDiskClaim
	// ambiguousKeys is shared by all Stores.
	ambiguousKeys store.AmbiguousKeys
	// fileGuard is used by the supervisor only, and replaced by each seed.
	fileGuard *integrity.Guard
	publisher *snapshot.Publisher
	gateway   *gateway.Server
	adminURL  string

	counters     apply.Counters
	seedProgress seed.Progress
	indexMonitor schema.IndexMonitor
	relayToken   *textfile.Reloader[string]
	cloneSource  clone.Source
	// isSeedAwaitable is clone.Source.IsAwaitable.
	isSeedAwaitable atomic.Bool
	// cloneReceiver is set during a clone, and cloneRefusal says why the latest seed is none.
	cloneReceiver atomic.Pointer[clone.Receiver]
	cloneRefusal  atomic.Pointer[string]
	// durablePosition is zero from the start of a seed until the first flush after it.
	durablePosition atomic.Uint64
	// localTypes is nil before the store has started.
	localTypes atomic.Pointer[schema.LocalTypes]
	// isCopyingRenumberedTables is set before clients are admitted, and only cleared afterwards.
	isCopyingRenumberedTables atomic.Bool
	// estimatedRedoTime is a time.Duration.
	estimatedRedoTime atomic.Int64
	// engine and subscription are nil between two runs of apply.
	engine       atomic.Pointer[apply.Engine]
	subscription atomic.Pointer[relay.Subscription]

	// verifyMutex is held by a running verification.
	verifyMutex sync.Mutex

	mutex sync.Mutex
	// database is set while the store is running and holds a seeded database.
	database string
	// phase and phaseReason describe the node while no Engine runs.
	phase             admin.ReplicaState
	phaseReason       string
	seedCount         uint64
	seedReason        string
	repairCount       uint64
	repairReason      string
	unavailableTables []admin.TableStatus
	schemaProblems    []string
	isCopyingTables   bool
	tableCopyError    error
	// connectionError is set while the store refuses connections for a reason that no restart removes.
	connectionError error
}

// Run runs a replica until ctx ends. It returns an error only if the configuration cannot work.
func Run(ctx context.Context, config Config) error {
	relayConfig := relay.ClientConfig{Addresses: config.RelayAddresses, Security: config.RelaySecurity}
	if err := errors.Join(relayConfig.Validate(), config.Schema.Validate()); err != nil {
		return configerror.Wrap(err)
	}
	directory, err := datadir.Open(config.DataDirectory, "replica", formatVersion)
	if err != nil {
		return err
	}
	defer directory.Close()
	defer directory.KeepFormat()()
	n := &node{config: config, logger: cmp.Or(config.Logger, slog.Default()), directory: directory.Path, retainer: relay.NewRetainer()}
	n.slowDisk.name = datadir.GetDeviceName(n.directory)
	defer n.slowDisk.release()
	if n.timelines, err = primary.OpenTimelineGuard(config.PrimaryDSN, n.directory, config.RelayAddresses...); err != nil {
		return err
	}
	if n.adminToken, err = textfile.NewTokenReloader(n.logger, config.AdminTokenFile); err != nil {
		return fmt.Errorf("%w: --admin-token-file: %w", errConfiguration, err)
	}
	if n.relayToken, err = textfile.NewTokenReloader(n.logger, config.RelaySecurity.TokenFile); err != nil {
		return fmt.Errorf("%w: --relay-token-file: %w", errConfiguration, err)
	}
	n.cloneSource.GetToken, n.cloneSource.IsSeeding, n.cloneSource.Logger = n.relayToken.Load, n.isSeeding, n.logger
	n.cloneSource.IsAwaitable = n.isSeedAwaitable.Load
	if err := n.openStore(ctx); ctx.Err() != nil && err != nil {
		return nil
	} else if err != nil {
		return err
	}
	defer n.closeStore(ctx)
	if err := n.checkPreloadedLibraries(ctx); err != nil {
		return err
	}
	n.followServerSettings()
	n.restoreDurablePosition()
	n.config.Schema.GetSource, n.config.Schema.OnLocalTypes = n.relaySource.get, n.announceLocalTypes
	n.config.Schema.FatalScripts, n.config.Schema.IndexMonitor = &schema.FatalScripts{}, &n.indexMonitor
	connectPrimary := func(ctx context.Context) (*pgx.Conn, error) { return primary.Connect(ctx, config.PrimaryDSN) }
	n.config.Schema.RowComparer, n.config.Schema.TypeOIDReader = schema.NewRowComparer(n.connectFollowedPrimary), schema.NewTypeOIDReader(connectPrimary)
	n.publisher = snapshot.NewPublisher(snapshot.Config{
		Connect: n.connectExporter, CatalogVersionQuery: gateway.CatalogVersionQuery, RequestHeartbeat: n.requestHeartbeat, AreRolesPolled: n.areRolesPolled, Logger: n.logger,
		GraceTime:     config.ReaderGraceTime,
		OnExportError: func(err error) { n.server.HandleExportError(err) },
	})
	n.withdraw(admin.ReplicaStarting, "the store is starting")

	registry := prometheus.NewRegistry()
	registry.MustRegister(statusCollector{n})
	if n.gateway, err = gateway.Listen(gateway.Config{
		StoreLog:      n.server.Log(),
		ListenAddress: config.ListenAddress, TLSCertFile: config.TLSCertFile, TLSKeyFile: config.TLSKeyFile, HBAFile: config.HBAFile,
		MaxSnapshotAge: config.MaxSnapshotAge, MaxConnections: config.MaxConnections, DisableCPUPinning: config.DisableCPUPinning,
		Publisher: n.publisher, Store: n.getClientStoreAddress, ParallelWorkers: &postgres.ParallelWorkerFinder{Server: n.server},
		Logger: n.logger, Registerer: registry, Routers: n.newRouterConfig(), Primary: n.newPrimaryReader(),
		StoreSettingNames: gateway.ListOwnSettings(config.StoreSettings),
		ProtocolHandlers:  map[string]gateway.ProtocolHandler{clone.OptionName: n.cloneSource.Serve},
	}); err != nil {
		return err
	}
	adminServer, err := admin.Listen(config.AdminAddress, admin.Node{
		GetStatus: func() any { return n.getStatus() }, CheckReady: func() error { return n.checkReady(ctx) }, Registry: registry,
		Handlers: n.newOperatorHandlers(),
	})
	if err != nil {
		return err
	}
	n.adminURL = adminServer.URL()
	n.logger.Info("replica started", "gateway", n.gateway.Address(), "admin_url", n.adminURL, "postgres", n.server.Installation().BinDirectory)

	// Apply continues while the gateway drains, so that the last reads are still fresh.
	group, groupCtx := errgroup.WithContext(ctx)
	innerCtx, stopInner := context.WithCancel(context.WithoutCancel(ctx))
	group.Go(func() error {
		defer stopInner()
		gatewayCtx, stopGateway := context.WithCancel(innerCtx)
		defer stopGateway()
		context.AfterFunc(groupCtx, func() { time.AfterFunc(config.DrainDelay, stopGateway) })
		return n.gateway.Serve(gatewayCtx)
	})
	group.Go(func() error { return adminServer.Serve(innerCtx) })
	group.Go(func() error {
		n.retainer.Run(innerCtx, n.newRelayConfig())
		return nil
	})
	// The publisher outlives the supervisor, which publishes and withdraws until it returns.
	publisherCtx, stopPublisher := context.WithCancel(context.WithoutCancel(ctx))
	group.Go(func() error { return n.publisher.Run(publisherCtx) })
	group.Go(func() error {
		defer stopPublisher()
		return n.supervise(innerCtx)
	})
	if err := group.Wait(); !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}

func (n *node) openStore(ctx context.Context) (err error) {
	if err := n.readerPassword.open(n.logger, n.config.ReaderPasswordFile); err != nil {
		return configerror.Wrap(err)
	}
	installation, err := n.findInstallation(ctx)
	if err != nil {
		return err
	}
	settings, err := buildStoreSettings(n.config, installation)
	if err != nil {
		return configerror.Wrap(err)
	}
	n.serverConfig = postgres.Config{
		Installation: installation, Directory: filepath.Join(n.directory, "store"), Superuser: store.Superuser, RecoversByPromotion: true,
		CapturesLog: true, KeepsSnapshotsInMemory: true, FirstOID: schema.FirstStoreOID,
		Settings: settings, InitdbArguments: append(postgres.SelectWALSegmentSize(storeWALSegmentMebibytes, n.config.StoreSettings), "--data-checksums"),
	}
	if n.server, err = postgres.Open(n.serverConfig); err != nil {
		return err
	}
	n.fileGuard = integrity.New(n.server, n.getSizeRecordPath())
	if n.medium, err = storefiles.Open(n.config.Medium, filepath.Join(n.directory, "memory"), n.server, n.logger); err != nil {
		return errors.Join(err, n.server.Close())
	}
	return nil
}

func (n *node) getSpillDirectory() string { return filepath.Join(n.directory, "spill") }

func (n *node) requestHeartbeat(token uint64, isUrgent bool) {
	if subscription := n.subscription.Load(); subscription != nil {
		subscription.RequestHeartbeat(token, isUrgent)
	}
}

func (n *node) areRolesPolled() bool {
	subscription := n.subscription.Load()
	return subscription == nil || !subscription.GetStatus().MarksRoleChanges
}

func (n *node) getStoreAddress() (gateway.StoreAddress, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.database == "" {
		return gateway.StoreAddress{}, fmt.Errorf("the replica is %s: %s", n.phase, n.phaseReason)
	}
	return gateway.StoreAddress{SocketPath: n.server.SocketPath(), Database: n.database, Superuser: store.Superuser}, nil
}

// connectDatabase opens a superuser connection to the seeded database.
func (n *node) connectDatabase(ctx context.Context) (*pgx.Conn, error) {
	address, err := n.getStoreAddress()
	if err != nil {
		return nil, err
	}
	return n.connectStore(ctx, address.Database)
}

func (n *node) connectStore(ctx context.Context, database string) (*pgx.Conn, error) {
	return store.ConnectSuperuser(ctx, n.server, database, nil)
}

// useDatabase calls use with a connection that it closes afterwards.
func (n *node) useDatabase(ctx context.Context, database string, use func(*pgx.Conn) error) error {
	return store.UseDatabase(ctx, n.server, database, use)
}

func (n *node) connectExporter(ctx context.Context) (*pgconn.PgConn, error) {
	address, err := n.getStoreAddress()
	if err != nil {
		return nil, err
	}
	conn, err := store.ConnectSuperuser(ctx, n.server, address.Database, nil, postgres.UseRawSocket)
	if err != nil {
		return nil, err
	}
	scheduling.UseShortSlices(int(conn.PgConn().PID()))
	return conn.PgConn(), nil
}

func (n *node) newRelayConfig() relay.ClientConfig {
	return relay.ClientConfig{
		Addresses: n.config.RelayAddresses, Security: n.config.RelaySecurity, Name: "replica " + n.gateway.Address(),
		GatewayAddress: n.gateway.Address(), AdminURL: n.adminURL, Logger: n.logger, Retainer: n.retainer,
		AdmitHistory: n.timelines.AdmitRelay, GetLatest: n.getLatestHistory,
	}
}
