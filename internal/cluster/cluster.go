// Package cluster runs a primary, relays, replicas and routers as processes on one machine.
//
// A cluster's directory holds:
//
//	cluster.json         the Manifest, while Run serves
//	control/             the lock, and the secrets that nodes read from files
//	logs/NAME.log        the output of each node
//	primary/             the cluster's own primary, unless one is given
//	relay-N/, replica-N/ the data directory of each node
package cluster

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"slipstream/internal/datadir"
	"slipstream/internal/loopback"
	"slipstream/internal/postgres"
	"slipstream/internal/primary"
	"slipstream/internal/storefiles"
)

// The node counts of the cluster command.
const (
	DefaultRelayCount   = 1
	DefaultReplicaCount = 2
)

const (
	formatVersion   = 1
	routerTokenFile = "router-token"
)

// Options describes a cluster. Only Directory is required.
type Options struct {
	Directory string
	// Executable is the slipstream program. The default is the running one.
	Executable               string
	RelayCount, ReplicaCount int
	// RouterCount must be positive for the replicas to accept any router.
	RouterCount int
	// RoutesWrites gives the routers the primary.
	RoutesWrites bool
	// BasePort is the first of consecutive loopback ports: one for the primary, then two for each
	// relay, each replica and each router. With zero the cluster picks free ports.
	BasePort int
	// PrimaryDSN names an existing primary. Without it the cluster runs its own.
	PrimaryDSN           string
	PostgresBinDirectory string
	// Source is the relays' --source. The default is the relay's own.
	Source string
	// PrimarySettings and StoreSettings override the server parameters derived from the machine's size.
	PrimarySettings, StoreSettings map[string]string
	// StoreMedium is that of every replica. By default the cluster chooses it after PreparePrimary.
	StoreMedium storefiles.Kind
	// InitdbArguments are passed to initdb for the cluster's own primary.
	InitdbArguments []string
	// PreparePrimary runs when the primary accepts connections, before any node starts.
	PreparePrimary func(ctx context.Context, primaryDSN string) error
	// ConfigureNode may change a node's configuration before its first start.
	ConfigureNode func(*NodeConfig)
	Logger        *slog.Logger
}

// Cluster is a set of running nodes. The nodes' methods are safe for concurrent use; the cluster's are not.
type Cluster struct {
	// Directory is absolute.
	Directory    string
	Installation postgres.Installation
	// Primary is nil if Options.PrimaryDSN was given. It may be stopped, killed and started again.
	Primary    *postgres.Server
	PrimaryDSN string
	Relays     []*Node
	Replicas   []*Node
	Routers    []*Node
	// StoreMedium is storefiles.Disk or storefiles.Memory.
	StoreMedium       storefiles.Kind
	StoreMediumReason string

	options        Options
	control        *datadir.Directory
	ports          *loopback.PortAllocator
	reader         credentials
	readerPassword string
}

// Start starts the primary and then every node. It does not wait until the nodes are ready.
// ctx bounds only the start: the processes run until Stop, Kill or the exit of this process.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	c, err := open(ctx, options)
	if err != nil {
		return nil, err
	}
	if err := c.start(ctx); err != nil {
		return nil, errors.Join(err, c.Stop())
	}
	return c, nil
}

func open(ctx context.Context, options Options) (*Cluster, error) {
	switch {
	case options.Directory == "":
		return nil, errors.New("the cluster's data directory is not set")
	case options.RelayCount < 0 || options.ReplicaCount < 0 || (options.ReplicaCount > 0 && options.RelayCount == 0):
		return nil, fmt.Errorf("invalid node counts: %d relays and %d replicas; neither may be negative, and replicas need a relay",
			options.RelayCount, options.ReplicaCount)
	case options.RouterCount < 0 || options.RouterCount > 0 && options.ReplicaCount == 0:
		return nil, fmt.Errorf("invalid node counts: %d routers and %d replicas; routers need a replica", options.RouterCount, options.ReplicaCount)
	}
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	var err error
	if options.Executable == "" {
		options.Executable, err = os.Executable()
	} else {
		options.Executable, err = filepath.Abs(options.Executable)
	}
	if err != nil {
		return nil, fmt.Errorf("locate the slipstream program: %w", err)
	}
	c := &Cluster{options: options, ports: &loopback.PortAllocator{NextPort: options.BasePort}}
	if options.PrimaryDSN == "" {
		c.Installation, err = postgres.Find(options.PostgresBinDirectory)
	} else {
		c.Installation, err = primary.FindStoreInstallation(ctx, options.PrimaryDSN, options.PostgresBinDirectory)
	}
	if err != nil {
		return nil, err
	}
	if c.control, err = datadir.Open(filepath.Join(options.Directory, "control"), "cluster", formatVersion); err != nil {
		return nil, err
	}
	c.Directory = filepath.Dir(c.control.Path)
	return c, nil
}

func (c *Cluster) start(ctx context.Context) (err error) {
	if err := errors.Join(c.removeManifest(), os.MkdirAll(filepath.Join(c.Directory, "logs"), 0o700)); err != nil {
		return err
	}
	if c.readerPassword, err = c.loadSecret(readerPasswordFile); err != nil {
		return err
	}
	if _, err = c.loadSecret(routerTokenFile); err != nil {
		return err
	}
	if c.options.PrimaryDSN == "" {
		err = c.startOwnPrimary(ctx)
	} else {
		err = c.useGivenPrimary(ctx)
	}
	if err != nil {
		return err
	}
	if c.options.PreparePrimary != nil {
		if err := c.options.PreparePrimary(ctx, c.PrimaryDSN); err != nil {
			return fmt.Errorf("prepare the primary: %w", err)
		}
	}
	if err := c.chooseStoreMedium(ctx); err != nil {
		return err
	}
	for range c.options.RelayCount {
		if _, err := c.AddRelay(); err != nil {
			return err
		}
	}
	for range c.options.ReplicaCount {
		if _, err := c.AddReplica(); err != nil {
			return err
		}
	}
	for range c.options.RouterCount {
		if _, err := c.AddRouter(); err != nil {
			return err
		}
	}
	return nil
}

// AddRelay starts another relay. Only replicas that are added later list it.
func (c *Cluster) AddRelay() (*Node, error) {
	return c.addNode(&c.Relays, NodeConfig{Role: RoleRelay, Source: c.options.Source})
}

// AddReplica starts another replica. It lists every relay, starting at a different one than the previous replica.
func (c *Cluster) AddReplica() (*Node, error) {
	config := NodeConfig{Role: RoleReplica, StoreMedium: c.StoreMedium, StoreSettings: postgres.DeriveMemorySettings(max(c.options.ReplicaCount, len(c.Replicas)+1))}
	maps.Copy(config.StoreSettings, c.options.StoreSettings)
	for offset := range c.Relays {
		config.RelayAddresses = append(config.RelayAddresses, c.Relays[(len(c.Replicas)+offset)%len(c.Relays)].ListenAddress)
	}
	return c.addNode(&c.Replicas, config)
}

// AddRouter starts another router. It lists the present replicas, and discovers later ones through the relays.
func (c *Cluster) AddRouter() (*Node, error) {
	config := NodeConfig{Role: RoleRouter}
	for _, relay := range c.Relays {
		config.RelayAddresses = append(config.RelayAddresses, relay.AdminAddress)
	}
	for _, replica := range c.Replicas {
		config.ReplicaAddresses = append(config.ReplicaAddresses, replica.ListenAddress)
	}
	return c.addNode(&c.Routers, config)
}

func (c *Cluster) addNode(nodes *[]*Node, config NodeConfig) (*Node, error) {
	config.Index = len(*nodes)
	config.Name = fmt.Sprintf("%s-%d", config.Role, config.Index)
	config.DataDirectory = filepath.Join(c.Directory, config.Name)
	config.PrimaryDSN = c.PrimaryDSN
	for _, address := range []*string{&config.ListenAddress, &config.AdminAddress} {
		port, err := c.AllocatePort()
		if err != nil {
			return nil, fmt.Errorf("%s: %w", config.Name, err)
		}
		*address = loopback.FormatAddress(port)
	}
	if c.options.ConfigureNode != nil {
		c.options.ConfigureNode(&config)
	}
	node := newNode(c, config)
	*nodes = append(*nodes, node)
	return node, node.Start()
}

// AllocatePort returns the cluster's next unused loopback port.
func (c *Cluster) AllocatePort() (int, error) { return c.ports.Allocate() }

// Nodes returns the relays, the replicas and the routers, in that order.
func (c *Cluster) Nodes() []*Node { return slices.Concat(c.Relays, c.Replicas, c.Routers) }

// WaitUntilReady waits until every relay streams and every replica serves reads. It fails as soon as a node exits.
func (c *Cluster) WaitUntilReady(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, node := range c.Nodes() {
		group.Go(func() error { return node.WaitUntilReady(ctx) })
	}
	return group.Wait()
}

// Stop shuts down the routers, the replicas, the relays and the primary, in that order, and unlocks the directory.
// It returns an error for each node that does not exit cleanly.
func (c *Cluster) Stop() error {
	return errors.Join(c.removeManifest(), visitConcurrently(c.Routers, (*Node).Stop),
		visitConcurrently(c.Replicas, (*Node).stopReplica), visitConcurrently(c.Relays, (*Node).Stop), c.release())
}

// Kill ends every process at once and unlocks the directory. It is the fast way to end a cluster whose data is discarded.
func (c *Cluster) Kill() error {
	err := visitConcurrently(c.Nodes(), func(node *Node) error {
		node.killWithChildren()
		return node.RemoveMemoryFiles()
	})
	if c.Primary != nil {
		c.Primary.Kill()
	}
	return errors.Join(err, c.removeManifest(), c.release())
}

func (c *Cluster) release() (err error) {
	if c.control == nil {
		return nil
	}
	if c.Primary != nil {
		err = c.Primary.Close()
	}
	c.ports.Release()
	err = errors.Join(err, c.control.Close())
	c.control = nil
	return err
}

func visitConcurrently(nodes []*Node, visit func(*Node) error) error {
	failures := make([]error, len(nodes))
	var group sync.WaitGroup
	for index, node := range nodes {
		group.Go(func() { failures[index] = visit(node) })
	}
	group.Wait()
	return errors.Join(failures...)
}

func (c *Cluster) getControlPath(name string) string {
	return filepath.Join(c.Directory, "control", name)
}

// loadSecret returns the random secret in the named control file, and creates it on first use.
func (c *Cluster) loadSecret(name string) (string, error) {
	content, err := os.ReadFile(c.getControlPath(name))
	if errors.Is(err, fs.ErrNotExist) {
		content = []byte(rand.Text() + "\n")
		err = datadir.WriteFile(c.getControlPath(name), content)
	}
	return strings.TrimSpace(string(content)), err
}
