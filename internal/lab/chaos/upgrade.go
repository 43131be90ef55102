package chaos

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"slipstream/internal/cluster"
	"slipstream/internal/notify"
)

// releaseEndings are the ways in which a node of the previous release ends. From the third on they are a replica's crash points.
var releaseEndings = []string{
	"stop", "kill", "before-prepare", "after-prepare", "after-decision", "after-commit-prepared", "before-deferred-commit",
	"before-publish", "mid-spill", "after-slice", "after-early-inserts",
}

// replaceSymlink atomically makes path a symbolic link to target.
func replaceSymlink(target, path string) error {
	target, err := filepath.Abs(target)
	if err != nil {
		return err
	}
	return errors.Join(os.Symlink(target, path+".new"), os.Rename(path+".new", path))
}

// getExecutableLink returns the path through which the nodes of an upgrade start.
func (o Options) getExecutableLink() string { return filepath.Join(o.OutputDirectory, "slipstream") }

// upgradeNodes replaces the previous release under load, one node at a time and the replicas first. The seed selects the first ending.
func (d *deployment) upgradeNodes(ctx context.Context) error {
	for index, node := range slices.Concat(d.Replicas, d.Relays) {
		endings := releaseEndings
		if node.Role == cluster.RoleRelay {
			endings = endings[:2]
		}
		seed := d.options.Seed + uint64(index)
		ending := endings[seed%uint64(len(endings))]
		kind := faultKind{name: fmt.Sprintf("upgrade-%s-%s", node.Role, ending), role: node.Role, inject: func(i *injection) error { return upgradeNode(i, ending) }}
		if err := errors.Join(d.injectFault(ctx, plannedFault{kind: &kind, node: node.Name, seed: seed}), d.waitUntilRecovered(ctx)); err != nil {
			return fmt.Errorf("upgrade %s: %w", node.Name, err)
		}
		notify.Sleep(ctx, maxFaultDelay)
	}
	return nil
}

func upgradeNode(i *injection, ending string) (err error) {
	options := i.deployment.options
	switch ending {
	case "stop":
		err = i.stop()
	case "kill":
		err = i.kill(true)
	default:
		arguments := i.node.Arguments
		i.node.Arguments = append(slices.Clone(arguments), "--queue-bytes", "64KiB", "--segment-rows", "2000")
		if err = replaceSymlink(options.PreviousExecutable, options.getExecutableLink()); err == nil {
			err = i.runUntilCrash(ending, 1, i.node.KillStore)
		}
		i.node.Arguments = arguments
	}
	if i.node.Role == cluster.RoleReplica {
		i.node.StoreMedium = options.StoreMedium
	}
	return errors.Join(err, replaceSymlink(options.Executable, options.getExecutableLink()), i.node.Start())
}
