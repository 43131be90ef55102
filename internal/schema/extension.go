package schema

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/pgclient"
	"slipstream/internal/schema/description"
	"slipstream/internal/sqltext"
)

// The store runs an extension's scripts for their code: functions, base types, operators and the like. It compares that
// code with the primary's by digests. Everything else follows the primary's descriptions and rows, as for any other
// object, so extension_relation.go undoes what a script does to relations.

// extensionMember is a function, operator or cast of an extension on the store.
type extensionMember struct {
	OID         uint32
	Description string
}

// createExtension installs the primary's version, or the default one if the store's host lacks that.
func (r *reconciler) createExtension(ctx context.Context, extension *object) error {
	schema, err := r.getSchemaName(ctx, extension.Schema)
	if err != nil {
		return err
	}
	statement := fmt.Sprintf("CREATE EXTENSION %s SCHEMA %s", sqltext.QuoteIdentifier(extension.Name), schema)
	return r.runExtensionScript(ctx, extension, func() error {
		var scriptErr error
		failure, err := r.attempt(ctx, func() error {
			scriptErr = r.exec(ctx, "%s VERSION %s", statement, sqltext.QuoteLiteral(extension.ExtensionVersion))
			return scriptErr
		})
		if failure == "" || err != nil {
			return cmp.Or(scriptErr, err)
		}
		return r.exec(ctx, "%s", statement)
	})
}

func (r *reconciler) listChangedExtensions() []*object {
	return slices.DeleteFunc(slices.Clone(r.changed), func(o *object) bool { return o.Class != description.ClassExtension || o.storeOID == 0 })
}

// updateExtensions runs the update scripts. It precedes the other effects of the change, which a script does not expect.
func (r *reconciler) updateExtensions(ctx context.Context) error {
	for _, extension := range r.listChangedExtensions() {
		if err := r.updateExtension(ctx, extension); err != nil {
			return fmt.Errorf("update extension %q to version %q: %w", extension.Name, extension.ExtensionVersion, err)
		}
	}
	return nil
}

func (r *reconciler) updateExtension(ctx context.Context, extension *object) error {
	refused, err := r.listDifferingMembers(ctx, extension, extension.previous.MemberDigests)
	if err != nil {
		return err
	}
	if extension.ExtensionVersion != extension.previous.ExtensionVersion {
		if err := r.followFormatChanges(ctx, func() error { return r.runUpdateScript(ctx, extension) }); err != nil {
			return err
		}
	}
	if err := r.repairMembers(ctx, extension); err != nil {
		return err
	}
	if err := r.releaseMembers(ctx, extension); err != nil {
		return err
	}
	differing, err := r.listDifferingMembers(ctx, extension, extension.MemberDigests)
	// Existing objects can use a member that is now to be refused, and a refusal cannot be undone.
	if err == nil && extension.previous.MemberDigests != nil &&
		!slices.EqualFunc(refused, differing, func(a, b extensionMember) bool { return a.OID == b.OID }) {
		return fmt.Errorf("%w: the store cannot follow a change of its functions, operators or casts", description.ErrReseed)
	}
	return err
}

// runUpdateScript does nothing if the store already has that version or a newer one, its host lacks the script, or the script ends the session.
func (r *reconciler) runUpdateScript(ctx context.Context, extension *object) error {
	hasScript, err := pgclient.QueryValue[bool](ctx, r.conn, `SELECT EXISTS (SELECT FROM pg_extension, pg_extension_update_paths(extname)
		WHERE oid = $1 AND source = extversion AND target = $2 AND path IS NOT NULL)`, extension.storeOID, extension.ExtensionVersion)
	if !hasScript || r.options.FatalScripts.findFailure(extension) != "" {
		return err
	}
	systems, err := r.loadReferenceSystems(ctx)
	if err := cmp.Or(err, r.excludeReaders(ctx, extension), r.setReferenceSystemTrigger(ctx, false)); err != nil {
		return err
	}
	if err := r.runExtensionScript(ctx, extension, func() error {
		return r.exec(ctx, "ALTER EXTENSION %s UPDATE TO %s", sqltext.QuoteIdentifier(extension.Name), sqltext.QuoteLiteral(extension.ExtensionVersion))
	}); err != nil {
		return err
	}
	return r.setReferenceSystemTrigger(ctx, systems.IsGuarded) // A table that the script has written is copied.
}

// releaseMembers follows ALTER EXTENSION DROP of described objects.
func (r *reconciler) releaseMembers(ctx context.Context, extension *object) error {
	released := slices.DeleteFunc(slices.Clone(extension.previous.MemberOIDs), func(oid uint32) bool {
		_, isMember := slices.BinarySearch(extension.MemberOIDs, oid)
		return isMember
	})
	objects, err := r.load(ctx, "oid = ANY ($1) AND store_oid <> 0", released)
	if err != nil {
		return err
	}
	for _, o := range objects {
		isMember, err := r.isExtensionMember(ctx, o)
		if isMember {
			err = r.execOn(ctx, "ALTER EXTENSION "+sqltext.QuoteIdentifier(extension.Name)+" DROP", o, "")
		}
		if err != nil {
			return err
		}
	}
	for _, o := range r.changed {
		if err == nil && o.storeOID == 0 && slices.Contains(released, o.OID) {
			err = r.releaseScriptMember(ctx, extension, o)
		}
	}
	return err
}

// releaseScriptMember lets the first description of o replace what the store's script has created. An operator that is in use
// is adopted instead, because it has no code of its own. Any other member that is in use remains one.
func (r *reconciler) releaseScriptMember(ctx context.Context, extension, o *object) error {
	var identity string
	switch o.Class {
	case description.ClassFunction:
		_, err := r.conn.Exec(ctx, "SELECT slipstream.release_function($1, to_regprocedure($2))", extension.storeOID, o.Signature)
		return err
	case description.ClassCast:
		identity = "CAST (" + o.Name + ")"
	case description.ClassOperator:
		identity = "OPERATOR " + o.Signature
	default:
		return nil
	}
	release := fmt.Sprintf("ALTER EXTENSION %s DROP %s", sqltext.QuoteIdentifier(extension.Name), identity)
	failure, err := r.tryExec(ctx, "%s; DROP %s RESTRICT", release, identity)
	if failure == "" || err != nil || o.Class != description.ClassOperator {
		return err
	}
	if failure, err = r.tryExec(ctx, "%s", release); failure == "" {
		r.scripts.releasedOperators = append(r.scripts.releasedOperators, o)
	}
	return err
}

// listDifferingMembers returns the store's members that have none of the digests. It returns none for nil digests.
func (r *reconciler) listDifferingMembers(ctx context.Context, extension *object, digests []string) ([]extensionMember, error) {
	return pgclient.QueryRows(ctx, r.conn, pgx.RowToStructByPos[extensionMember], `
		SELECT member_oid, pg_describe_object(catalog, member_oid, 0) FROM slipstream.list_other_members($1, $2) ORDER BY 1`, extension.storeOID, digests)
}

// finishExtensions follows the scripts of a change, and precedes the objects that can use their results.
func (r *reconciler) finishExtensions(ctx context.Context) error {
	extensions := r.listChangedExtensions()
	if len(extensions) == 0 && !r.scripts.hasRun {
		return nil
	}
	for _, extension := range extensions {
		if err := r.refuseDifferingMembers(ctx, extension); err != nil {
			return fmt.Errorf("compare extension %q with the primary's: %w", extension.Name, err)
		}
	}
	if r.isSeeding {
		if err := r.dropScriptRoles(ctx); err != nil {
			return err
		}
	}
	if err := r.exec(ctx, `UPDATE pg_event_trigger t SET evtenabled = 'D'
		WHERE evtname <> 'slipstream_locales' AND EXISTS (SELECT FROM pg_depend WHERE classid = t.tableoid AND objid = t.oid AND deptype = 'e');
		SELECT slipstream.rebind_function_bodies();
		DO 'BEGIN IF to_regproc(''slipstream.replace_tls_functions'') IS NOT NULL THEN PERFORM slipstream.replace_tls_functions(); END IF; END'`); err != nil {
		return err
	}
	if err := r.resetScriptRelations(ctx); err != nil || !slices.ContainsFunc(extensions, func(o *object) bool { return o.previous == nil && o.Name == "postgis" }) {
		return err
	}
	return r.setReferenceSystemTrigger(ctx, true)
}

func (r *reconciler) refuseDifferingMembers(ctx context.Context, extension *object) error {
	differing, err := r.listDifferingMembers(ctx, extension, extension.MemberDigests)
	if err != nil {
		return err
	}
	version, err := pgclient.QueryValue[string](ctx, r.conn, `SELECT extversion
		FROM pg_extension, slipstream.refuse_other_members(oid, $2), slipstream.deny_writing_functions(oid) WHERE oid = $1`,
		extension.storeOID, extension.MemberDigests)
	var failure string
	if version != extension.ExtensionVersion {
		failure = fmt.Sprintf("the store has version %s, because it could not install %s", version, extension.ExtensionVersion)
	}
	if len(differing) > 0 {
		failure += choose(failure == "", "", "; ") +
			fmt.Sprintf("%d of its members differ from the primary's and cannot be used, such as %s", len(differing), differing[0].Description)
	}
	extension.setFailure(failure)
	return err
}

// adoptMember takes over an object that initdb or an extension's script has created on the store.
func (r *reconciler) adoptMember(ctx context.Context, o *object, isFinal bool) (isAdopted bool, err error) {
	if o.Class == description.ClassRelation {
		// CREATE OR REPLACE VIEW adopts a view.
		if !r.scripts.adoptable[o.OID] || o.Kind == description.KindView {
			return false, nil
		}
		return true, r.adoptRelation(ctx, o)
	}
	if slices.Contains(r.scripts.releasedOperators, o) {
		oid, err := pgclient.QueryValue[uint32](ctx, r.conn, "SELECT $1::text::regoperator::oid", o.Signature)
		if o.setStoreOID(oid); err != nil {
			return false, err
		}
		return true, r.setOwner(ctx, o)
	}
	if !o.Member {
		return false, r.renameFormerMember(ctx, o)
	}
	var oid uint32
	if o.Class == description.ClassFunction {
		oid, err = pgclient.QueryValue[uint32](ctx, r.conn, "SELECT coalesce(to_regprocedure($1)::oid, 0)", o.Signature)
	} else {
		oid, err = r.findStoreOID(ctx, o)
	}
	if err != nil || oid == 0 && (isFinal || o.Class != description.ClassSchema) {
		return false, err
	} else if oid == 0 {
		return false, pgclient.UnsupportedError("its extension is missing")
	}
	o.setStoreOID(oid)
	switch o.Class {
	case description.ClassDictionary, description.ClassConfiguration:
		return true, r.reconcileTextSearch(ctx, o)
	case description.ClassCollation:
		return true, nil
	case description.ClassType:
		if err := r.adoptType(ctx, o); err != nil {
			return false, err
		}
	}
	if err := r.setOwner(ctx, o); err != nil {
		return false, err
	}
	return true, r.reconcilePrivileges(ctx, o, nil)
}

// renameFormerMember frees the signature of a function that the primary has removed from its extension. CREATE OR REPLACE
// would leave it a member on the store, and apply trusts members' code.
func (r *reconciler) renameFormerMember(ctx context.Context, o *object) error {
	if o.Class != description.ClassFunction || !r.scripts.hasRun {
		return nil
	}
	oid, err := pgclient.QueryValue[uint32](ctx, r.conn, `SELECT coalesce(max(objid), 0) FROM pg_depend
		WHERE classid = 'pg_proc'::regclass AND objid = to_regprocedure($1) AND deptype = 'e'`, o.Signature)
	if oid == 0 {
		return err
	}
	return r.execOn(ctx, "ALTER", &object{ObjectKey: o.ObjectKey, storeOID: oid}, fmt.Sprint("RENAME TO slipstream_refused_", oid))
}

// isExtensionMember reports whether the store's object belongs to an extension, which drops it.
func (r *reconciler) isExtensionMember(ctx context.Context, o *object) (bool, error) {
	if !o.Member {
		return false, nil
	}
	return pgclient.QueryValue[bool](ctx, r.conn, `
		SELECT EXISTS (SELECT FROM pg_depend WHERE deptype = 'e' AND (classid = $1::text::regclass AND objid = $2
			OR classid = 'pg_type'::regclass AND objid = (SELECT reltype FROM pg_class WHERE oid = $2)))`,
		systemCatalogs[o.Class].table, o.storeOID)
}
