package schema

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"slipstream/internal/pgclient"
	"slipstream/internal/schema/description"
	"slipstream/internal/sqltext"
)

func formatViewOptions(options []string) string {
	clauses := make([]string, len(options))
	for index, option := range options {
		name, value, _ := strings.Cut(option, "=")
		clauses[index] = sqltext.QuoteIdentifier(name) + " = " + sqltext.QuoteLiteral(value)
	}
	return strings.Join(clauses, ", ")
}

func (r *reconciler) replaceView(ctx context.Context, o *object, name string) error {
	if o.Query == "" {
		return pgclient.UnsupportedError("it was dropped while it was being described")
	}
	columns, err := r.listChildren(ctx, o.OID, description.ClassColumn)
	if err != nil {
		return err
	}
	names := make([]string, len(columns))
	for index, column := range columns {
		names[index] = sqltext.QuoteIdentifier(column.Name)
		column.setFailure("")
	}
	target := name
	if len(names) > 0 {
		target += " (" + strings.Join(names, ", ") + ")"
	}
	if len(o.Options) > 0 {
		target += " WITH (" + formatViewOptions(o.Options) + ")"
	}
	return r.execAndCheck(ctx, o, "CREATE OR REPLACE VIEW "+target+" AS "+o.Query, func() error {
		oid, err := pgclient.QueryValue[uint32](ctx, r.conn, "SELECT $1::text::regclass::oid", name)
		if err != nil {
			return err
		}
		return r.checkBindings(ctx, o, "pg_class", oid, 0)
	})
}

// restoreViewColumnTypes gives the primary's type to each column that a wrong binding has given a binary-coercible
// one, such as text for citext. CREATE OR REPLACE VIEW cannot change a type.
func (r *reconciler) restoreViewColumnTypes(ctx context.Context, view *object) error {
	columns, err := r.listChildren(ctx, view.OID, description.ClassColumn)
	for _, column := range columns {
		if column.Type.OID == 0 {
			continue
		}
		if _, err := r.attempt(ctx, func() error {
			typeName, err := r.resolveReference(ctx, column.Type)
			if err == nil {
				_, err = r.conn.Exec(ctx, `UPDATE pg_attribute SET atttypid = castsource FROM pg_cast
					WHERE attrelid = $1 AND attname = $2 AND castsource = $3::text::regtype AND casttarget = atttypid AND castmethod = 'b'`,
					view.storeOID, column.Name, typeName)
			}
			return err
		}); err != nil {
			return err
		}
	}
	return err
}

func (r *reconciler) replaceViewByPlaceholder(ctx context.Context, o *object, name string) error {
	columns, err := r.listChildren(ctx, o.OID, description.ClassColumn)
	if err != nil {
		return err
	}
	targets := make([]string, len(columns))
	for index, column := range columns {
		columnType, err := r.formatColumnType(ctx, column, true)
		if err != nil {
			return err
		}
		targets[index] = "NULL::" + columnType + " AS " + sqltext.QuoteIdentifier(column.Name)
	}
	return r.exec(ctx, "CREATE OR REPLACE VIEW %s AS SELECT %s WHERE slipstream.refuse(%s)",
		name, strings.Join(targets, ", "), sqltext.QuoteLiteral(fmt.Sprintf("view %s is not replicated: %s", name, o.failure)))
}

func (r *reconciler) alterView(ctx context.Context, o *object) error {
	// The same text can name other objects after a rename, so the text is not compared.
	hasQuery := o.received["query"] != nil
	if !hasQuery && (o.failure != "" || slices.Equal(o.Options, o.previous.Options)) {
		return nil
	}
	if err := r.excludeReaders(ctx, o); err != nil {
		return err
	}
	name, err := r.getRelationName(ctx, o.storeOID)
	if err != nil {
		return err
	}
	if !hasQuery {
		action := "RESET (check_option, security_barrier, security_invoker)"
		if len(o.Options) > 0 {
			action += ", SET (" + formatViewOptions(o.Options) + ")"
		}
		return r.exec(ctx, "ALTER VIEW %s %s", name, action)
	}
	if o.wasUnchecked() {
		if err := r.restoreViewColumnTypes(ctx, o); err != nil {
			return err
		}
	}
	failure, err := r.attempt(ctx, func() error { return r.replaceView(ctx, o, name) })
	if o.setFailure(failure); failure == "" {
		return err
	}
	return r.replaceViewByPlaceholder(ctx, o, name)
}
