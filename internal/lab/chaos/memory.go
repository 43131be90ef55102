package chaos

import (
	"context"
	"errors"
	"fmt"
	"os"
	"regexp"

	"slipstream/internal/admin"
	"slipstream/internal/cluster"
	"slipstream/internal/crashpoint"
	"slipstream/internal/storefiles"
)

var (
	imagePattern  = regexp.MustCompile(`^memory/image/`)
	ownLogPattern = regexp.MustCompile(`^memory/log-`)

	// memoryDamages replace replicaDamages for a store in memory.
	memoryDamages = []damage{
		{"overwritten", imagePattern, false, overwriteOneRange},
		{"overwritten", imagePattern, true, overwriteOneRange},
		{"truncated", imagePattern, false, truncateFile},
		{"removed", imagePattern, false, removeFile},
		{"overwritten", ownLogPattern, false, overwriteOneRange},
		{"truncated", ownLogPattern, false, truncateFile},
		{"removed", ownLogPattern, false, removeFile},
	}
)

// listMemoryFaults returns the kinds for stores in memory. None of them may lose a durable position or cause a seed.
func listMemoryFaults() []faultKind {
	kinds := []faultKind{
		{name: "replica-lost-memory", role: cluster.RoleReplica, inject: loseMemory, needsMemory: true, interruptsRecovery: true},
		{name: "replica-other-medium", role: cluster.RoleReplica, inject: changeMedium, needsMemory: true},
		{name: "replica-full-memory", role: cluster.RoleReplica, inject: exhaustMemory, needsMemory: true, needsTmpfs: true},
	}
	for _, point := range []crashpoint.Point{crashpoint.MidImage, crashpoint.BeforeImageCommit, crashpoint.AfterImageCommit, crashpoint.AfterRestore, crashpoint.MidMove} {
		kinds = append(kinds, faultKind{name: "crash-" + string(point), role: cluster.RoleReplica, needsMemory: true, inject: func(i *injection) (err error) {
			// A replica that finds its files writes an image, and any other restores one.
			if point == crashpoint.AfterRestore || point == crashpoint.MidMove {
				err = errors.Join(i.killWithMemory(), i.node.Start()) // crashAt expects a running node.
			}
			return errors.Join(err, crashAt(i, string(point), 1, i.node.RemoveMemoryFiles))
		}})
	}
	return kinds
}

// changeMedium restarts a replica on disk and then in memory again, possibly while its files are moving.
func changeMedium(i *injection) (err error) {
	for _, kind := range []storefiles.Kind{storefiles.Disk, storefiles.Memory} {
		ending := i.random.IntN(3)
		i.fault.Detail += fmt.Sprintf("to %s after %s; ", kind, []string{"a stop", "a kill", "a loss of memory"}[ending])
		err = errors.Join(err, []func() error{i.stop, func() error { return i.kill(true) }, i.killWithMemory}[ending]())
		i.node.StoreMedium = kind
		if err = errors.Join(err, i.node.Start()); kind == storefiles.Disk {
			i.waitForDuration()
		}
	}
	return err
}

// mountMemoryDirectory gives a replica a tmpfs of its own for its store, on a path that the store's account can traverse.
func (d *deployment) mountMemoryDirectory(config *cluster.NodeConfig) error {
	path, err := os.MkdirTemp("", "slipstream-chaos-")
	if err == nil {
		err = mountDisk(path, freightDiskBytes)
	}
	if err != nil {
		return err
	}
	d.mountPoints, d.memoryDirectories = append(d.mountPoints, path), append(d.memoryDirectories, path)
	config.Environment = append(config.Environment, "SLIPSTREAM_STORE_MEMORY_DIR="+path)
	return os.Chmod(path, 0o755)
}

// exhaustMemory keeps the tmpfs of a store full until the store has moved to disk.
func exhaustMemory(i *injection) error {
	ctx, cancel := context.WithTimeout(i.ctx, i.deployment.options.getRecoveryTimeout())
	defer cancel()
	path := i.deployment.memoryDirectories[i.node.Index]
	return errors.Join(fillDisk(path), retryUntilSuccess(ctx, func() error {
		status, err := admin.GetStatus[admin.ReplicaStatus](ctx, i.node.AdminURL())
		if status.StoreMedium.Kind != string(storefiles.Disk) {
			err = errors.Join(err, fmt.Errorf("the store has not moved to disk: %+v", status.StoreMedium))
		}
		return err
	}), resizeDisk(path, freightDiskBytes))
}

// killWithMemory ends the node and its store, and deletes the store's files if they are in memory.
func (i *injection) killWithMemory() error {
	return errors.Join(i.kill(false), i.node.RemoveMemoryFiles())
}

// loseMemory restarts a replica as a power loss does. Half of the time it then cannot reach some or all other nodes.
func loseMemory(i *injection) error {
	if err := errors.Join(i.killWithMemory(), i.node.Start()); err != nil || i.drawBool() {
		return err
	}
	return partitionNode(i)
}
