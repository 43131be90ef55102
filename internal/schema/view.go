package schema

import (
	"context"
	"fmt"
	"slices"
	"strings"
)

func formatViewOptions(options []string) string {
	clauses := make([]string, len(options))
	for index, option := range options {
		name, value, _ := strings.Cut(option, "=")
		clauses[index] = quoteIdentifier(name) + " = " + quoteLiteral(value)
	}
	return strings.Join(clauses, ", ")
}

func (r *reconciler) replaceView(ctx context.Context, o *object, name string) error {
	if o.Query == "" {
		return unsupportedError("it was dropped while it was being described")
	}
	columns, err := r.listChildren(ctx, o.OID, classColumn)
	if err != nil {
		return err
	}
	names := make([]string, len(columns))
	for index, column := range columns {
		names[index] = quoteIdentifier(column.Name)
		column.setFailure("")
	}
	target := name
	if len(names) > 0 {
		target += " (" + strings.Join(names, ", ") + ")"
	}
	if len(o.Options) > 0 {
		target += " WITH (" + formatViewOptions(o.Options) + ")"
	}
	if err := r.exec(ctx, "CREATE OR REPLACE VIEW %s AS %s", target, o.Query); err != nil {
		return err
	}
	return r.checkCalls(ctx, o, "pg_rewrite", "SELECT oid FROM pg_rewrite WHERE ev_class = $1::text::regclass", name)
}

func (r *reconciler) replaceViewByPlaceholder(ctx context.Context, o *object, name string) error {
	columns, err := r.listChildren(ctx, o.OID, classColumn)
	if err != nil {
		return err
	}
	targets := make([]string, len(columns))
	for index, column := range columns {
		columnType, err := r.formatColumnType(ctx, column, true)
		if err != nil {
			return err
		}
		targets[index] = "NULL::" + columnType + " AS " + quoteIdentifier(column.Name)
	}
	return r.exec(ctx, "CREATE OR REPLACE VIEW %s AS SELECT %s WHERE slipstream.refuse(%s)",
		name, strings.Join(targets, ", "), quoteLiteral(fmt.Sprintf("view %s is not replicated: %s", name, o.failure)))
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
	failure, err := r.attempt(ctx, func() error { return r.replaceView(ctx, o, name) })
	if o.setFailure(failure); failure == "" {
		return err
	}
	return r.replaceViewByPlaceholder(ctx, o, name)
}
