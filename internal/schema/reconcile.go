package schema

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/change"
	"slipstream/internal/pgclient"
	"slipstream/internal/schema/description"
	"slipstream/internal/schema/script"
	"slipstream/internal/schema/tablestate"
)

// Apply reconciles the store to one schema change. It runs inside the apply transaction, as the
// store's superuser, and leaves transaction-local settings behind. It calls barrier for anything
// that is unsafe for readers on older snapshots. An error that the change's content causes wraps
// ErrReseed. The result includes every table whose result of LoadTables has changed.
func Apply(ctx context.Context, store *pgx.Conn, payload []byte, options Options, barrier change.Barrier) ([]change.TableID, error) {
	return ApplyAll(ctx, store, [][]byte{payload}, options, barrier)
}

// ApplyAll is Apply for consecutive schema changes of one transaction.
func ApplyAll(ctx context.Context, store *pgx.Conn, encoded [][]byte, options Options, barrier change.Barrier) (changedTables []change.TableID, err error) {
	payloads := make([]*description.Payload, len(encoded))
	for index := range encoded {
		if payloads[index], err = description.ParsePayload(encoded[index]); err != nil {
			return nil, err
		} else if err := markChecked(payloads[index].Entries); err != nil {
			return nil, err
		}
	}
	canShareSavepoint := true
	for joinedCount := 0; len(payloads) > 0 && err == nil; payloads = payloads[joinedCount:] {
		if _, err := store.Exec(ctx, script.FormatSettings("SET LOCAL ", ";")+formatLookupSettings("SET LOCAL ")); err != nil {
			return changedTables, err
		}
		if joinedCount, err = countSupersededPayloads(ctx, store, payloads); joinedCount > 0 || err != nil {
			continue
		}
		r := newReconciler(store, options)
		r.barrier = barrier
		if r.payload, joinedCount, err = joinPayloads(ctx, store, payloads); err != nil {
			break
		}
		// A reconciliation consumes its entries, so only a joined copy can be applied again.
		if !canShareSavepoint || joinedCount == 1 || !writesManyTables(r.payload) {
			err = r.applyPayload(ctx)
		} else if canShareSavepoint, err = r.applyWithSharedSavepoint(ctx); !canShareSavepoint {
			joinedCount = 0
			continue
		}
		changedTables = append(changedTables, r.listChangedTables()...)
	}
	return changedTables, err
}

func (r *reconciler) applyPayload(ctx context.Context) error {
	if err := r.merge(ctx, r.payload.Entries); err != nil {
		return err
	}
	if err := r.loadReferenced(ctx); err != nil {
		return err
	}
	if err := r.reconcile(ctx); pgclient.DescribeFailure(err) != "" {
		return fmt.Errorf("%w: %w", description.ErrReseed, err)
	} else if err != nil || len(r.tables)+len(r.changed)+len(r.dropped) == 0 {
		return err
	}
	return r.exec(ctx, "UPDATE slipstream.catalog_version SET version = version + 1")
}

// loadReferenced loads with one query what the reconciliation of the changed objects will probably look up.
func (r *reconciler) loadReferenced(ctx context.Context) error {
	var keys []description.ObjectKey
	for _, o := range r.changed {
		keys = append(keys, description.ObjectKey{Class: description.ClassRole, OID: o.Owner}, description.ObjectKey{Class: description.ClassSchema, OID: o.Schema}, description.ObjectKey{Class: description.ClassRelation, OID: o.parent})
		if o.Class == description.ClassRelation && !o.hasOnlyNewPrivileges() || o.Class == description.ClassInheritance {
			keys = append(keys, description.ObjectKey{Class: description.ClassReplication, OID: cmp.Or(o.parent, o.OID)})
		}
		if o.Class == description.ClassRelation && o.previous == nil { // No part of it has been stored.
			r.markChildrenLoaded(o.OID, tablePartClasses)
		}
		keys = appendBoundKeys(keys, o.Bindings)
	}
	return r.loadKeys(ctx, slices.DeleteFunc(keys, func(key description.ObjectKey) bool { return key.OID == 0 })...)
}

func (r *reconciler) listChangedTables() []change.TableID {
	ids := r.revisedTables
	for oid := range r.tables {
		ids = append(ids, change.TableID(oid))
	}
	for _, o := range r.dropped {
		if o.Class == description.ClassRelation {
			ids = append(ids, change.TableID(o.OID))
		}
	}
	return ids
}

// reconciler makes the store match the descriptions that have changed.
type reconciler struct {
	session
	*catalog
	conn    *pgx.Conn
	options Options
	payload *description.Payload
	readerExclusion
	// isSeeding is set if the rows of every published table are about to be copied.
	isSeeding bool
	// hasSharedSavepoint and hasCreationFailed are the state of applyWithSharedSavepoint.
	hasSharedSavepoint, hasCreationFailed bool
	// resolution applies to the expressions of the table that is being reconciled.
	resolution resolution

	changed, dropped []*object
	// indexedFunctions is the result of recordIndexedFunctions.
	indexedFunctions []indexedFunction
	// relabels are the entries of ClassRelabel.
	relabels []*description.Entry
	tables   map[uint32]*tableChange
	// revisedTables have a new revision because of an object that they use.
	revisedTables []change.TableID
	// updateDisplay also takes the relations in redisplayed, and sets the flags of those in unflagged.
	redisplayed, unflagged []uint32
	// isSelectionStale is set if a name that the table patterns could match has changed.
	isSelectionStale bool
	// hasNewLink is set by createLink.
	hasNewLink bool
	// libraryDifferences is nil until loadLibraryDifferences has run.
	libraryDifferences map[string]string
	indexStatements    map[change.TableID][]string
	scripts            scriptEffects
	batch              tableBatch
}

// tableChange is what one reconciliation has learned about a relation.
type tableChange struct {
	isRewritten, isEmpty, isAbsent, isBusy, isRepublished, isWrittenByScript, hasOutdatedValues bool
	// isRefreshedConcurrently can accompany isRepublished.
	isRefreshedConcurrently bool
	// isAltered is set once a running copy of the table has become invalid.
	isAltered bool
	// isInterrupted is set once it has to continue on a new snapshot (retainedcopy.go).
	isInterrupted bool
	// status, unless it is zero, is the result of loadStatus.
	status tablestate.Status
}

func newReconciler(store *pgx.Conn, options Options) *reconciler {
	return &reconciler{session: session{store}, catalog: newCatalog(store), conn: store, options: options,
		payload: &description.Payload{}, tables: map[uint32]*tableChange{}, indexStatements: map[change.TableID][]string{}}
}

// touchTable schedules the relation's defaults, indexes and state to be reconciled.
func (r *reconciler) touchTable(oid uint32) *tableChange {
	if r.tables[oid] == nil {
		r.tables[oid] = &tableChange{}
	}
	return r.tables[oid]
}

func (r *reconciler) reconcile(ctx context.Context) error {
	for _, step := range []func(context.Context) error{
		r.checkStoreVersion, r.lockRetainedPartitions, r.checkDatabaseName, r.dropDisplacedObjects, r.followInputSettings, r.followLibraries,
		r.completeTypeOIDs, r.recordIndexedFunctions, r.reconcileRoles,
		r.prepareDisplay, r.dropMemberPlaceholders, r.updateExtensions, r.prepareTableBatch, r.dropObjects, r.retryFailedLinks, r.checkRewrittenTables,
		r.reconcileObjects, r.createMemberPlaceholders,
		r.retryRefusedColumns, r.retryRefusedIndexes, r.dropOutdatedIndexes, r.followRowTypeChanges,
		r.reconcileGrants, r.reconcileDomainNullability, r.checkScriptRelations,
		r.checkRenamedLabels, r.touchReselectedTables, r.reconcileTables,
		r.guardUntrustedParents, r.followReferenceSystems, r.attachTypedTables, r.reconcileStatistics,
		r.reconcileConfiguration, r.reconcileBuiltinPrivileges, r.dropRetiredRoles, r.save, r.followLocales, r.updateCatalogGuards, r.updateDisplay, r.reconcileProxyRoles,
		r.reconcileLoginTriggers, r.finishExclusion,
	} {
		if err := step(ctx); err != nil {
			return err
		}
	}
	return nil
}

// creationOrder lets most objects follow their dependencies. reconcileObjects retries the rest.
var creationOrder = []description.Class{description.ClassDatabase, description.ClassSchema, description.ClassExtension, description.ClassCollation, description.ClassDictionary, description.ClassConfiguration,
	description.ClassType, description.ClassFunction, description.ClassBuiltin, description.ClassCast, description.ClassOperator, description.ClassRelation, description.ClassInheritance, description.ClassCheck, description.ClassPolicy, description.ClassComment, classOperatorClass}

// listWork returns the changed objects in creationOrder. A changed column or label stands for its parent.
func (r *reconciler) listWork(ctx context.Context) ([]*object, error) {
	depths := map[*object]int{}
	for _, o := range r.changed {
		hasOnlyNewOwningColumn := len(o.received) == 1 && o.received["ownedBy"] != nil
		if o.hasOnlyNewPrivileges() || hasOnlyNewOwningColumn || isConstraintList(o.ObjectKey) {
			continue
		}
		var err error
		switch o.Class {
		case description.ClassRole, description.ClassBuiltinPrivileges, description.ClassStatistics:
			continue
		case description.ClassIndex, description.ClassReplication:
			r.touchTable(o.parent)
			continue
		case description.ClassColumn:
			o, err = r.find(ctx, description.ObjectKey{Class: description.ClassRelation, OID: o.parent})
		case description.ClassLabel:
			o, err = r.find(ctx, description.ObjectKey{Class: description.ClassType, OID: o.parent})
		}
		if err != nil {
			return nil, err
		}
		if o != nil {
			depths[o] = 0
		}
	}
	if err := r.countAncestors(ctx, depths); err != nil {
		return nil, err
	}
	return slices.SortedFunc(maps.Keys(depths), func(a, b *object) int {
		return cmp.Or(cmp.Compare(slices.Index(creationOrder, a.Class), slices.Index(creationOrder, b.Class)),
			cmp.Compare(depths[a], depths[b]), cmp.Compare(a.OID, b.OID), cmp.Compare(a.Sequence, b.Sequence))
	}), nil
}

// countAncestors sets the depth of each existing relation, which orders parents before children: the store recurses column changes to children.
func (r *reconciler) countAncestors(ctx context.Context, depths map[*object]int) error {
	var relations []*object
	var storeOIDs []uint32
	for o := range depths {
		if o.Class == description.ClassRelation && o.storeOID != 0 {
			relations, storeOIDs = append(relations, o), append(storeOIDs, o.storeOID)
		}
	}
	if len(relations) < 2 {
		return nil
	}
	counts, err := pgclient.QueryRows(ctx, r.conn, pgx.RowTo[int], `SELECT (
		WITH RECURSIVE ancestor(oid) AS (SELECT relation UNION SELECT inhparent FROM ancestor, LATERAL (SELECT * FROM pg_inherits WHERE inhrelid = oid OFFSET 0) i)
		SELECT count(*) - 1 FROM ancestor) FROM unnest($1::oid[]) relation`, storeOIDs)
	for index, count := range counts {
		depths[relations[index]] = count
	}
	return err
}

// reconcileObjects creates or alters each changed object. All extensions precede the objects that can be their members.
func (r *reconciler) reconcileObjects(ctx context.Context) error {
	work, err := r.listWork(ctx)
	if err != nil {
		return err
	}
	laterClasses := creationOrder[slices.Index(creationOrder, description.ClassExtension)+1:]
	boundary := slices.IndexFunc(work, func(o *object) bool { return slices.Contains(laterClasses, o.Class) })
	if boundary < 0 {
		boundary = len(work)
	}
	if err := r.reconcileWork(ctx, work[:boundary]); err != nil {
		return err
	}
	if err := r.finishExtensions(ctx); err != nil {
		return err
	}
	return r.reconcileWork(ctx, work[boundary:])
}

// reconcileWork retries the objects that cannot be created while others succeed, and then gives them placeholders.
func (r *reconciler) reconcileWork(ctx context.Context, work []*object) error {
	work, overloads, err := r.separateOverloads(ctx, work)
	if err != nil {
		return err
	}
	if overloads, err = r.createOverloadPlaceholders(ctx, overloads); err != nil {
		return err
	}
	var isCreated map[*object]bool
	reconcileNext := func(o *object, isFinal bool) (isDone bool, err error) {
		if r.isSeeding && o.Class == description.ClassRelation && isCreated == nil {
			isCreated, err = r.createIndependentRelations(ctx, work)
		}
		if isDone = isCreated[o]; err == nil && !isDone {
			isDone, err = r.reconcileDeparsedObject(ctx, o, isFinal)
		}
		if err == nil && slices.Contains([]description.Class{description.ClassExtension, description.ClassType, description.ClassRelation}, o.Class) {
			overloads, err = r.createOverloadPlaceholders(ctx, overloads)
		}
		return isDone, err
	}
	for len(work) > 0 {
		var failed []*object
		for _, o := range work {
			isDone, err := reconcileNext(o, false)
			if err != nil {
				return err
			}
			if !isDone {
				failed = append(failed, o)
			}
		}
		if len(failed) == len(work) {
			break
		}
		work = failed
	}
	for _, o := range work {
		if _, err := reconcileNext(o, true); err != nil {
			return err
		}
	}
	return nil
}

// reconcileObject alters o, or tries to create it. On the final attempt it falls back to a placeholder.
func (r *reconciler) reconcileObject(ctx context.Context, o *object, isFinal bool) (isDone bool, err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("reconcile %s %q: %w", o.ObjectKey, o.Name, err)
		}
	}()
	if o.Class == description.ClassBuiltin {
		return r.reconcileBuiltin(ctx, o)
	}
	if o.IsPreexisting && o.previous == nil && !r.isSeeding {
		return false, errSystemSchemaMove
	}
	if o.storeOID != 0 && o.Class == description.ClassRelation && o.Kind != o.previous.Kind {
		if err := r.dropConvertedTable(ctx, o); err != nil {
			return false, err
		}
	}
	if o.storeOID != 0 {
		return true, r.alterObject(ctx, o)
	}
	failure, err := r.attemptCreation(ctx, func() error { return r.createObject(ctx, o, isFinal) })
	if err != nil || failure == "" {
		o.setFailure("")
		return true, err
	}
	o.setStoreOID(0)
	o.setFailure(failure)
	if o.Class == description.ClassInheritance {
		r.touchTable(o.parent)
	}
	if isRefused, err := r.refuseBuiltinTextSearch(ctx, o); err != nil || isRefused || !isFinal {
		return isRefused, err
	}
	switch o.Class {
	case description.ClassPolicy:
		return true, r.createPlaceholderPolicy(ctx, o)
	case description.ClassCheck:
		return true, r.createPlaceholderCheck(ctx, o)
	}
	return true, r.tryPlaceholder(ctx, o)
}

func (r *reconciler) createObject(ctx context.Context, o *object, isFinal bool) error {
	switch o.Class {
	case description.ClassDatabase:
		return r.reconcileDatabase(ctx, o)
	case description.ClassInheritance:
		return r.createLink(ctx, o)
	case description.ClassPolicy:
		return r.createPolicy(ctx, o)
	case description.ClassCheck:
		return r.createCheck(ctx, o)
	case classOperatorClass:
		return errDefaultOperatorClass
	case description.ClassCast:
		return r.createCast(ctx, o)
	case description.ClassComment:
		return r.setComment(ctx, o)
	}
	if isAdopted, err := r.adoptMember(ctx, o, isFinal); err != nil || isAdopted {
		return err
	}
	var err error
	switch o.Class {
	case description.ClassRelation:
		err = r.createRelation(ctx, o, isFinal)
	case description.ClassType:
		err = r.createType(ctx, o)
	default:
		err = r.createStandalone(ctx, o)
	}
	if err != nil {
		return err
	}
	return r.finishCreation(ctx, o)
}

func (r *reconciler) alterObject(ctx context.Context, o *object) error {
	if err := r.alterIdentity(ctx, o); err != nil {
		return err
	}
	var err error
	switch o.Class {
	case description.ClassRelation:
		err = r.alterRelation(ctx, o)
	case description.ClassType:
		err = cmp.Or(r.alterLabels(ctx, o), r.renameRangeParts(ctx, o))
	default:
		err = r.alterStandalone(ctx, o)
	}
	if err = cmp.Or(err, r.restoreTypeModifiers(ctx, o)); err != nil {
		return err
	}
	return r.reconcilePrivileges(ctx, o, o.previous)
}
