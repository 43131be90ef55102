package cluster

import (
	"fmt"
	"io"
	"maps"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"slipstream/internal/store"
	"slipstream/internal/storefiles"
)

// Role is a node's subcommand.
type Role string

// The roles of a node.
const (
	RoleRelay   Role = "relay"
	RoleReplica Role = "replica"
	RoleRouter  Role = "router"
)

// NodeConfig determines a node's command line.
type NodeConfig struct {
	Role Role
	// Index counts the nodes of one role from zero, and Name is "ROLE-INDEX".
	Index                       int
	Name                        string
	DataDirectory               string
	ListenAddress, AdminAddress string
	// PrimaryDSN reaches the node through a file, never through its arguments.
	PrimaryDSN string
	// RelayAddresses are the relays that the node follows. A relay that has any ignores PrimaryDSN and Source.
	// A router has their admin addresses, and ReplicaAddresses.
	RelayAddresses, ReplicaAddresses []string
	Source                           string
	StoreSettings                    map[string]string
	StoreMedium                      storefiles.Kind
	// Arguments are appended to the command line, and Environment ("NAME=value") to this process's environment.
	Arguments, Environment []string
}

// Node is a relay, a replica or a router. Nothing restarts it when it exits.
// Its configuration may be changed while no method is running, and applies from the next Start.
type Node struct {
	NodeConfig
	cluster *Cluster

	mutex   sync.Mutex
	process *process
}

func newNode(cluster *Cluster, config NodeConfig) *Node {
	neverStarted := &process{exited: make(chan struct{})}
	close(neverStarted.exited)
	return &Node{NodeConfig: config, cluster: cluster, process: neverStarted}
}

// Command returns the argument list that starts the node, from any directory and with an empty environment.
func (n *Node) Command() []string {
	if n.Role == RoleRouter {
		return n.getRouterCommand()
	}
	command := []string{n.cluster.options.Executable, string(n.Role), "--data-dir", n.DataDirectory, "--listen", n.ListenAddress, "--admin-listen", n.AdminAddress}
	relayList := strings.Join(n.RelayAddresses, ",")
	switch {
	case n.Role == RoleReplica:
		command = append(command, "--relay", relayList, "--primary-file", n.getPrimaryFilePath(),
			"--pg-bin", n.cluster.Installation.BinDirectory, "--reader-password-file", n.cluster.getControlPath(readerPasswordFile))
		if n.cluster.options.RouterCount > 0 {
			command = append(command, "--router-token-file", n.cluster.getControlPath(routerTokenFile))
		}
		if n.StoreMedium == storefiles.Memory {
			command = append(command, "--store-medium", string(n.StoreMedium))
		}
		for _, name := range slices.Sorted(maps.Keys(n.StoreSettings)) {
			command = append(command, "--store-setting", name+"="+n.StoreSettings[name])
		}
	case relayList != "":
		command = append(command, "--upstream", relayList)
	default:
		command = append(command, "--primary-file", n.getPrimaryFilePath())
		if n.Source != "" {
			command = append(command, "--source", n.Source)
		}
	}
	return append(command, n.Arguments...)
}

func (n *Node) getRouterCommand() []string {
	command := []string{n.cluster.options.Executable, string(n.Role), "--listen", n.ListenAddress, "--admin-listen", n.AdminAddress,
		"--token-file", n.cluster.getControlPath(routerTokenFile)}
	if len(n.RelayAddresses) > 0 {
		command = append(command, "--relay", strings.Join(n.RelayAddresses, ","))
	}
	if n.cluster.options.RoutesWrites {
		command = append(command, "--primary-file", n.getPrimaryFilePath())
	}
	if len(n.ReplicaAddresses) > 0 {
		command = append(command, "--replica", strings.Join(n.ReplicaAddresses, ","))
	}
	return append(command, n.Arguments...)
}

func (n *Node) getPrimaryFilePath() string { return n.cluster.getControlPath(n.Name + ".primary") }

// AdminURL returns the base URL of the node's admin endpoint.
func (n *Node) AdminURL() string { return "http://" + n.AdminAddress }

// DSN returns a connection URL for a replica's gateway or a router, with a role that can read every replicated table.
func (n *Node) DSN() string { return n.cluster.reader.formatDSN(n.ListenAddress) }

// LogPath returns the file that collects the output of all runs of the node.
func (n *Node) LogPath() string { return filepath.Join(n.cluster.Directory, "logs", n.Name+".log") }

// StoreDirectory returns the directory of a replica's PostgreSQL server.
func (n *Node) StoreDirectory() string { return filepath.Join(n.DataDirectory, "store") }

// OpenStoreSocket returns a superuser DSN for a replica's store, for measurements and tests. It is valid in this
// process until directory is closed: the socket's own path can exceed the kernel's limit.
func (n *Node) OpenStoreSocket() (dsn string, directory io.Closer, err error) {
	file, err := os.Open(filepath.Join(n.StoreDirectory(), "socket"))
	if err != nil {
		return "", nil, err
	}
	parameters := url.Values{"host": {fmt.Sprintf("/proc/self/fd/%d", file.Fd())}, "port": {"5432"}, "user": {store.Superuser},
		"options": {"--default_transaction_read_only=off"}}
	return "postgres:///" + url.PathEscape(n.cluster.reader.database) + "?" + parameters.Encode(), file, nil
}
