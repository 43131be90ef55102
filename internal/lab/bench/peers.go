package bench

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"path/filepath"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"slipstream/internal/cluster"
	"slipstream/internal/lab/workload"
	"slipstream/internal/postgres"
)

// firstParallelApplyVersion is the first PostgreSQL with streaming=parallel. Earlier ones get streaming=on.
const firstParallelApplyVersion = 16

// startPeers starts the replicas of the peer systems and waits until they have the primary's rows.
func (r *run) startPeers(ctx context.Context) error {
	if r.options.Scenario == "seeding" {
		return nil // It times their start.
	}
	var peers []target
	for _, system := range r.options.Peers {
		for index := range r.options.PeerReplicaCount {
			peer, err := r.addPeerTarget(ctx, system, index)
			if err != nil {
				return err
			}
			peers = append(peers, peer)
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, peer := range peers {
		group.Go(func() error { return r.startPeer(ctx, peer) })
	}
	return group.Wait()
}

// addPeerTarget prepares a server with the memory of a Slipstream store, without starting it.
func (r *run) addPeerTarget(ctx context.Context, system string, index int) (target, error) {
	// A standby refuses to start with lower limits than its primary's.
	settings, err := workload.QueryValue[map[string]string](ctx, r.writerDSN, `SELECT json_object_agg(name, current_setting(name)) FROM pg_settings
		WHERE name IN ('max_connections', 'max_prepared_transactions', 'max_wal_senders', 'max_worker_processes', 'max_locks_per_transaction',
			'min_wal_size', 'max_wal_size', 'wal_init_zero', 'wal_compression', 'wal_buffers', 'checkpoint_timeout')`)
	if err != nil {
		return target{}, err
	}
	maps.Copy(settings, r.getStoreSettings())
	settings["hot_standby_feedback"] = fmt.Sprint(system == SystemStandbyFeedback)
	port, err := r.cluster.AllocatePort()
	if err != nil {
		return target{}, err
	}
	dsn, err := url.Parse(r.cluster.PrimaryDSN)
	if err != nil {
		return target{}, err
	}
	dsn.Host = fmt.Sprintf("127.0.0.1:%d", port)

	peer := target{name: fmt.Sprintf("%s-%d", system, index), system: system, dsn: dsn.String()}
	peer.server, err = postgres.Open(postgres.Config{
		Installation: r.cluster.Installation, Directory: filepath.Join(r.cluster.Directory, peer.name), Port: port, Settings: settings,
	})
	if err != nil {
		return target{}, err
	}
	r.targets = append(r.targets, peer)
	return peer, nil
}

func (r *run) startPeer(ctx context.Context, peer target) error {
	primary, err := pgx.ParseConfig(r.cluster.PrimaryDSN)
	if err != nil {
		return err
	}
	// The application name attributes the walsender's CPU time to the system.
	connectionString := fmt.Sprintf("host=%s port=%d user=%s dbname=%s sslmode=disable application_name=%s", primary.Host, primary.Port, primary.User, primary.Database, peer.system)
	slotName := strings.ReplaceAll(peer.name, "-", "_")
	if peer.system == SystemLogical {
		err = r.startSubscriber(ctx, peer.server, connectionString, primary.Password, slotName)
	} else {
		err = r.startStandby(ctx, peer.server, connectionString, primary.Password, slotName)
	}
	if err != nil {
		return fmt.Errorf("start %s: %w", peer.name, err)
	}
	return nil
}

func (r *run) startStandby(ctx context.Context, server *postgres.Server, connectionString, password, slotName string) error {
	// With --create-slot the slot would follow the backup's checkpoint, and another backup's checkpoint could remove the WAL in between.
	if err := workload.Exec(ctx, r.writerDSN, "SELECT pg_create_physical_replication_slot($1, immediately_reserve => true)", slotName); err != nil {
		return err
	}
	if err := server.InitializeStandby(ctx, connectionString, password, "--slot", slotName); err != nil {
		return err
	}
	return server.Start(ctx)
}

// startSubscriber follows the documented procedure: create the tables with their indexes, subscribe, wait for the copy, analyze.
func (r *run) startSubscriber(ctx context.Context, server *postgres.Server, connectionString, password, name string) error {
	if err := server.Initialize(ctx); err != nil {
		return err
	}
	if err := server.Start(ctx); err != nil {
		return err
	}
	tables, err := workload.QueryValue[string](ctx, r.writerDSN,
		"SELECT string_agg(oid::regclass::text, ', ') FROM pg_class WHERE relnamespace = 'freight'::regnamespace AND relkind = 'r'")
	if err != nil {
		return err
	}
	streaming := "parallel"
	if server.Installation().MajorVersion < firstParallelApplyVersion {
		streaming = "on"
	}
	maintenanceDSN, dsn := server.DSN("postgres"), server.DSN(cluster.Database)
	for _, step := range []struct {
		dsn, sql  string
		arguments []any
	}{
		{r.writerDSN, "CREATE PUBLICATION " + name + " FOR TABLE " + tables, nil},
		{maintenanceDSN, "ALTER ROLE CURRENT_USER PASSWORD $1", []any{pgx.QueryExecModeSimpleProtocol, password}},
		{maintenanceDSN, "CREATE DATABASE " + cluster.Database, nil},
		{dsn, r.options.Dataset.GetSchemaSQL(), nil},
		{dsn, fmt.Sprintf("CREATE SUBSCRIPTION %[1]s CONNECTION $1 PUBLICATION %[1]s WITH (binary = true, streaming = %[2]s)", name, streaming),
			[]any{pgx.QueryExecModeSimpleProtocol, connectionString + " password=" + password}},
	} {
		if err := workload.Exec(ctx, step.dsn, step.sql, step.arguments...); err != nil {
			return err
		}
	}
	if err := retryUntilSuccess(ctx, 100*time.Millisecond, setUpTimeout, func(ctx context.Context) error {
		isCopying, err := workload.QueryValue[bool](ctx, dsn, "SELECT EXISTS (SELECT FROM pg_subscription_rel WHERE srsubstate NOT IN ('s', 'r'))")
		if isCopying {
			return errors.New("the initial copy is running")
		}
		return err
	}); err != nil {
		return err
	}
	return workload.Exec(ctx, dsn, "ANALYZE freight.shipment, freight.customer, freight.tariff")
}
