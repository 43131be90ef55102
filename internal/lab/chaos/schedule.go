package chaos

import (
	"fmt"
	"math"
	"math/rand/v2"
	"path"
	"slices"
	"time"

	"slipstream/internal/cluster"
	"slipstream/internal/lab/checker"
	"slipstream/internal/storefiles"
)

const (
	maxFaultDelay    = 3 * time.Second
	maxFollowUpDelay = 1500 * time.Millisecond
	// followUpProbability is the share of faults that have a follow-up.
	followUpProbability = 0.3
	minFaultDuration    = 100 * time.Millisecond
	// scheduleStream separates the schedule's random numbers from those of the writers and readers.
	scheduleStream = math.MaxUint64
)

// plannedFault is one entry of the schedule.
type plannedFault struct {
	kind            *faultKind
	node            string
	delay, duration time.Duration
	seed            uint64
	// followUp, if set, hits the same node after this fault has healed, while the node is still recovering.
	followUp *plannedFault
}

// round is a set of faults on different nodes, which overlap at random. All nodes recover before the
// next round, so every round tests the recovery bound.
type round []plannedFault

// selectFaultKinds returns the kinds that match one of options.Kinds and are possible.
func selectFaultKinds(options Options) ([]*faultKind, error) {
	patterns := options.Kinds
	if len(patterns) == 0 {
		patterns = []string{"*"}
	}
	var selected []*faultKind
	for _, pattern := range patterns {
		count := len(selected)
		for index := range faultKinds {
			kind := &faultKinds[index]
			isPossible := (options.Tmpfs || !kind.needsTmpfs) && (options.Freight != nil || !kind.needsFreight) && (options.StoreMedium == storefiles.Memory || !kind.needsMemory) &&
				(options.ReplicaCount >= minCloneReplicaCount || !kind.needsPeers) &&
				(options.HasStandby || !kind.needsStandby) && (options.RouterCount > 0 || kind.role != cluster.RoleRouter)
			if matches, _ := path.Match(pattern, kind.name); matches && isPossible {
				selected = append(selected, kind)
			}
		}
		if len(selected) == count {
			return nil, fmt.Errorf("no fault kind matches %q; the kinds are %v; full disks need --tmpfs, the kinds from replica-lost-memory on need --store-medium memory, promotions and restores need --standby, the faults of routers need --routers, the crashes of clones and seeds need 3 replicas, and backend-hang-at-commit, crash-after-slice and crash-after-early-inserts need --full-load", pattern, ListFaultKinds())
		}
	}
	return selected, nil
}

// ListFaultKinds returns the name of every kind of fault.
func ListFaultKinds() (names []string) {
	for _, kind := range faultKinds {
		names = append(names, kind.name)
	}
	return names
}

// buildSchedule returns rounds with options.FaultCount faults in all, not counting follow-ups. It depends only on options.
func buildSchedule(options Options) ([]round, error) {
	kinds, err := selectFaultKinds(options)
	if err != nil {
		return nil, err
	}
	random := rand.New(rand.NewPCG(options.Seed, scheduleStream))
	followUpRandom := rand.New(rand.NewPCG(options.Seed, scheduleStream-1))
	plan := func(random *rand.Rand, kind *faultKind, node string, maxDelay time.Duration) plannedFault {
		// Durations are log-uniform: short ones hit races, and long ones outlast timeouts.
		duration := float64(minFaultDuration) * math.Pow(float64(options.MaxFaultDuration)/float64(minFaultDuration), random.Float64())
		return plannedFault{kind: kind, node: node, delay: time.Duration(random.Int64N(int64(maxDelay))), duration: time.Duration(duration), seed: random.Uint64()}
	}
	// Kinds are drawn without replacement, so even a short run covers as many as it can.
	undrawn := map[cluster.Role][]*faultKind{}
	var rounds []round
	for remaining := options.FaultCount; remaining > 0; {
		var faults round
		add := func(role cluster.Role, node string) {
			if len(undrawn[role]) == 0 {
				undrawn[role] = slices.DeleteFunc(slices.Clone(kinds), func(kind *faultKind) bool { return kind.role != role })
			}
			if len(undrawn[role]) == 0 || remaining == 0 || len(faults) > 0 && faults[0].kind.isExclusive {
				return
			}
			index := random.IntN(len(undrawn[role]))
			fault := plan(random, undrawn[role][index], node, maxFaultDelay)
			undrawn[role] = slices.Delete(undrawn[role], index, index+1)
			remaining--
			candidates := slices.DeleteFunc(slices.Clone(kinds), func(kind *faultKind) bool { return kind.role != role || !kind.interruptsRecovery })
			if len(candidates) > 0 && followUpRandom.Float64() < followUpProbability {
				fault.followUp = new(plan(followUpRandom, candidates[followUpRandom.IntN(len(candidates))], node, maxFollowUpDelay))
			}
			faults = append(faults, fault)
		}
		addEach := func(role cluster.Role, count int, probability float64) {
			for index := range count {
				if random.Float64() < probability {
					add(role, formatNodeName(role, index))
				}
			}
		}
		switch shape := random.IntN(10); {
		case options.RouterCount > 0 && random.IntN(2) == 0: // A router has to hide the fault of a single replica.
			add(cluster.RoleReplica, formatNodeName(cluster.RoleReplica, random.IntN(options.ReplicaCount)))
			addEach(cluster.RoleRouter, options.RouterCount, 0.25)
		case shape < 3:
			addEach(cluster.RoleReplica, options.ReplicaCount, 1)
		case shape < 5:
			add(cluster.RoleRelay, formatNodeName(cluster.RoleRelay, random.IntN(options.RelayCount)))
		case shape < 6:
			add(rolePrimary, checker.PrimaryNode)
		default:
			if random.IntN(3) == 0 {
				add(rolePrimary, checker.PrimaryNode)
			}
			addEach(cluster.RoleRelay, options.RelayCount, 0.7)
			addEach(cluster.RoleReplica, options.ReplicaCount, 0.8)
		}
		if len(faults) > 0 {
			rounds = append(rounds, faults)
		}
	}
	return rounds, nil
}
