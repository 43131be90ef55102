package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"slipstream/internal/admin"
	"slipstream/internal/cluster"
	"slipstream/internal/lab/checker"
	"slipstream/internal/notify"
	"slipstream/internal/storefiles"
)

const (
	// backendPauseDuration exceeds the checker's stall bound, so resuming the backend cannot hide a stall.
	backendPauseDuration = checker.StallBound + 4*time.Second
	crashPointTimeout    = 20 * time.Second
	rolePrimary          = cluster.Role(checker.PrimaryNode)
)

// faultKind is one kind of fault. inject returns when the fault has healed.
type faultKind struct {
	name         string
	role         cluster.Role
	inject       func(*injection) error
	losesData    bool
	stallsApply  bool
	needsTmpfs   bool
	needsMemory  bool
	needsStandby bool
	needsPeers   bool
	// crashesStore marks the kinds that the replica itself must overcome, as a stall.
	crashesStore bool
	// needsFreight marks the kinds that only large batches reach.
	needsFreight bool
	// interruptsRecovery marks the kinds that can hit a node in any state, and so serve as follow-ups.
	interruptsRecovery bool
	// isExclusive marks the kinds that share their round with no other fault.
	isExclusive bool
}

var faultKinds = slices.Concat([]faultKind{
	{name: "replica-kill", role: cluster.RoleReplica, inject: killNode, interruptsRecovery: true},
	{name: "replica-restart", role: cluster.RoleReplica, inject: restartNode, interruptsRecovery: true},
	{name: "replica-pause", role: cluster.RoleReplica, inject: pauseNode, interruptsRecovery: true},
	{name: "replica-partition", role: cluster.RoleReplica, inject: partitionNode, interruptsRecovery: true},
	{name: "replica-empty-disk", role: cluster.RoleReplica, inject: emptyDisk, losesData: true},
	{name: "replica-old-disk", role: cluster.RoleReplica, inject: restoreOldDisk, losesData: true},
	{name: "replica-damaged-disk", role: cluster.RoleReplica, inject: damageDisk, losesData: true},
	{name: "replica-full-disk", role: cluster.RoleReplica, inject: exhaustDisk, needsTmpfs: true, interruptsRecovery: true},
	{name: "store-kill", role: cluster.RoleReplica, inject: killStore, crashesStore: true, interruptsRecovery: true},
	{name: "store-pause", role: cluster.RoleReplica, inject: pauseStore, interruptsRecovery: true},
	{name: "backend-kill", role: cluster.RoleReplica, inject: killBackend, crashesStore: true, interruptsRecovery: true},
	{name: "backend-pause", role: cluster.RoleReplica, inject: pauseBackend, stallsApply: true},
	{name: "backend-hang", role: cluster.RoleReplica, inject: hangBackend, stallsApply: true},
	{name: "backend-hang-at-commit", role: cluster.RoleReplica, inject: hangAtCommit, stallsApply: true, needsFreight: true},
	{name: "recovery-hang", role: cluster.RoleReplica, inject: hangInRecovery, stallsApply: true},
	{name: "relay-kill", role: cluster.RoleRelay, inject: killNode, interruptsRecovery: true},
	{name: "relay-restart", role: cluster.RoleRelay, inject: restartNode, interruptsRecovery: true},
	{name: "relay-pause", role: cluster.RoleRelay, inject: pauseNode, interruptsRecovery: true},
	{name: "relay-partition", role: cluster.RoleRelay, inject: partitionNode, interruptsRecovery: true},
	{name: "relay-empty-disk", role: cluster.RoleRelay, inject: emptyDisk, losesData: true},
	{name: "relay-old-disk", role: cluster.RoleRelay, inject: restoreOldDisk, losesData: true},
	{name: "relay-damaged-disk", role: cluster.RoleRelay, inject: damageDisk, losesData: true},
	{name: "relay-full-disk", role: cluster.RoleRelay, inject: exhaustDisk, needsTmpfs: true, interruptsRecovery: true},
	{name: "relay-lost-slot", role: cluster.RoleRelay, inject: dropSlot, losesData: true},
	{name: "primary-kill", role: rolePrimary, inject: killPrimary},
	{name: "primary-restart", role: rolePrimary, inject: restartPrimary},
	{name: "primary-pause", role: rolePrimary, inject: pausePrimary},
	{name: "primary-partition", role: rolePrimary, inject: partitionNode},
	{name: "primary-switchover", role: rolePrimary, inject: switchOver, needsStandby: true},
	{name: "primary-failover", role: rolePrimary, inject: failOver, needsStandby: true, losesData: true},
	{name: "primary-restore", role: rolePrimary, inject: restorePrimary, needsStandby: true, losesData: true},
	{name: "primary-return", role: rolePrimary, inject: returnFormerPrimary, needsStandby: true, isExclusive: true},
}, listCrashPointFaults(), listCloneFaults(), listSeedFaults(), listMemoryFaults(), routerFaultKinds)

func listCrashPointFaults() (kinds []faultKind) {
	for _, point := range []string{
		"before-prepare", "after-prepare", "after-decision", "after-commit-prepared", "before-pending-commit", "before-publish", "mid-spill", "after-slice", "after-early-inserts",
		"after-shadow-creation", "after-table-action", "before-shadow-drop", "before-table-ready", "before-catch-up", "after-backlog-piece",
	} {
		kind := faultKind{
			name: "crash-" + point, role: cluster.RoleReplica, needsFreight: point == "after-slice" || point == "after-early-inserts",
			inject: func(i *injection) error { return crashAt(i, point, 1+i.random.IntN(3), i.node.KillStore) },
		}
		if kind.needsFreight {
			kind.inject = func(i *injection) error { return crashWithArguments(i, point, "--parallel-batch-rows", "1") }
		}
		kinds = append(kinds, kind)
	}
	for _, point := range []string{"before-manifest", "after-manifest"} {
		kinds = append(kinds, faultKind{name: "crash-" + point, role: cluster.RoleReplica, inject: func(i *injection) error {
			return crashWithArguments(i, point, "--segment-rows", "2000")
		}})
	}
	return kinds
}

// crashWithArguments is crashAt with further arguments, which let the workload reach point.
func crashWithArguments(i *injection, point string, added ...string) error {
	arguments := i.node.Arguments
	i.node.Arguments = slices.Concat(arguments, added)
	err := i.runUntilCrash(point, 1+i.random.IntN(3), i.node.KillStore)
	i.node.Arguments = arguments
	return errors.Join(err, i.node.Start())
}

// injection is one fault in progress.
type injection struct {
	ctx        context.Context
	deployment *deployment
	node       *cluster.Node // nil for the primary
	duration   time.Duration
	random     *rand.Rand
	// fault is recorded when inject returns, with the changes that inject made to it.
	fault checker.Fault
}

// recordFault ends the fault, unless it has ended or did not take place.
func (i *injection) recordFault() {
	fault := i.fault
	if i.fault.Kind = ""; fault.Kind == "" {
		return
	}
	fault.End = i.deployment.recording.now()
	i.deployment.recording.record(checker.Event{Fault: &fault})
	i.deployment.options.Logger.Info("fault healed", "kind", fault.Kind, "node", fault.Node,
		"start", fault.Start.Round(time.Millisecond).Seconds(), "duration", (fault.End - fault.Start).Round(time.Millisecond), "detail", fault.Detail)
}

func (i *injection) waitForDuration() { notify.Sleep(i.ctx, i.duration) }

func (i *injection) drawBool() bool { return i.random.IntN(2) == 0 }

// kill ends the node's process and, if withStore, its store. It records an exit that came first.
func (i *injection) kill(withStore bool) error {
	i.deployment.recordExit(i.node)
	i.node.Kill()
	if withStore {
		return i.node.KillStore()
	}
	return nil
}

// stop shuts the node down, and records it if that does not end cleanly.
func (i *injection) stop() error {
	i.deployment.recordExit(i.node)
	if err := i.node.Stop(); err != nil {
		i.deployment.recording.record(checker.Event{Exit: &checker.Exit{Node: i.node.Name, Time: i.deployment.recording.now(), Status: err.Error()}})
	}
	return i.node.KillStore()
}

func killNode(i *injection) error {
	withStore := i.drawBool()
	i.fault.Detail = fmt.Sprintf("with store: %t", withStore)
	if !withStore && i.drawBool() {
		// The store's backends outlive the replica, and resume whatever they were committing after its restart.
		i.fault.Detail = "store paused across the restart"
		var err error
		pauseProcesses(listStoreProcesses(i.node), func() {
			err = errors.Join(i.kill(false), i.node.Start())
			i.waitForDuration()
		})
		return err
	}
	err := i.kill(withStore)
	i.waitForDuration()
	return errors.Join(err, i.node.Start())
}

func restartNode(i *injection) error { return errors.Join(i.stop(), i.node.Start()) }

func pauseNode(i *injection) error {
	var pids []int
	if i.node.IsRunning() {
		pids = append(pids, i.node.PID())
	}
	if i.drawBool() {
		pids = append(pids, listStoreProcesses(i.node)...)
	}
	pauseProcesses(pids, i.waitForDuration)
	return nil
}

// partitionNode cuts all links of a node or a random subset.
func partitionNode(i *injection) error {
	links := slices.DeleteFunc(slices.Clone(i.deployment.links), func(link link) bool { return link.from != i.fault.Node && link.to != i.fault.Node })
	if i.drawBool() {
		i.random.Shuffle(len(links), func(a, b int) { links[a], links[b] = links[b], links[a] })
		links = links[:1+i.random.IntN(len(links))]
	}
	halfOpen := i.drawBool()
	i.fault.Detail = fmt.Sprintf("half-open: %t; links:", halfOpen)
	for _, link := range links {
		i.fault.Detail += fmt.Sprintf(" %s>%s", link.from, link.to)
		link.Cut()
		defer link.Heal(halfOpen)
	}
	i.waitForDuration()
	return nil
}

func emptyDisk(i *injection) error {
	err := i.killWithMemory()
	i.deployment.saveStoreLog(i.node)
	if environment := i.node.Environment; i.node.Role == cluster.RoleReplica && i.node.Index%2 == 1 { // The others clone a peer.
		i.node.Environment = append(slices.Clone(environment), "SLIPSTREAM_SEED_METHOD=logical")
		defer func() { i.node.Environment = environment }()
	}
	return errors.Join(err, emptyDirectory(i.node.DataDirectory), i.node.Start())
}

// restoreOldDisk returns the node to a copy of its disk: from an earlier fault, or from a moment ago.
func restoreOldDisk(i *injection) error {
	saved := filepath.Join(i.deployment.Directory, "old-"+i.node.Name)
	i.fault.Detail = "copy from an earlier fault"
	if _, err := os.Stat(saved); i.drawBool() || err != nil {
		i.fault.Detail = "recent copy"
		err := i.kill(true)
		i.deployment.saveStoreLog(i.node)
		if err := errors.Join(err, copyDirectory(i.node.DataDirectory, saved), i.node.Start()); err != nil {
			return err
		}
		notify.Sleep(i.ctx, i.duration+2*time.Second)
	}
	err := i.killWithMemory()
	i.deployment.saveStoreLog(i.node)
	return errors.Join(err, copyDirectory(saved, i.node.DataDirectory), i.node.Start())
}

func damageDisk(i *injection) (err error) {
	damages, isClean := relayDamages, i.drawBool()
	if isClean {
		err = i.stop()
	} else if i.node.StoreMedium == storefiles.Memory && i.drawBool() {
		err = i.killWithMemory()
	} else {
		err = i.kill(true)
	}
	if images, _ := os.ReadDir(filepath.Join(i.node.DataDirectory, "memory", "image")); len(images) > 0 {
		damages = memoryDamages
	} else if i.node.Role == cluster.RoleReplica {
		damages = replicaDamages
	}
	description, damageError := damageDirectory(i.node.DataDirectory, damages, i.random)
	i.fault.Detail = fmt.Sprintf("%s; after a clean shutdown: %t", description, isClean)
	return errors.Join(err, damageError, i.node.Start())
}

func exhaustDisk(i *injection) error {
	err := fillDisk(i.node.DataDirectory)
	notify.Sleep(i.ctx, i.duration+time.Second)
	return errors.Join(err, resizeDisk(i.node.DataDirectory, i.deployment.options.getDiskBytes()))
}

// killStore first stops the WAL writer for a moment. The kill then also loses the commits that nobody
// flushed, as a power loss would, and which the WAL writer would have saved within milliseconds.
func killStore(i *injection) error {
	walWriters := slices.DeleteFunc(listStoreProcesses(i.node), func(pid int) bool { return !strings.HasSuffix(readProcessTitle(pid), "walwriter") })
	pauseProcesses(walWriters, func() {
		notify.Sleep(i.ctx, min(i.duration, time.Second))
		signalProcesses(listStoreProcesses(i.node), syscall.SIGKILL)
	})
	return nil
}

func pauseStore(i *injection) error {
	pauseProcesses(listStoreProcesses(i.node), i.waitForDuration)
	return nil
}

func killBackend(i *injection) error {
	signal := []syscall.Signal{syscall.SIGKILL, syscall.SIGTERM, syscall.SIGINT}[i.random.IntN(3)]
	signalProcesses(i.chooseBackend(), signal)
	i.fault.Detail += ", " + signal.String()
	return nil
}

func pauseBackend(i *injection) error {
	pids := i.chooseBackend()
	pauseProcesses(pids, func() {
		for deadline := time.Now().Add(backendPauseDuration); time.Now().Before(deadline) && slices.ContainsFunc(pids, isPostgres); {
			if !notify.Sleep(i.ctx, retryInterval) {
				return
			}
		}
	})
	return nil
}

// crashAt is runUntilCrash, followed by a normal start.
func crashAt(i *injection, point string, count int, killStore func() error) error {
	return errors.Join(i.runUntilCrash(point, count, killStore), i.node.Start())
}

// runUntilCrash restarts a replica so that it kills itself when it passes point for the count-th time.
// It then calls killStore half of the time.
func (i *injection) runUntilCrash(point string, count int, killStore func() error) error {
	return errors.Join(i.kill(false), i.startUntilCrash(point, count, killStore))
}

// startUntilCrash is runUntilCrash for a replica that is not running.
func (i *injection) startUntilCrash(point string, count int, killStore func() error) error {
	environment := i.node.Environment
	i.fault.Detail = fmt.Sprintf("%s:%d", point, count)
	i.node.Environment = append(slices.Clone(environment), "SLIPSTREAM_CRASH_POINT="+i.fault.Detail)
	err := i.node.Start()
	i.node.Environment = environment
	select {
	case <-i.node.Exited():
		if strings.Contains(cluster.ReadLogTail(i.node.LogPath(), 500), ".go:") { // The end of a panic's stack trace.
			i.deployment.recordExit(i.node)
		}
	case <-i.ctx.Done():
	case <-time.After(crashPointTimeout):
		i.fault.Kind, i.fault.Detail = "replica-kill", "crash point not reached: "+i.fault.Detail
	}
	i.node.Kill()
	if i.drawBool() {
		err = errors.Join(err, killStore())
	}
	return err
}

// dropSlot drops the slot that the relay is using, as an operator or max_slot_wal_keep_size would.
func dropSlot(i *injection) error {
	if len(i.node.RelayAddresses) > 0 {
		i.fault.Kind = "" // A following relay has no slot.
		return nil
	}
	primary := session{dsn: i.deployment.recording.primaryDSN}
	defer primary.close()
	ctx, cancel := context.WithTimeout(i.ctx, DefaultRecoveryTimeout)
	defer cancel()
	status, err := admin.GetStatus[admin.RelayStatus](ctx, i.node.AdminURL())
	if err != nil || status.Slot == "" {
		return errors.Join(err, errors.New("the relay's status names no slot"))
	}
	i.fault.Detail = status.Slot
	return retryUntilSuccess(ctx, func() error {
		conn, err := primary.connect(ctx)
		if err != nil {
			return err
		}
		_, err = conn.Exec(ctx, `SELECT pg_terminate_backend(active_pid), pg_sleep(0.01), pg_drop_replication_slot(slot_name)
			FROM pg_replication_slots WHERE slot_name = $1`, status.Slot)
		return err
	})
}

func killPrimary(i *injection) error {
	i.deployment.Primary.Kill()
	i.waitForDuration()
	return i.deployment.Primary.Start(context.WithoutCancel(i.ctx))
}

func restartPrimary(i *injection) error {
	i.deployment.Primary.Stop()
	return i.deployment.Primary.Start(context.WithoutCancel(i.ctx))
}

func pausePrimary(i *injection) error {
	postmaster, children := i.deployment.Primary.FindProcesses()
	if postmaster == 0 {
		return errors.New("the primary is not running")
	}
	pauseProcesses(append(children, postmaster), i.waitForDuration)
	return nil
}
