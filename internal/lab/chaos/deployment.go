package chaos

import (
	"cmp"
	"context"
	"errors"
	"io"
	"maps"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"time"

	"slipstream/internal/cluster"
	"slipstream/internal/lab/checker"
	"slipstream/internal/lab/proxy"
	"slipstream/internal/storefiles"
)

const startTimeout = 10 * time.Minute

// link is the proxy through which one node reaches another.
type link struct {
	*proxy.Proxy
	from, to string
}

// deployment is a local cluster whose every link is a proxy, and whose disks can be filled.
type deployment struct {
	*cluster.Cluster
	options   Options
	recording *recording
	links     []link
	standby   *standby
	// mountPoints lists the directories that are file systems of their own.
	mountPoints []string
	// memoryDirectories has each replica's tmpfs for a store in memory.
	memoryDirectories []string
}

// buildServerSettings makes the servers small, so that checkpoints and evictions are frequent, unless they carry the freight workload.
func buildServerSettings(options Options) (primary, store map[string]string) {
	primary, store = map[string]string{"deadlock_timeout": "200ms"}, map[string]string{}
	if options.Freight == nil {
		store = map[string]string{"shared_buffers": "64MB", "wal_buffers": "4MB", "maintenance_work_mem": "64MB", "max_wal_size": "128MB", "min_wal_size": "32MB"}
		maps.Copy(primary, store)
		primary["max_slot_wal_keep_size"] = "2GB"
	}
	if options.HasStandby {
		primary["hot_standby_feedback"] = "on"
	}
	maps.Copy(primary, options.PrimarySettings)
	maps.Copy(store, options.StoreSettings)
	return primary, store
}

func startDeployment(ctx context.Context, options Options, recording *recording) (*deployment, error) {
	d := &deployment{options: options, recording: recording}
	directory := filepath.Join(options.OutputDirectory, "cluster")
	for role, count := range map[cluster.Role]int{cluster.RoleRelay: options.RelayCount, cluster.RoleReplica: options.ReplicaCount} {
		for index := range count {
			if path := filepath.Join(directory, formatNodeName(role, index)); options.Tmpfs {
				if err := mountDisk(path, options.getDiskBytes()); err != nil {
					return nil, errors.Join(err, d.close())
				}
				d.mountPoints = append(d.mountPoints, path)
			}
		}
	}
	primarySettings, storeSettings := buildServerSettings(options)
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	executable, storeMedium := options.Executable, cmp.Or(options.StoreMedium, storefiles.Disk)
	if options.PreviousExecutable != "" {
		executable, storeMedium = options.getExecutableLink(), storefiles.Disk
		if err := replaceSymlink(options.PreviousExecutable, executable); err != nil {
			return nil, errors.Join(err, d.close())
		}
	}
	var linkError, err error
	d.Cluster, err = cluster.Start(ctx, cluster.Options{
		Directory: directory, Executable: executable, BasePort: options.BasePort, PostgresBinDirectory: options.PostgresBinDirectory,
		RelayCount: options.RelayCount, ReplicaCount: options.ReplicaCount, Source: options.Source, StoreMedium: storeMedium,
		PrimarySettings: primarySettings, StoreSettings: storeSettings, RouterCount: options.RouterCount,
		PreparePrimary: func(ctx context.Context, dsn string) error { return recording.preparePrimary(ctx, dsn, false) },
		ConfigureNode:  d.newNodeConfigurer(&linkError),
	})
	if err = errors.Join(err, linkError); err == nil && options.HasStandby {
		err = d.addStandby(ctx)
	}
	if err == nil {
		err = d.WaitUntilReady(ctx)
	}
	if err != nil {
		return nil, errors.Join(err, d.close())
	}
	return d, nil
}

// newNodeConfigurer returns a function that routes a node's connections through new proxies.
func (d *deployment) newNodeConfigurer(failure *error) func(*cluster.NodeConfig) {
	relayNames, relayAddresses := map[string]string{}, map[string]string{}
	addLink := func(from, to, target string) string {
		started, err := proxy.Start(target)
		if err != nil {
			*failure = errors.Join(*failure, err)
			return target
		}
		d.links = append(d.links, link{started, from, to})
		return started.GetAddress()
	}
	return func(config *cluster.NodeConfig) {
		config.Environment = append(config.Environment, "GORACE=halt_on_error=1 atexit_sleep_ms=0")
		if config.Role == cluster.RoleRouter { // Discovery would bypass the links.
			config.RelayAddresses, config.Arguments = nil, []string{"--pool-size", routerPoolSize, "--connect-timeout", "20s"}
			for index, address := range config.ReplicaAddresses {
				config.ReplicaAddresses[index] = addLink(config.Name, formatNodeName(cluster.RoleReplica, index), address)
			}
			if !d.options.isWritingRouter(config.Index) {
				return
			}
		}
		dsn, err := url.Parse(config.PrimaryDSN)
		if err != nil {
			*failure = errors.Join(*failure, errors.New("the primary's DSN is not a URL"))
			return
		}
		dsn.Host = addLink(config.Name, checker.PrimaryNode, dsn.Host)
		if d.options.HasStandby {
			dsn.Host += "," + addLink(config.Name, checker.PrimaryNode, "") // addStandby sets the target.
		}
		if config.PrimaryDSN = dsn.String(); config.Role == cluster.RoleRouter {
			config.Arguments = append(config.Arguments, "--primary", dsn.Host, "--primary-pool-size", primaryPoolSize)
			return
		}
		if relays, isListed := d.options.listUpstreams()[config.Name]; isListed {
			config.RelayAddresses = nil
			for offset := range relays {
				config.RelayAddresses = append(config.RelayAddresses, relayAddresses[relays[(config.Index/2+offset)%len(relays)]])
			}
		}
		for index, address := range config.RelayAddresses {
			config.RelayAddresses[index] = addLink(config.Name, relayNames[address], address)
			d.recording.relayNames[config.RelayAddresses[index]] = relayNames[address]
		}
		if config.Role == cluster.RoleRelay {
			relayNames[config.ListenAddress], relayAddresses[config.Name] = config.Name, config.ListenAddress
		}
		if config.Role == cluster.RoleReplica && d.options.Tmpfs && d.options.StoreMedium == storefiles.Memory {
			*failure = errors.Join(*failure, d.mountMemoryDirectory(config))
		}
		switch {
		case d.options.Freight != nil:
		case config.Role == cluster.RoleRelay:
			// Small enough that retention removes segments during a run.
			config.Arguments = append(config.Arguments, "--retention-bytes", "128MiB")
		case config.Index%2 == 0:
			// Half of the replicas have queues smaller than a large transaction, so they spill.
			config.Arguments = append(config.Arguments, "--queue-bytes", "64KiB")
		}
	}
}

func (d *deployment) findNode(name string) *cluster.Node {
	nodes := d.Nodes()
	return nodes[slices.IndexFunc(nodes, func(node *cluster.Node) bool { return node.Name == name })]
}

// getDiagnosticPath returns the path of a file that is kept beside the nodes' logs.
func (d *deployment) getDiagnosticPath(name string) string {
	return filepath.Join(d.Directory, "logs", name)
}

// saveStoreLog moves the store's log to the logs directory, before its disk is replaced or unmounted.
func (d *deployment) saveStoreLog(node *cluster.Node) {
	path := filepath.Join(node.StoreDirectory(), "postgres.log")
	content, err := os.ReadFile(path)
	if err != nil {
		return
	}
	if saved, err := os.OpenFile(d.getDiagnosticPath(node.Name+".store.log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600); err == nil {
		_, _ = saved.Write(content)
		_, _ = saved.Close(), os.Truncate(path, 0)
	}
}

// saveDiagnostics keeps each node's status and goroutine stacks, as far as it answers.
func (d *deployment) saveDiagnostics() {
	client := http.Client{Timeout: statusTimeout}
	for _, node := range d.Nodes() {
		for suffix, path := range map[string]string{".status.json": "/status", ".goroutines.txt": "/debug/pprof/goroutine?debug=2"} {
			if response, err := client.Get(node.AdminURL() + path); err == nil {
				content, _ := io.ReadAll(response.Body)
				_, _ = response.Body.Close(), os.WriteFile(d.getDiagnosticPath(node.Name+suffix), content, 0o600)
			}
		}
	}
}

// close ends every process and removes the data directories. The logs stay.
func (d *deployment) close() (err error) {
	if d.standby != nil {
		err = d.standby.close(d.getDiagnosticPath("standby.log"))
	}
	if d.Cluster != nil {
		err = errors.Join(err, d.Kill())
		err = errors.Join(err, os.Rename(d.Primary.LogPath(), d.getDiagnosticPath("primary.log")))
		for _, node := range d.Replicas {
			d.saveStoreLog(node)
		}
	}
	for _, link := range d.links {
		link.Close()
	}
	for _, path := range d.mountPoints {
		err = errors.Join(err, unmountDisk(path), os.Remove(path))
	}
	directory := filepath.Join(d.options.OutputDirectory, "cluster")
	_ = os.Rename(filepath.Join(directory, "logs"), filepath.Join(d.options.OutputDirectory, "logs")) // Absent if nothing started.
	return errors.Join(err, os.RemoveAll(directory))
}
