package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/spf13/pflag"

	"slipstream/internal/admin"
	"slipstream/internal/cluster"
	"slipstream/internal/schema/tablestate"
)

const (
	statusTimeout = 3 * time.Second
	// maxFleetSize bounds the discovery of nodes through relays.
	maxFleetSize = 10_000

	roleRelay   = "relay"
	roleReplica = "replica"
	roleRouter  = "router"
)

// fleetFlags name the nodes from which an operator command finds a fleet.
type fleetFlags struct {
	adminURLs        []string
	clusterDirectory string
}

func addFleetFlags(flags *pflag.FlagSet) *fleetFlags {
	fleet := &fleetFlags{}
	flags.StringSliceVar(&fleet.adminURLs, "admin-url", nil, "admin `URL` of a replica, or of a relay, which stands for all nodes that follow it (repeatable)")
	flags.StringVar(&fleet.clusterDirectory, "data-dir", "", "`directory` of a running 'slipstream cluster', which stands for all its nodes")
	return fleet
}

func (f *fleetFlags) listURLs() ([]string, error) {
	if len(f.adminURLs) > 0 {
		return f.adminURLs, nil
	}
	if f.clusterDirectory == "" {
		return nil, newUsageError("--admin-url (or %s) or the --data-dir of a cluster is required", formatVariableName("admin-url"))
	}
	manifest, err := cluster.ReadManifest(f.clusterDirectory)
	if err != nil {
		return nil, fmt.Errorf("%w; --data-dir must name a cluster that is ready, and other nodes are reached with --admin-url", err)
	}
	var urls []string
	for _, entry := range slices.Concat(manifest.Relays, manifest.Replicas, manifest.Routers) {
		urls = append(urls, entry.AdminURL)
	}
	return urls, nil
}

// fleet is the JSON output of the status command.
type fleet struct {
	// IsHealthy means that every node answered, and that none reports a reason for attention.
	IsHealthy   bool              `json:"healthy"`
	Relays      []relayNode       `json:"relays"`
	Replicas    []replicaNode     `json:"replicas"`
	Routers     []routerNode      `json:"routers"`
	Unreachable []unreachableNode `json:"unreachable"`
}

type relayNode struct {
	AdminURL string `json:"admin_url"`
	admin.RelayStatus
}

type replicaNode struct {
	AdminURL string `json:"admin_url"`
	admin.ReplicaStatus
}

type routerNode struct {
	AdminURL string `json:"admin_url"`
	admin.RouterStatus
}

type unreachableNode struct {
	AdminURL   string `json:"admin_url"`
	Reason     string `json:"reason"`
	NextAction string `json:"next_action"`
}

func (f *fleet) listURLs() (urls []string) {
	for _, relay := range f.Relays {
		urls = append(urls, relay.AdminURL)
	}
	for _, replica := range f.Replicas {
		urls = append(urls, replica.AdminURL)
	}
	for _, router := range f.Routers {
		urls = append(urls, router.AdminURL)
	}
	for _, node := range f.Unreachable {
		urls = append(urls, node.AdminURL)
	}
	return urls
}

// fetchFleet reads the status of the nodes at urls, and of every node that follows one of them.
func fetchFleet(ctx context.Context, urls []string) *fleet {
	result := &fleet{Relays: []relayNode{}, Replicas: []replicaNode{}, Routers: []routerNode{}, Unreachable: []unreachableNode{}}
	var mutex sync.Mutex
	var group sync.WaitGroup
	isVisited := map[string]bool{}
	// visit is called with mutex held.
	var visit func(url string)
	visit = func(url string) {
		url = normalizeURL(url)
		if isVisited[url] || len(isVisited) >= maxFleetSize {
			return
		}
		isVisited[url] = true
		group.Go(func() {
			requestCtx, cancel := context.WithTimeout(ctx, statusTimeout)
			defer cancel()
			document, err := admin.GetStatus[json.RawMessage](requestCtx, url)
			mutex.Lock()
			defer mutex.Unlock()
			if err == nil {
				err = result.addNode(url, document, func(follower string) { visit(resolveFollowerURL(follower, url)) })
			} else if loopbackURL := getLoopbackURL(url); loopbackURL != "" && errors.Is(err, syscall.ECONNREFUSED) {
				visit(loopbackURL)
				return
			}
			if err != nil {
				result.Unreachable = append(result.Unreachable, unreachableNode{AdminURL: url, Reason: err.Error(),
					NextAction: "check that the node is running and that its --admin-listen address is reachable from here"})
			}
		})
	}
	mutex.Lock()
	for _, url := range urls {
		visit(url)
	}
	mutex.Unlock()
	group.Wait()

	slices.SortFunc(result.Relays, func(a, b relayNode) int { return strings.Compare(a.AdminURL, b.AdminURL) })
	slices.SortFunc(result.Replicas, func(a, b replicaNode) int { return strings.Compare(a.AdminURL, b.AdminURL) })
	slices.SortFunc(result.Routers, func(a, b routerNode) int { return strings.Compare(a.AdminURL, b.AdminURL) })
	slices.SortFunc(result.Unreachable, func(a, b unreachableNode) int { return strings.Compare(a.AdminURL, b.AdminURL) })
	result.IsHealthy = len(result.Unreachable) == 0 &&
		!slices.ContainsFunc(result.Relays, func(relay relayNode) bool { return relay.Reason != "" }) &&
		!slices.ContainsFunc(result.Routers, func(router routerNode) bool { return router.Reason != "" }) &&
		!slices.ContainsFunc(result.Replicas, func(replica replicaNode) bool { return !isReplicaHealthy(replica.ReplicaStatus) })
	return result
}

// fetchKnownFleet is fetchFleet that also asks the nodes which have left a relay. They can follow another one by now.
func fetchKnownFleet(ctx context.Context, urls []string) *fleet {
	result := fetchFleet(ctx, urls)
	var missingURLs []string
	for _, relay := range result.Relays {
		for _, url := range relay.MissingFollowerURLs {
			missingURLs = append(missingURLs, resolveFollowerURL(url, relay.AdminURL))
		}
	}
	if foundURLs := result.listURLs(); slices.ContainsFunc(missingURLs, func(url string) bool { return !slices.Contains(foundURLs, url) }) {
		result = fetchFleet(ctx, slices.Concat(urls, missingURLs))
	}
	for index, node := range result.Unreachable {
		if slices.Contains(missingURLs, node.AdminURL) {
			result.Unreachable[index].Reason = "it has left its relay, and is missing: " + node.Reason
			result.Unreachable[index].NextAction = "start it" + describeRetention(result.Relays, node.AdminURL) +
				", or if it was removed on purpose, run 'slipstream forget " + node.AdminURL + "'"
		}
	}
	return result
}

// describeRetention says how long some relay keeps the log that the node at nodeURL needs, if one does.
func describeRetention(relays []relayNode, nodeURL string) string {
	var remainingSeconds float64
	for _, relay := range relays {
		for _, retention := range relay.Retentions {
			if resolveFollowerURL(retention.AdminURL, relay.AdminURL) == nodeURL {
				remainingSeconds = max(remainingSeconds, retention.RemainingSeconds)
			}
		}
	}
	if remainingSeconds == 0 {
		return ""
	}
	return " within about " + formatSeconds(&remainingSeconds, time.Second) + " to avoid a seed"
}

// isReplicaHealthy accepts the tables that are not replicated by configuration or by design.
func isReplicaHealthy(status admin.ReplicaStatus) bool {
	return status.State == admin.ReplicaServing && status.StoreMedium.Error == "" &&
		!slices.ContainsFunc(status.UnavailableTables, func(table admin.TableStatus) bool {
			return table.IsUnexpected || table.State == string(tablestate.Copying)
		})
}

func (f *fleet) addNode(url string, document json.RawMessage, visit func(url string)) error {
	var header struct{ Role string }
	_ = json.Unmarshal(document, &header) // A document of another shape has no role.
	switch header.Role {
	case roleReplica:
		replica := replicaNode{AdminURL: url}
		if err := json.Unmarshal(document, &replica.ReplicaStatus); err != nil {
			return err
		}
		f.Replicas = append(f.Replicas, replica)
		for _, routerURL := range replica.RouterURLs {
			visit(routerURL)
		}
	case roleRouter:
		router := routerNode{AdminURL: url}
		if err := json.Unmarshal(document, &router.RouterStatus); err != nil {
			return err
		}
		f.Routers = append(f.Routers, router)
	case roleRelay:
		relay := relayNode{AdminURL: url}
		if err := json.Unmarshal(document, &relay.RelayStatus); err != nil {
			return err
		}
		f.Relays = append(f.Relays, relay)
		for _, followerURL := range relay.FollowerURLs {
			visit(followerURL)
		}
		for _, subscriber := range relay.Subscribers {
			if subscriber.AdminURL != "" {
				visit(subscriber.AdminURL)
			}
		}
	default:
		return errors.New("its /status is not that of a Slipstream node")
	}
	return nil
}

func normalizeURL(url string) string {
	if url = strings.TrimRight(strings.TrimSpace(url), "/"); !strings.Contains(url, "://") {
		return "http://" + url
	}
	return url
}
