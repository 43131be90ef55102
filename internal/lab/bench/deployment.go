package bench

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"slipstream/internal/cluster"
	"slipstream/internal/lab/proxy"
	"slipstream/internal/lab/workload"
	"slipstream/internal/postgres"
)

const (
	setUpTimeout = 30 * time.Minute
	// walBytesPerRow is about twice what a rebill writes, and sizes the WAL that a slot may retain.
	walBytesPerRow = 1000
)

// target is a replica of any system.
type target struct {
	name, system, dsn string
	// adminURL is set for a Slipstream replica.
	adminURL string
	// server is set for a peer that the run started.
	server *postgres.Server
}

// deployment is the primary and the replicas that a run drives.
type deployment struct {
	manifest cluster.Manifest
	// writerDSN reaches the primary, by its Unix socket if the run started it.
	writerDSN string
	targets   []target
	// cluster is nil for an existing deployment.
	cluster            *cluster.Cluster
	temporaryDirectory string
	// relayLink, if set, connects the first replica to its relay.
	relayLink *proxy.Proxy
}

// GetTemporaryDirectory returns the parent of a run's default directory: $TMPDIR, or else /var/tmp,
// which is on disk even where /tmp is in memory.
func GetTemporaryDirectory() string {
	if _, err := os.Stat("/var/tmp"); err != nil || os.Getenv("TMPDIR") != "" {
		return os.TempDir()
	}
	return "/var/tmp"
}

func (r *run) setUp() error {
	ctx, cancel := context.WithTimeout(r.ctx, setUpTimeout)
	defer cancel()
	if r.options.OutputDirectory != "" {
		if err := os.MkdirAll(r.options.OutputDirectory, 0o755); err != nil {
			return err
		}
		if r.options.Job != nil {
			if err := r.options.Job.Save(r.options.OutputDirectory); err != nil {
				return err
			}
		}
	}
	setUpNodes := r.startDeployment
	if r.options.ManifestPath != "" {
		setUpNodes = r.attachDeployment
	}
	if err := setUpNodes(ctx); err != nil {
		return err
	}
	return r.waitUntilCaughtUp(ctx, setUpTimeout, r.targets...)
}

func (r *run) startDeployment(ctx context.Context) (err error) {
	options := r.options
	r.workload = workload.New(options.Dataset, options.ZipfExponent, options.Seed)
	if options.Directory == "" {
		if r.temporaryDirectory, err = os.MkdirTemp(GetTemporaryDirectory(), "slipstream-lab-"); err != nil {
			return err
		}
		options.Directory = r.temporaryDirectory
	} else if entries, _ := os.ReadDir(options.Directory); len(entries) > 0 {
		return fmt.Errorf("--data-dir %s is not empty: each run needs new data", options.Directory)
	}
	if options.ReplicaCount == 0 && len(options.Peers) > 0 && options.Scenario != "seeding" {
		options.RelayCount = 0
	}
	primarySettings := map[string]string{"max_slot_wal_keep_size": fmt.Sprintf("%dMB", 16<<10+options.Dataset.ShipmentCount*walBytesPerRow>>20)}
	maps.Copy(primarySettings, options.PrimarySettings)

	if options.Scenario == routerFaultScenario {
		if r.relayLink, err = proxy.Start(""); err != nil {
			return err
		}
	}
	r.cluster, err = cluster.Start(ctx, cluster.Options{
		Directory: options.Directory, Executable: options.Executable, PostgresBinDirectory: options.PostgresBinDirectory,
		RelayCount: options.RelayCount, ReplicaCount: options.ReplicaCount, Source: options.Source, StoreMedium: options.StoreMedium,
		PrimarySettings: primarySettings, StoreSettings: r.getStoreSettings(), RouterCount: options.RouterCount,
		RoutesWrites: options.Scenario == routerCostScenario, BasePort: options.BasePort,
		PreparePrimary: func(ctx context.Context, dsn string) error {
			r.logger.Info("loading the primary", "shipments", options.Dataset.ShipmentCount, "directory", options.Directory)
			if err := options.Dataset.Create(ctx, dsn, options.Seed, false); err != nil {
				return err
			}
			if options.PriorRebill {
				if err := r.runPriorRebill(ctx, dsn); err != nil {
					return err
				}
			}
			if err := r.measureJobBaseline(ctx, dsn); err != nil {
				return err
			}
			if err := r.setUpJob(ctx, dsn); err != nil {
				return err
			}
			return workload.Exec(ctx, dsn, "CHECKPOINT")
		},
		ConfigureNode: func(config *cluster.NodeConfig) {
			config.Arguments = map[cluster.Role][]string{cluster.RoleRelay: options.RelayArguments, cluster.RoleReplica: options.ReplicaArguments}[config.Role]
			if r.relayLink != nil && config.Role == cluster.RoleReplica && config.Index == 0 {
				r.relayLink.SetTarget(config.RelayAddresses[0])
				config.RelayAddresses = []string{r.relayLink.GetAddress()}
			}
		},
	})
	if err != nil {
		return err
	}
	r.writerDSN, r.result.StoreMedium = r.cluster.Primary.DSN(cluster.Database), r.cluster.DescribeStoreMedium()
	for _, node := range r.cluster.Replicas {
		r.addReplicaTarget(node)
	}

	r.logger.Info("seeding", "replicas", options.ReplicaCount, "peers", options.Peers)
	if err := r.startPeers(ctx); err != nil {
		return err
	}
	if err := r.cluster.WaitUntilReady(ctx); err != nil {
		return err
	}
	r.manifest = r.cluster.GetManifest()
	return r.cluster.WriteManifest()
}

// runPriorRebill gives the primary the statistics and the free space of a table that has been rebilled before.
func (r *run) runPriorRebill(ctx context.Context, dsn string) error {
	r.logger.Info("rebilling before the replicas attach")
	const partCount = 5
	group, groupCtx := errgroup.WithContext(ctx)
	for index := range partCount {
		group.Go(func() error {
			return r.workload.RunRebill(groupCtx, dsn, workload.Rebill{Index: index, Count: partCount, UpdatedRows: new(atomic.Int64)})
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return workload.Exec(ctx, dsn, "VACUUM (ANALYZE) freight.shipment")
}

// getStoreSettings gives the replicas of every system the same memory.
func (r *run) getStoreSettings() map[string]string {
	settings := postgres.DeriveMemorySettings(r.options.ReplicaCount + len(r.options.Peers)*r.options.PeerReplicaCount)
	maps.Copy(settings, r.options.StoreSettings)
	return settings
}

func (r *run) addReplicaTarget(node *cluster.Node) target {
	r.targets = append(r.targets, target{name: node.Name, system: SystemSlipstream, dsn: node.DSN(), adminURL: node.AdminURL()})
	return r.targets[len(r.targets)-1]
}

// attachDeployment uses the freight tables that the deployment has, and creates them if it has none.
func (r *run) attachDeployment(ctx context.Context) (err error) {
	if r.manifest, err = cluster.ReadManifest(r.options.ManifestPath); err != nil {
		return err
	}
	r.writerDSN = r.manifest.Primary.DSN
	r.options.ReplicaCount, r.options.RelayCount = len(r.manifest.Replicas), len(r.manifest.Relays)
	for index, replica := range r.manifest.Replicas {
		r.targets = append(r.targets, target{name: fmt.Sprintf("replica-%d", index), system: SystemSlipstream, dsn: replica.DSN, adminURL: replica.AdminURL})
	}
	for index, external := range r.options.ExternalTargets {
		system, dsn, _ := strings.Cut(external, "=")
		r.targets = append(r.targets, target{name: fmt.Sprintf("%s-%d", system, index), system: system, dsn: dsn})
	}
	if len(r.targets) == 0 || r.writerDSN == "" {
		return fmt.Errorf("%s lists no primary or no replica", r.options.ManifestPath)
	}
	dataset, exists, err := workload.ReadDataset(ctx, r.writerDSN)
	if err != nil {
		return fmt.Errorf("read the primary's dataset: %w", err)
	}
	if exists {
		r.logger.Info("using the existing freight tables", "shipments", dataset.ShipmentCount)
		r.options.Dataset = dataset
	} else {
		r.logger.Info("loading the primary", "shipments", r.options.Dataset.ShipmentCount)
		err = r.options.Dataset.Create(ctx, r.writerDSN, r.options.Seed, true)
	}
	r.workload = workload.New(r.options.Dataset, r.options.ZipfExponent, r.options.Seed)
	if err != nil {
		return err
	}
	return r.setUpJob(ctx, r.writerDSN)
}

// waitUntilCaughtUp commits a marker and waits until each of targets shows it.
func (r *run) waitUntilCaughtUp(ctx context.Context, timeout time.Duration, targets ...target) error {
	marker, err := r.writeMarker(ctx)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, target := range targets {
		group.Go(func() error { return waitForMarker(ctx, target, marker, timeout) })
	}
	return group.Wait()
}

// tearDown ends every process that the run started, saves the logs and removes a temporary directory.
func (r *run) tearDown() error {
	var failures []error
	for _, target := range r.targets {
		if target.server != nil {
			target.server.Kill()
			failures = append(failures, target.server.Close())
		}
	}
	if r.cluster != nil {
		failures = append(failures, r.cluster.Kill(), r.saveLogs())
	}
	if r.relayLink != nil {
		r.relayLink.Close()
	}
	if r.temporaryDirectory != "" {
		failures = append(failures, os.RemoveAll(r.temporaryDirectory))
	}
	return errors.Join(failures...)
}

func (r *run) saveLogs() error {
	if r.options.OutputDirectory == "" {
		return nil
	}
	paths := map[string]string{"primary": r.cluster.Primary.LogPath()}
	for _, node := range r.cluster.Nodes() {
		paths[node.Name] = node.LogPath()
		if node.Role == cluster.RoleReplica {
			paths[node.Name+"-store"] = filepath.Join(node.StoreDirectory(), "postgres.log")
		}
	}
	for _, target := range r.targets {
		if target.server != nil {
			paths[target.name] = target.server.LogPath()
		}
	}
	directory := filepath.Join(r.options.OutputDirectory, "logs")
	failures := []error{os.MkdirAll(directory, 0o755)}
	for name, path := range paths {
		failures = append(failures, os.WriteFile(filepath.Join(directory, name+".log"), []byte(cluster.ReadLogTail(path, 1<<20)+"\n"), 0o600))
	}
	return errors.Join(failures...)
}
