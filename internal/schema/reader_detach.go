package schema

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/pgclient"
)

// DETACH PARTITION CONCURRENTLY ends no reader. The store retains the link as a pending detach, and PostgreSQL's planner includes
// such a partition exactly under the snapshots that precede it. The invariants are:
//
//  1. A parent with retained partitions has no default partition, and their rows of pg_inherits have one xmin: a backend caches
//     one list of partitions for all snapshots that omit any. A guard on each refuses the snapshots between its detach and that xmin.
//  2. For DDL and for apply's rows, the child is an ordinary table. Only pg_inherits and its relpartbound show the link.
//  3. RunMaintenance releases it, without an exclusive lock, once no older snapshot can be read.
//  4. A change that excludes the readers of the parent, of its ancestors or of the child's tree first releases it, and excludes the parent's readers.
//  5. The parent also has an attached partition, or else its guard refuses the snapshots that had one.

// lockRetainedPartitions keeps RunMaintenance from writing their catalog rows during this reconciliation.
func (r *reconciler) lockRetainedPartitions(ctx context.Context) error {
	if r.isSeeding {
		return nil
	}
	result, err := r.conn.Exec(ctx, "SELECT FROM slipstream.retained_partition FOR UPDATE")
	r.mayRetainPartitions = result.RowsAffected() > 0
	return err
}

// retainPartition detaches child without excluding readers, if the primary has done so and that is possible.
func (r *reconciler) retainPartition(ctx context.Context, parent, child, link *object) (isRetained bool, err error) {
	if r.barrier == nil || r.options.Snapshots == nil || !slices.Contains(r.concurrentDetaches, link) {
		return false, nil
	}
	if err := r.clearDisplayedFlags(ctx, child.storeOID); err != nil {
		return false, err
	}
	if isRetained, err = pgclient.QueryValue[bool](ctx, r.conn, "SELECT slipstream.retain_partition($1, $2)", parent.storeOID, child.storeOID); isRetained {
		r.mayRetainPartitions = true
		r.options.Snapshots.BeginPlanEpoch()
	}
	return isRetained, err
}

// releaseLinkedPartitions precedes DDL on a table.
func (r *reconciler) releaseLinkedPartitions(ctx context.Context, table *object) error {
	return r.releasePartitions(ctx, "SELECT slipstream.release_linked_partitions($1)", table)
}

// releasePartitionsOf releases those that parent retains.
func (r *reconciler) releasePartitionsOf(ctx context.Context, parent *object) error {
	return r.releasePartitions(ctx, "SELECT slipstream.release_partition(parent_oid, child_oid, 'ACCESS EXCLUSIVE') FROM slipstream.retained_partition WHERE parent_oid = $1", parent)
}

func (r *reconciler) releasePartitions(ctx context.Context, query string, table *object) error {
	if !r.mayRetainPartitions {
		return nil
	}
	parentOIDs, err := pgclient.QueryRows(ctx, r.conn, pgx.RowTo[uint32], query, table.storeOID)
	for _, oid := range parentOIDs {
		if err == nil && r.barrier != nil {
			err = r.excludeTableReaders(ctx, oid)
		}
	}
	return err
}

// attachBesideRetainedPartition calls attach, which makes a table a partition of parent with bound. A retained partition can overlap it.
func (r *reconciler) attachBesideRetainedPartition(ctx context.Context, parent *object, bound string, attach func() error) error {
	if r.mayRetainPartitions && bound != "DEFAULT" {
		if failure, err := r.attempt(ctx, attach); failure == "" {
			return err
		}
	}
	if err := r.releasePartitionsOf(ctx, parent); err != nil {
		return err
	}
	return attach()
}

// retainingParent identifies one version of the rows of a parent in slipstream.retained_partition.
type retainingParent struct {
	OID, Xmin uint32
}

// partitionReleaser holds, for each of those, a plan epoch whose snapshots include it.
type partitionReleaser map[retainingParent]uint64

// releaseUnusedPartitions releases those that no snapshot in use precedes. A parent's share one transaction, because
// PostgreSQL reads its partitions only once more if one loses its bound meanwhile.
func (epochs partitionReleaser) releaseUnusedPartitions(ctx context.Context, s session, snapshots SnapshotControl) error {
	retained, err := pgclient.QueryRows(ctx, s.conn, pgx.RowToStructByPos[retainingParent], "SELECT DISTINCT parent_oid, xmin FROM slipstream.retained_partition")
	if len(retained) == 0 || snapshots == nil {
		clear(epochs)
		return err
	}
	oldest, latest := snapshots.GetPlanEpochs()
	for _, parent := range retained {
		if epochs[parent] = cmp.Or(epochs[parent], latest); epochs[parent] > oldest {
			continue
		}
		err = errors.Join(err, runWithLockTimeout(ctx, s, func() error {
			return s.exec(ctx, `SELECT slipstream.release_partition(parent_oid, child_oid, 'ACCESS SHARE')
				FROM (SELECT * FROM slipstream.retained_partition WHERE parent_oid = %d AND xmin = '%d' FOR UPDATE) locked`, parent.OID, parent.Xmin)
		}))
	}
	return err
}
