package router

import (
	"context"
	"fmt"
	"maps"
	"net"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"slipstream/internal/admin"
	"slipstream/internal/change"
	"slipstream/internal/notify"
	"slipstream/internal/router/routing"
)

const (
	discoveryInterval = time.Second
	discoveryTimeout  = 2 * time.Second
	// forgetTime is how long a discovered replica stays while it neither answers nor is listed.
	forgetTime = 10 * time.Minute
	// maxFleetSize bounds both the replicas and the relays that discovery follows.
	maxFleetSize        = 1024
	maxEarlierWitnesses = 64
)

// fleet is the set of replicas.
type fleet struct {
	view atomic.Pointer[fleetView]

	mutex    sync.Mutex
	replicas []*replica
	lastID   routing.ReplicaID
	// witnesses has the present and earlier stores of the replicas.
	witnesses map[storeID]routing.Witness
	histories routing.Histories
	// discoveryError is set while no relay answers.
	discoveryError error
}

type storeID struct {
	replica routing.ReplicaID
	seedID  int64
	run     change.Run
}

// recordWitness requires mutex.
func (f *fleet) recordWitness(id storeID, witness routing.Witness) {
	if f.witnesses == nil {
		f.witnesses = map[storeID]routing.Witness{}
	}
	if f.witnesses[id] = witness; len(f.witnesses) > len(f.replicas)+maxEarlierWitnesses {
		delete(f.witnesses, slices.MinFunc(slices.Collect(maps.Keys(f.witnesses)), func(a, b storeID) int {
			return f.witnesses[a].FreshAt.Compare(f.witnesses[b].FreshAt)
		}))
	}
}

func (f *fleet) listWitnesses() []routing.Witness {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return slices.Collect(maps.Values(f.witnesses))
}

// fleetView is immutable. Its two lists have the same order.
type fleetView struct {
	replicas   []*replica
	states     routing.Fleet
	isInOutage bool
	// expected is that of routing.Histories. No replica on another history is serving.
	expected change.History
}

// publish follows each change of the set or of a replica's health. It requires mutex.
func (f *fleet) publish() {
	view := &fleetView{replicas: slices.Clone(f.replicas), states: make(routing.Fleet, len(f.replicas)), expected: f.histories.GetExpected()}
	for index, r := range f.replicas {
		view.states[index] = r.health.Replica
		view.states[index].IsServing = r.health.IsServing && routing.CheckHistory(r.health.History, view.expected) == nil
	}
	previous := f.view.Load()
	view.isInOutage = view.states.IsInOutage(previous != nil && previous.isInOutage)
	f.view.Store(view)
}

func (v *fleetView) find(id routing.ReplicaID) *replica {
	for _, r := range v.replicas {
		if r.id == id {
			return r
		}
	}
	return nil
}

// getLiveStates adds the counts that change with each transaction.
func (v *fleetView) getLiveStates() routing.Fleet {
	states := slices.Clone(v.states)
	for index, r := range v.replicas {
		states[index].ActiveCount, states[index].SessionCount = r.connections.countActive(), int(r.sessionCount.Load())
	}
	return states
}

// discoverReplicas monitors the configured replicas and those that the relays list, until ctx ends.
func (s *server) discoverReplicas(ctx context.Context) error {
	var monitors sync.WaitGroup
	defer monitors.Wait()
	addReplicas := func(addresses []string) {
		for _, added := range s.fleet.addReplicas(addresses, s.config.PoolSize) {
			monitors.Go(func() { s.monitorReplica(ctx, added) })
		}
	}
	addReplicas(s.config.ReplicaAddresses)
	for isRunning := len(s.config.RelayURLs) > 0; isRunning; isRunning = notify.Sleep(ctx, discoveryInterval) {
		err := listReplicas(ctx, s.config.RelayURLs, s.fleet.noteRelayHistory, addReplicas)
		if err != nil && ctx.Err() == nil {
			s.failures.Warn(s.config.Logger, "no relay lists the replicas, so the known ones stay in use", err)
		}
		s.fleet.mutex.Lock()
		s.fleet.discoveryError = err
		s.fleet.mutex.Unlock()
	}
	return nil
}

// addReplicas returns those that are new.
func (f *fleet) addReplicas(addresses []string, poolSize int) (added []*replica) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, address := range addresses {
		if index := slices.IndexFunc(f.replicas, func(r *replica) bool { return r.address == address }); index >= 0 {
			f.replicas[index].health.knownAt = time.Now()
		} else if len(f.replicas) < maxFleetSize {
			f.lastID++
			added = append(added, newReplica(f.lastID, address, poolSize))
			f.replicas = append(f.replicas, added[len(added)-1])
		}
	}
	f.publish()
	return added
}

// forgetReplica removes r, and returns true, if forgetTime has passed.
func (f *fleet) forgetReplica(r *replica) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if time.Since(r.health.knownAt) < forgetTime {
		return false
	}
	f.replicas = slices.DeleteFunc(f.replicas, func(other *replica) bool { return other == r })
	f.publish()
	return true
}

// listReplicas passes the gateway addresses of each relay's subscribers to add, also for the relays that follow it. It fails if
// none answers. noteHistory receives the history of each of relayURLs.
func listReplicas(ctx context.Context, relayURLs []string, noteHistory func(string, change.History), add func(addresses []string)) error {
	ctx, cancel := context.WithTimeout(ctx, discoveryTimeout)
	defer cancel()
	var mutex sync.Mutex
	var requests sync.WaitGroup
	var lastErr error
	isVisited, hasAnswer := map[string]bool{}, false
	// visit requires mutex.
	var visit func(relayURL string)
	visit = func(relayURL string) {
		if isVisited[relayURL] || len(isVisited) >= maxFleetSize {
			return
		}
		isVisited[relayURL] = true
		requests.Go(func() {
			status, err := admin.GetStatus[admin.RelayStatus](ctx, relayURL)
			mutex.Lock()
			defer mutex.Unlock()
			if err == nil && status.Role != "relay" {
				err = fmt.Errorf("%s is a %s", relayURL, status.Role)
			}
			if err != nil {
				lastErr = fmt.Errorf("--relay must be the --admin-listen address of a running relay: %w", err)
				return
			}
			if hasAnswer = true; slices.Contains(relayURLs, relayURL) {
				noteHistory(relayURL, status.Latest)
			}
			relayHost, addresses := getURLHost(relayURL), []string(nil)
			for _, subscriber := range status.Subscribers {
				host, _, err := net.SplitHostPort(subscriber.GatewayAddress)
				switch {
				case subscriber.GatewayAddress == "" && subscriber.AdminURL != "":
					visit(admin.ReplaceLoopbackHost(subscriber.AdminURL, relayHost))
				case err != nil:
				case admin.IsLoopbackHost(host): // That is the relay's machine.
					addresses = append(addresses, admin.ReplaceLoopbackHost("//"+subscriber.GatewayAddress, relayHost)[len("//"):])
				default:
					addresses = append(addresses, subscriber.GatewayAddress)
				}
			}
			add(addresses)
			for _, followerURL := range listUnsubscribedFollowers(&status) {
				followerURL = admin.ReplaceLoopbackHost(followerURL, relayHost)
				requests.Go(func() {
					follower, err := admin.GetStatus[admin.ReplicaStatus](ctx, followerURL)
					mutex.Lock()
					defer mutex.Unlock()
					if address, isReplica := getGatewayAddress(&follower, followerURL); isReplica {
						add([]string{address})
					} else if err != nil || follower.Role == "relay" {
						visit(followerURL)
					}
				})
			}
		})
	}
	mutex.Lock()
	for _, relayURL := range relayURLs {
		visit(relayURL)
	}
	mutex.Unlock()
	if requests.Wait(); hasAnswer {
		return nil
	}
	return lastErr
}

// listUnsubscribedFollowers returns the admin URLs of the nodes that wait for the relay, as all do during an outage of the primary.
func listUnsubscribedFollowers(status *admin.RelayStatus) []string {
	return slices.DeleteFunc(slices.Clone(status.FollowerURLs), func(followerURL string) bool {
		return slices.ContainsFunc(status.Subscribers, func(subscriber admin.SubscriberStatus) bool { return subscriber.AdminURL == followerURL })
	})
}

// getGatewayAddress uses the host of adminURL for a gateway that listens on all addresses, or on the loopback one of that host.
func getGatewayAddress(status *admin.ReplicaStatus, adminURL string) (address string, isReplica bool) {
	host, port, err := net.SplitHostPort(status.GatewayAddress)
	if adminHost := getURLHost(adminURL); net.ParseIP(host).IsUnspecified() || admin.IsLoopbackHost(host) && !admin.IsLoopbackHost(adminHost) {
		host = adminHost
	}
	return net.JoinHostPort(host, port), err == nil && status.Role == "replica"
}

func getURLHost(text string) string {
	parsed, err := url.Parse(text)
	if err != nil {
		return ""
	}
	return parsed.Hostname()
}
