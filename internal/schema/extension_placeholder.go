package schema

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/pgclient"
	"slipstream/internal/schema/description"
)

// An extension's function, operator or cast that the store lacks gets a placeholder. Otherwise a query would resolve to another
// overload, or cast through the text form.

func (o *object) hasNewMembers() bool {
	return o.Class == description.ClassExtension && (o.isDropped || o.received["memberSignatures"] != nil)
}

// dropMemberPlaceholders precedes the scripts and the descriptions that can need their signatures.
func (r *reconciler) dropMemberPlaceholders(ctx context.Context) error {
	var extensionOIDs []uint32
	for _, o := range slices.Concat(r.changed, r.dropped) {
		if o.hasNewMembers() {
			extensionOIDs = append(extensionOIDs, o.OID)
		}
	}
	if len(extensionOIDs) == 0 {
		return nil
	}
	scanPlaceholder := func(row pgx.CollectableRow) (*object, error) {
		o := &object{failure: "it is a placeholder"}
		return o, row.Scan(&o.Class, &o.OID, &o.Name, &o.storeOID)
	}
	// adoptMember can have taken one over.
	placeholders, err := pgclient.QueryRows(ctx, r.conn, scanPlaceholder, `
		WITH deleted AS (DELETE FROM slipstream.member_placeholder WHERE extension = ANY ($1) RETURNING class, oid, name, store_oid)
		SELECT * FROM deleted d WHERE NOT EXISTS (SELECT FROM slipstream.object WHERE (class, oid, sub, store_oid) = (d.class, d.oid, 0, d.store_oid))`, extensionOIDs)
	for _, step := range []func(context.Context, *object) error{r.excludeReaders, r.dropObject} {
		for _, placeholder := range placeholders {
			if err == nil {
				err = step(ctx, placeholder)
			}
		}
	}
	return err
}

// createMemberPlaceholders follows the described objects. Those include the members' types, and members that need no placeholder.
func (r *reconciler) createMemberPlaceholders(ctx context.Context) error {
	for _, extension := range r.changed {
		if !extension.hasNewMembers() || extension.isDropped {
			continue
		}
		storeDigests, err := pgclient.QueryRows(ctx, r.conn, pgx.RowTo[string], "SELECT digest FROM slipstream.digest_extension_members($1)", extension.storeOID)
		for _, member := range extension.MemberSignatures {
			if err == nil && !slices.Contains(storeDigests, member.Digest) {
				err = r.createMemberPlaceholder(ctx, extension, member)
			}
		}
		if err != nil {
			return fmt.Errorf("create placeholders for the members of extension %q: %w", extension.Name, err)
		}
	}
	return nil
}

// createMemberPlaceholder does nothing if the store has an object with member's signature, or lacks a type of its arguments.
func (r *reconciler) createMemberPlaceholder(ctx context.Context, extension *object, member description.MemberSignature) error {
	o := &object{ObjectKey: description.ObjectKey{Class: member.Class, OID: member.OID},
		failure: fmt.Sprintf("this replica could not install extension %s as the primary has it", extension.Name)}
	o.Name, o.Schema, o.Owner, o.Kind, o.Signature = member.Name, member.Schema, member.Owner, member.Kind, member.Signature
	o.Type, o.Target, o.Context = member.Type, member.Target, member.Context
	for _, o.Parameters = range slices.Compact([]string{member.Parameters, member.MinimalParameters}) {
		if err := r.tryPlaceholder(ctx, o); err != nil {
			return err
		} else if o.storeOID != 0 {
			_, err = r.conn.Exec(ctx, "INSERT INTO slipstream.member_placeholder VALUES ($1, $2, $3, $4, $5)", extension.OID, o.Class, o.OID, o.Name, o.storeOID)
			return err
		}
	}
	return nil
}
