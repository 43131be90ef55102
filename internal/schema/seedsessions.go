package schema

import (
	"context"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"slipstream/internal/schema/description"
)

// A seed spends most of its time on a schema of many tables in round trips, so it uses more sessions than the machine may have cores.
const (
	maxSeedSessions          = 8
	minRelationsPerSession   = 25
	seedSessionParametersSQL = "SELECT set_config('client_encoding', current_setting('server_encoding'), false); SET session_replication_role = replica;"
)

// runOnRelations calls run for each relation. A seed does so on several sessions, so run must change no other relation's descriptions.
func (r *reconciler) runOnRelations(ctx context.Context, relations []*object, run func(*reconciler, context.Context, *object) error) error {
	runAll := func(ctx context.Context, worker *reconciler, relations []*object) error {
		for _, relation := range relations {
			if err := run(worker, ctx, relation); err != nil {
				return err
			}
		}
		return nil
	}
	if !r.isComplete || len(relations) <= minRelationsPerSession {
		return runAll(ctx, r, relations)
	}
	group, ctx := errgroup.WithContext(ctx)
	var workers []*reconciler
	for share := range slices.Chunk(relations, max(minRelationsPerSession, len(relations)/maxSeedSessions+1)) {
		worker := newReconciler(nil, r.options)
		worker.isSeeding, worker.scripts, *worker.catalog = r.isSeeding, r.scripts, *r.catalog
		for _, relation := range share {
			worker.tables[relation.OID] = r.touchTable(relation.OID)
		}
		workers = append(workers, worker)
		group.Go(func() error {
			conn, err := pgx.ConnectConfig(ctx, r.conn.Config())
			if err != nil {
				return err
			}
			defer conn.Close(ctx)
			worker.conn, worker.session.conn, worker.catalog.conn = conn, conn, conn
			if _, err := conn.Exec(ctx, seedSessionParametersSQL+seedSettings); err != nil {
				return err
			}
			return runAll(ctx, worker, share)
		})
	}
	err := group.Wait()
	for _, worker := range workers {
		maps.Copy(r.indexStatements, worker.indexStatements)
	}
	return err
}

// isIndependent reports whether o is a new table or sequence whose CREATE statement has no expression, and names no other relation.
func (r *reconciler) isIndependent(o *object) bool {
	return o.Class == description.ClassRelation && (o.isLeaf() || o.Kind == description.KindSequence) && o.storeOID == 0 && !r.scripts.adoptable[o.OID] &&
		!slices.ContainsFunc(r.children[childrenKey{o.OID, description.ClassColumn}], func(column *object) bool {
			return column.Generated != "" || column.Type.Class == description.ClassRelation
		})
}

// createIndependentRelations tries to create those of a seed's objects, and returns the ones that it has created.
func (r *reconciler) createIndependentRelations(ctx context.Context, work []*object) (map[*object]bool, error) {
	relations := slices.DeleteFunc(slices.Clone(work), func(o *object) bool { return !r.isIndependent(o) })
	err := r.runOnRelations(ctx, relations, func(worker *reconciler, ctx context.Context, o *object) error {
		_, err := worker.reconcileObject(ctx, o, false)
		return err
	})
	isCreated := map[*object]bool{}
	for _, o := range relations {
		isCreated[o] = o.storeOID != 0
	}
	return isCreated, err
}
