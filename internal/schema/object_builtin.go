package schema

import (
	"context"
	"embed"
	"errors"
	"fmt"
	"strings"

	"slipstream/internal/pgclient"
	"slipstream/internal/schema/description"
	"slipstream/internal/schema/script"
	"slipstream/internal/sqltext"
)

// This file covers what a superuser of the primary can do to the objects that the store has by
// itself, from initdb or from an extension, and to their schema pg_catalog.

// firstUnstableOID is the first OID that can differ between installations.
const firstUnstableOID = 10000

var errSystemSchemaMove = fmt.Errorf("%w: it was renamed in, or moved into or out of, a system schema", description.ErrReseed)

// checkCatalogOverload fails for a function or operator in pg_catalog that has the name of a
// built-in one. The statements of apply could resolve to it, and would then mean something else.
func (r *reconciler) checkCatalogOverload(ctx context.Context, o *object) error {
	if o.Schema != catalogSchemaOID || o.Class != description.ClassFunction && o.Class != description.ClassOperator {
		return nil
	}
	isOverload, err := pgclient.QueryValue[bool](ctx, r.conn, fmt.Sprintf(`SELECT EXISTS (SELECT FROM %s WHERE %[2]sname = $1 AND %[2]snamespace = $2
		AND %[2]sowner = (SELECT nspowner FROM pg_namespace WHERE oid = $2))`, systemCatalogs[o.Class].table, choose(o.Class == description.ClassFunction, "pro", "opr")),
		o.Name, catalogSchemaOID)
	if isOverload {
		return pgclient.UnsupportedError("it is in pg_catalog and has the name of a built-in " + string(o.Class) + "; move it to another schema")
	}
	return err
}

// separateOverloads splits off the new objects that fail checkCatalogOverload.
func (r *reconciler) separateOverloads(ctx context.Context, work []*object) (others, overloads []*object, err error) {
	for _, o := range work {
		if o.storeOID == 0 {
			err = r.checkCatalogOverload(ctx, o)
		}
		if failure, isOverload := errors.AsType[pgclient.UnsupportedError](err); isOverload {
			o.setFailure(string(failure))
			overloads, err = append(overloads, o), nil
		} else if err != nil {
			return nil, nil, err
		} else {
			others = append(others, o)
		}
	}
	return others, overloads, nil
}

// createOverloadPlaceholders returns the overloads whose types do not exist yet. Each placeholder is
// created as early as possible, because SQL text that precedes it would bind to the built-in object.
func (r *reconciler) createOverloadPlaceholders(ctx context.Context, overloads []*object) (remaining []*object, err error) {
	for _, o := range overloads {
		if err := r.tryPlaceholder(ctx, o); err != nil {
			return nil, err
		} else if o.storeOID == 0 {
			remaining = append(remaining, o)
		}
	}
	return remaining, nil
}

// checkSystemSchemaMove returns ErrReseed if o's new name or schema can change whether the store may have it.
func checkSystemSchemaMove(o *object) error {
	isRoutine := o.Class == description.ClassFunction || o.Class == description.ClassOperator
	isRenamed := o.Name != o.previous.Name || o.Schema != o.previous.Schema
	if o.IsExcluded || isRoutine && isRenamed && (o.Schema == catalogSchemaOID || o.previous.Schema == catalogSchemaOID) {
		return errSystemSchemaMove
	}
	return nil
}

// reconcileBuiltin compares a built-in or extension function that the primary has rewritten with the store's own.
// If they differ, readers lose the privilege to call it. A new body would not do: the server calls most
// built-in functions without reading pg_proc. It returns false if the store does not have the function yet.
func (r *reconciler) reconcileBuiltin(ctx context.Context, function *object) (isFound bool, err error) {
	if function.Kind == description.KindView {
		return true, r.reconcileSystemView(ctx, function)
	}
	var oid uint32
	var isDifferent bool
	// The signature can name a type that the store lacks, which is an error before version 16.
	if _, err := r.attempt(ctx, func() error {
		return r.conn.QueryRow(ctx, `
			SELECT coalesce(max(p.oid), 0), coalesce(bool_or($4 <> `+script.Read(embed.FS{}, "function_behavior")+` AND $5 = coalesce((
				SELECT extversion FROM pg_depend JOIN pg_extension e ON e.oid = refobjid
				WHERE classid = 'pg_proc'::regclass AND objid = p.oid AND deptype = 'e'), '')), false)
			FROM pg_proc stored, slipstream.get_original_function(stored) p WHERE stored.oid = CASE WHEN $1::oid < $2 THEN $1 ELSE to_regprocedure($3) END`,
			function.OID, firstUnstableOID, function.Signature, function.Behavior, function.ExtensionVersion).Scan(&oid, &isDifferent)
	}); err != nil || oid == 0 {
		return false, err
	}
	if err := r.followPlannerProperties(ctx, function, oid); err != nil {
		return true, err
	}
	if r.isStarting() && !isDifferent {
		function.setFailure("")
		return true, r.exec(ctx, "UPDATE pg_proc SET proacl = NULL WHERE oid = %d; DELETE FROM slipstream.original_acl WHERE class = 'function' AND object_oid = %[1]d", oid)
	}
	if !r.isSeeding && isDifferent != (function.failure != "") {
		// Existing generated columns and partition keys can call it.
		return true, fmt.Errorf("%w: the primary has redefined %s", description.ErrReseed, function.Signature)
	}
	if !isDifferent {
		return true, nil
	}
	function.setFailure("the primary has redefined this built-in or extension function, so calling it is denied")
	return true, r.exec(ctx, "SELECT slipstream.deny_function(%d)", oid)
}

// followPlannerProperties gives the store's function storeOID the primary's volatility, cost, LEAKPROOF and PARALLEL.
// A function that the store has replaced keeps its own, on which the replacement depends.
func (r *reconciler) followPlannerProperties(ctx context.Context, function *object, storeOID uint32) error {
	if function.PlannerProperties == nil {
		return nil
	}
	_, err := r.conn.Exec(ctx, `
		UPDATE pg_proc p SET (provolatile, proleakproof, proparallel, procost, prorows) = (d.provolatile, d.proleakproof, d.proparallel, d.procost, d.prorows)
		FROM jsonb_populate_record(NULL::pg_proc, $2::text::jsonb) d
		WHERE p.oid = $1 AND NOT starts_with(p.proname, 'slipstream_builtin_') AND p.prolang = (slipstream.get_original_function(p)).prolang
			AND (p.provolatile, p.proleakproof, p.proparallel, p.procost, p.prorows) <> (d.provolatile, d.proleakproof, d.proparallel, d.procost, d.prorows)`,
		storeOID, string(function.PlannerProperties))
	return err
}

// recheckDeniedBuiltins has reconcileBuiltin compare the denied built-in functions again. Release 76adb19 compared some with the store's replacements.
func (r *reconciler) recheckDeniedBuiltins(ctx context.Context) error {
	denied, err := r.load(ctx, "class = 'builtin' AND sub = 0 AND oid < $1 AND error <> ''", firstUnstableOID)
	r.changed = append(r.changed, denied...)
	return err
}

// reconcileSystemView makes a system view raise an error if the primary has replaced its query by
// another than the store's. The store's superuser keeps the original, on which apply depends.
func (r *reconciler) reconcileSystemView(ctx context.Context, view *object) error {
	var query string
	var options []string
	if err := r.conn.QueryRow(ctx, `SELECT coalesce(slipstream.deparse_view(view_oid), ''), (SELECT reloptions FROM pg_class WHERE oid = view_oid)
		FROM to_regclass($1) view_oid`, view.Signature).Scan(&query, &options); err != nil || query == "" || query == view.Behavior {
		return err
	}
	if !r.isSeeding { // Only a seed can tell whether the primary has restored the original.
		return fmt.Errorf("%w: the primary has redefined %s", description.ErrReseed, view.Signature)
	}
	view.setFailure("the primary has redefined this system view")
	// Appending to the reason keeps the planner from evaluating the call in the superuser's sessions.
	return r.exec(ctx, `CREATE OR REPLACE VIEW %s %s AS SELECT * FROM (%s) original
		WHERE (SELECT CASE session_user WHEN 'slipstream_store' THEN true ELSE slipstream.refuse(%s || left(session_user, 0)) END)`,
		view.Signature, choose(len(options) == 0, "", "WITH ("+formatViewOptions(options)+")"), strings.TrimSuffix(query, ";"),
		sqltext.QuoteLiteral(fmt.Sprintf("view %s is not replicated: %s", view.Signature, view.failure)))
}

// isRedefined reports whether o is an extension's function whose calls are denied.
func (r *reconciler) isRedefined(ctx context.Context, o *object) (bool, error) {
	if o.Class != description.ClassFunction || !o.Member {
		return false, nil
	}
	return pgclient.QueryValue[bool](ctx, r.conn, "SELECT slipstream.is_function_denied($1)", o.storeOID)
}
