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
)

const (
	maxFaultDelay    = 3 * time.Second
	minFaultDuration = 100 * time.Millisecond
	// scheduleStream separates the schedule's random numbers from those of the writers and readers.
	scheduleStream = math.MaxUint64
)

// plannedFault is one entry of the schedule.
type plannedFault struct {
	kind            *faultKind
	node            string
	delay, duration time.Duration
	seed            uint64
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
			if matches, _ := path.Match(pattern, kind.name); matches && (options.Tmpfs || !kind.needsTmpfs) {
				selected = append(selected, kind)
			}
		}
		if len(selected) == count {
			return nil, fmt.Errorf("no fault kind matches %q; the kinds are %v, and full disks need --tmpfs", pattern, ListFaultKinds())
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

// buildSchedule returns rounds with options.FaultCount faults in all. It depends only on options.
func buildSchedule(options Options) ([]round, error) {
	kinds, err := selectFaultKinds(options)
	if err != nil {
		return nil, err
	}
	random := rand.New(rand.NewPCG(options.Seed, scheduleStream))
	// Kinds are drawn without replacement, so even a short run covers as many as it can.
	undrawn := map[cluster.Role][]*faultKind{}
	var rounds []round
	for remaining := options.FaultCount; remaining > 0; {
		var faults round
		add := func(role cluster.Role, node string) {
			if len(undrawn[role]) == 0 {
				undrawn[role] = slices.DeleteFunc(slices.Clone(kinds), func(kind *faultKind) bool { return kind.role != role })
			}
			if len(undrawn[role]) == 0 || remaining == 0 {
				return
			}
			index := random.IntN(len(undrawn[role]))
			// Durations are log-uniform: short ones hit races, and long ones outlast timeouts.
			duration := float64(minFaultDuration) * math.Pow(float64(options.MaxFaultDuration)/float64(minFaultDuration), random.Float64())
			faults = append(faults, plannedFault{undrawn[role][index], node, time.Duration(random.Int64N(int64(maxFaultDelay))), time.Duration(duration), random.Uint64()})
			undrawn[role] = slices.Delete(undrawn[role], index, index+1)
			remaining--
		}
		addEach := func(role cluster.Role, count int, probability float64) {
			for index := range count {
				if random.Float64() < probability {
					add(role, formatNodeName(role, index))
				}
			}
		}
		switch shape := random.IntN(10); {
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
