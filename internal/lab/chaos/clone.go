package chaos

import (
	"errors"

	"slipstream/internal/cluster"
	"slipstream/internal/crashpoint"
)

// minCloneReplicaCount leaves a source for a clone beside a fault of another replica.
const minCloneReplicaCount = 3

// listCloneFaults returns the kinds that empty a replica's disk, and crash it at a step of the clone that follows.
func listCloneFaults() (kinds []faultKind) {
	for _, point := range []crashpoint.Point{
		crashpoint.MidClone, crashpoint.AfterCloneProgress, crashpoint.BeforeCloneWAL,
		crashpoint.BeforeCloneMove, crashpoint.AfterCloneMove, crashpoint.AfterCloneRecovery,
	} {
		kinds = append(kinds, faultKind{name: "crash-" + string(point), role: cluster.RoleReplica, losesData: true, needsPeers: true, inject: func(i *injection) error {
			count := 1
			if point == crashpoint.MidClone {
				count += i.random.IntN(15)
			}
			err := i.killWithMemory()
			i.deployment.saveStoreLog(i.node)
			return errors.Join(err, emptyDirectory(i.node.DataDirectory), i.startUntilCrash(string(point), count, i.node.KillStore), i.node.Start())
		}})
	}
	return kinds
}
