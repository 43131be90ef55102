package chaos

import (
	"errors"
	"slices"

	"slipstream/internal/cluster"
	"slipstream/internal/crashpoint"
)

// listSeedFaults returns the kinds that empty a replica's disk, and crash it at a step of the logical seed that follows.
// That seed, and the table copies until the replica's next start, take a new snapshot after very little work.
func listSeedFaults() (kinds []faultKind) {
	for _, point := range []crashpoint.Point{
		crashpoint.AfterRange, crashpoint.BeforeCopyRecord, crashpoint.AfterCopyRecord, crashpoint.MidRepair, crashpoint.MidMerge,
		crashpoint.AfterIndexBuild, crashpoint.BeforeSeedInstall, crashpoint.AfterSeedInstall, crashpoint.BeforeJoin,
	} {
		kinds = append(kinds, faultKind{
			name: "crash-" + string(point), role: cluster.RoleReplica, losesData: true, needsPeers: true, needsFreight: point == crashpoint.MidRepair || point == crashpoint.MidMerge,
			inject: func(i *injection) error { return crashSeedAt(i, point) },
		})
	}
	return kinds
}

func crashSeedAt(i *injection, point crashpoint.Point) error {
	count, snapshotAge := 1, "1ms"
	if slices.Contains([]crashpoint.Point{crashpoint.AfterRange, crashpoint.BeforeCopyRecord, crashpoint.AfterCopyRecord, crashpoint.AfterIndexBuild, crashpoint.BeforeJoin}, point) {
		count += i.random.IntN(4)
	}
	if i.deployment.options.Freight != nil {
		snapshotAge = "500ms"
	}
	err := i.killWithMemory()
	i.deployment.saveStoreLog(i.node)
	environment := i.node.Environment
	defer func() { i.node.Environment = environment }()
	i.node.Environment = append(slices.Clone(environment), "SLIPSTREAM_SEED_METHOD=logical", "SLIPSTREAM_COPY_SNAPSHOT_AGE="+snapshotAge)
	return errors.Join(err, emptyDirectory(i.node.DataDirectory), i.startUntilCrash(string(point), count, i.node.KillStore), i.node.Start())
}
