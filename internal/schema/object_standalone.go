package schema

import (
	"cmp"
	"context"

	"slipstream/internal/pgclient"
	"slipstream/internal/schema/description"
	"slipstream/internal/sqltext"
)

// createStandalone creates a schema, an extension, or an object that has a Create statement.
func (r *reconciler) createStandalone(ctx context.Context, o *object) error {
	switch o.Class {
	case description.ClassSchema:
		return r.exec(ctx, "CREATE SCHEMA %s", sqltext.QuoteIdentifier(o.Name))
	case description.ClassExtension:
		return r.createExtension(ctx, o)
	case description.ClassConfiguration:
		return r.exec(ctx, "%s; %s", o.Create, o.Parameters)
	}
	if o.received["create"] == nil || o.Create == "" {
		return pgclient.UnsupportedError(cmp.Or(o.failure, "it was dropped while it was being described"))
	}
	return r.execAndCheck(ctx, o, o.Create, func() error {
		oid, err := r.findStoreOID(ctx, o)
		if err != nil {
			return err
		}
		return cmp.Or(r.checkFunction(o), r.checkBindings(ctx, o, systemCatalogs[o.Class].table, oid, 0))
	})
}

func (r *reconciler) alterStandalone(ctx context.Context, o *object) error {
	switch {
	case o.Class == description.ClassFunction && o.received["create"] != nil:
		if isMember, err := r.isExtensionMember(ctx, o); err != nil || isMember {
			return err
		}
		if err := r.excludeReaders(ctx, o); err != nil {
			return err
		}
		return r.replaceFunction(ctx, o)
	case o.isTextSearch() && o.received["parameters"] != nil:
		return r.reconcileTextSearch(ctx, o)
	}
	return nil
}
