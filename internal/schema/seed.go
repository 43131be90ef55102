package schema

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/change"
	"slipstream/internal/pgclient"
	"slipstream/internal/schema/description"
	"slipstream/internal/schema/migration"
	"slipstream/internal/schema/script"
	"slipstream/internal/schema/tablestate"
)

// ErrConcurrentDDL is wrapped by CreateObjects if an object of the primary was renamed after the
// snapshot, and by CheckRefusals. A seed from a new snapshot can succeed.
var ErrConcurrentDDL = errors.New("the primary's schema changed while it was being read")

var seedSettings = script.FormatSettings("SET ", ";") + formatLookupSettings("SET ")

// CreateObjects creates the source's roles and objects in an empty database of the store, except
// the indexes of the tables that the seed copies. source is inside the seed's snapshot, on the
// primary or on a peer's gateway. store is outside a transaction, and its settings are changed.
func CreateObjects(ctx context.Context, source, store *pgx.Conn, options Options) (SeedPlan, error) {
	entries, err := readDescriptions(ctx, source)
	if err != nil {
		return SeedPlan{}, fmt.Errorf("describe the source's objects: %w", err)
	}
	if _, err := store.Exec(ctx, seedSettings); err != nil {
		return SeedPlan{}, err
	}
	if err := migration.MigrateStore(ctx, store); err != nil {
		return SeedPlan{}, err
	}
	r := newReconciler(store, options)
	r.isSeeding, r.isComplete = true, true
	if err := r.merge(ctx, entries); err != nil {
		return SeedPlan{}, err
	}
	if err := r.reconcile(ctx); err != nil {
		return SeedPlan{}, err
	}
	if err := setDefaultCompression(ctx, r.session); err != nil {
		return SeedPlan{}, err
	}
	if err := r.removeExcludedStatements(ctx); err != nil {
		return SeedPlan{}, err
	}
	plan := SeedPlan{IndexStatements: r.indexStatements}
	for _, o := range r.changed {
		if o.Class == description.ClassRelation && o.Member && o.isLeaf() {
			plan.ExtensionTables = append(plan.ExtensionTables, change.TableID(o.OID))
		}
	}
	plan.Tables, err = tablestate.LoadTables(ctx, store)
	return plan, err
}

func readDescriptions(ctx context.Context, source *pgx.Conn) ([]description.Entry, error) {
	isPeer, err := pgclient.QueryValue[bool](ctx, source, "SELECT pg_catalog.to_regclass('slipstream.object') IS NOT NULL")
	if err != nil {
		return nil, err
	}
	canEscape, err := pgclient.QueryValue[bool](ctx, source, "SELECT pg_catalog.to_regproc('slipstream.escape_invalid_bytes') IS NOT NULL")
	if err != nil {
		return nil, err
	}
	entries, err := pgclient.QueryRows(ctx, source, func(row pgx.CollectableRow) (e description.Entry, err error) {
		return e, description.DecodeJSON(row.RawValues()[0], &e)
	}, "SELECT "+choose(canEscape, "slipstream.escape_invalid_bytes", "")+"(e::text) FROM slipstream."+choose(isPeer, "export_objects", "describe_database")+"() e")
	if err != nil || isPeer {
		return entries, err
	}
	renamed, err := pgclient.QueryValue[string](ctx, source, "SELECT coalesce(slipstream.find_renamed_object(), '')")
	if renamed != "" {
		return nil, fmt.Errorf("%w: %s was renamed", ErrConcurrentDDL, renamed)
	}
	return entries, cmp.Or(err, markChecked(entries))
}

// FinishSeed completes the schema after the plan's index statements have run. store is outside a
// transaction, and its settings are changed.
func FinishSeed(ctx context.Context, store *pgx.Conn, options Options) error {
	if _, err := store.Exec(ctx, seedSettings); err != nil {
		return err
	}
	r := newReconciler(store, options)
	objects, err := r.load(ctx, "true")
	if err != nil {
		return err
	}
	r.isComplete = true
	for _, o := range objects {
		if o.Class == description.ClassIndex {
			r.touchTable(o.parent)
		}
	}
	if err := r.reconcileTables(ctx); err != nil {
		return err
	}
	// A query that groups by a primary key is valid only now that the constraint exists.
	for _, o := range objects {
		if o.failure != "" && (o.Class == description.ClassRelation && o.Kind == description.KindView || slices.Contains([]description.Class{description.ClassFunction, description.ClassPolicy}, o.Class)) {
			o.received = o.fields
			r.changed = append(r.changed, o)
		}
	}
	clear(r.tables)
	if err := r.reconcile(ctx); err != nil {
		return err
	}
	if err := r.exec(ctx, "SELECT slipstream.display_all()"); err != nil {
		return err
	}
	return createReplicaIndexes(ctx, store, options)
}
