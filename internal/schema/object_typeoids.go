package schema

import (
	"cmp"
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/pgclient"
	"slipstream/internal/schema/description"
	"slipstream/internal/sqltext"
)

// Drivers cache types by OID, and binary arrays and records contain OIDs. So a store's types have the primary's OIDs, as on a
// physical standby. PostgreSQL lets no statement choose them, so migration/sql/store_type_oids.sql renumbers each new type.
//
//  1. A type is renumbered in the transaction that has created it, before any value or parsed expression can contain its OID.
//     upgrade_renumbering.go handles the stores of earlier releases.
//  2. The store's own OIDs start at FirstStoreOID, so the primary's are almost always free.
//  3. Every replicated type has the primary's OIDs unless DescribeLocalTypes says otherwise. No failure to assign them refuses an object.

// FirstStoreOID is where the OID counter of a new store starts. slipstream.can_assign_type_oids has the same number.
const FirstStoreOID = 1 << 30

// The descriptions of a relation or a type have the field typeOIDsField, and that of an extension has memberTypesField.
// Those of earlier releases have neither.
const (
	typeOIDsField    = "typeOIDs"
	memberTypesField = "memberTypes"
)

// DescribeLocalTypes says why the store has a type with another OID than on the primary. It returns "" if there is none.
func DescribeLocalTypes(ctx context.Context, store *pgx.Conn) (string, error) {
	return pgclient.QueryValue[string](ctx, store, "SELECT coalesce(slipstream.describe_local_types(), '')")
}

// LocalTypes is a result of DescribeLocalTypes.
type LocalTypes struct {
	Reason string
	// XID, unless it is zero, is the store's transaction that has seen Reason. Other sessions may see it only after that one's commit.
	XID uint32
}

// Refresh returns l itself while its transaction is open, and otherwise the present state.
func (l *LocalTypes) Refresh(ctx context.Context, store *pgx.Conn) (*LocalTypes, error) {
	if l != nil && l.XID != 0 {
		if isOpen, err := pgclient.QueryValue[bool](ctx, store, "SELECT EXISTS (SELECT FROM pg_locks WHERE transactionid = $1)", l.XID); isOpen || err != nil {
			return l, err
		}
	}
	reason, err := DescribeLocalTypes(ctx, store)
	return &LocalTypes{Reason: reason}, err
}

// announceLocalTypes calls Options.OnLocalTypes.
func (r *reconciler) announceLocalTypes(ctx context.Context) error {
	mayHaveNewType := func(o *object) bool { return o.hasType() || o.Class == description.ClassExtension }
	if r.options.OnLocalTypes == nil || r.isSeeding || !slices.ContainsFunc(r.changed, mayHaveNewType) {
		return nil
	}
	var local LocalTypes
	err := r.conn.QueryRow(ctx, "SELECT coalesce(slipstream.describe_local_types(), ''), pg_current_xact_id()::xid").Scan(&local.Reason, &local.XID)
	if err == nil && local.Reason != "" {
		r.options.OnLocalTypes(ctx, local)
	}
	return err
}

// hasType reports whether o is a type or has a row type.
func (o *object) hasType() bool {
	return o.Class == description.ClassType || o.Class == description.ClassRelation && o.Kind != description.KindSequence
}

// assignTypeOIDs follows the creation of o in the store.
func (r *reconciler) assignTypeOIDs(ctx context.Context, o *object) error {
	if !o.hasType() {
		return nil
	}
	var expectedOIDs []uint32
	if encoded := o.fields[typeOIDsField]; encoded != nil {
		if err := description.DecodeJSON(encoded, &expectedOIDs); err != nil {
			return err
		}
	}
	if o.Class == description.ClassRelation {
		_, err := r.conn.Exec(ctx, "SELECT slipstream.assign_type_oids((SELECT reltype FROM pg_class WHERE oid = $1), $2)", o.storeOID, expectedOIDs)
		return err
	}
	oid, err := pgclient.QueryValue[uint32](ctx, r.conn, "SELECT slipstream.assign_type_oids($1, $2)", o.storeOID, expectedOIDs)
	o.setStoreOID(oid)
	return err
}

// runWithMemberTypeOIDs calls run, which runs a script of the extension in a transaction, and renumbers each type that the script creates.
// The event trigger exists only meanwhile, because pg_dump would list it.
func (r *reconciler) runWithMemberTypeOIDs(ctx context.Context, extension *object, run func() error) error {
	memberTypes := sqltext.QuoteLiteral(cmp.Or(string(extension.fields[memberTypesField]), "[]"))
	if err := r.exec(ctx, `SET LOCAL slipstream.member_types = %s;
		CREATE EVENT TRIGGER slipstream_type_oids ON ddl_command_end WHEN TAG IN ('CREATE TYPE', 'CREATE DOMAIN', 'CREATE FUNCTION', 'CREATE TABLE',
			'CREATE TABLE AS', 'SELECT INTO', 'CREATE VIEW', 'CREATE MATERIALIZED VIEW', 'CREATE FOREIGN TABLE') EXECUTE FUNCTION slipstream.assign_script_type_oids();
		ALTER EVENT TRIGGER slipstream_type_oids ENABLE ALWAYS`, memberTypes); err != nil {
		return err
	}
	if err := run(); err != nil {
		return err
	}
	return r.exec(ctx, "DROP EVENT TRIGGER slipstream_type_oids; SELECT slipstream.check_member_type_oids(oid, %s) FROM pg_extension WHERE extname = %s",
		memberTypes, sqltext.QuoteLiteral(extension.Name))
}
