package schema

import (
	"context"
	"fmt"
	"regexp"
	"strings"

	"slipstream/internal/pgclient"
	"slipstream/internal/schema/description"
	"slipstream/internal/sqltext"
)

// tryPlaceholder leaves o without a store object if its placeholder cannot be created either.
func (r *reconciler) tryPlaceholder(ctx context.Context, o *object) error {
	failure, err := r.attempt(ctx, func() error { return r.createPlaceholder(ctx, o) })
	if failure != "" {
		o.setStoreOID(0)
	}
	return err
}

// createPlaceholder creates an object that raises o.failure, where the absence of o could go unnoticed.
func (r *reconciler) createPlaceholder(ctx context.Context, o *object) error {
	switch o.Class {
	case description.ClassRelation:
		return r.createPlaceholderRelation(ctx, o)
	case description.ClassFunction:
		return r.createPlaceholderFunction(ctx, o)
	case description.ClassOperator:
		return r.createPlaceholderOperator(ctx, o)
	case classOperatorClass:
		return r.createPlaceholderOperatorClass(ctx, o)
	case description.ClassCast:
		return r.createPlaceholderCast(ctx, o)
	}
	return nil
}

// formatRefusal returns the PL/pgSQL statement that raises o.failure.
func formatRefusal(o *object) string {
	return "PERFORM slipstream.refuse(" + sqltext.QuoteLiteral(fmt.Sprintf("%s %s is not replicated: %s", o.Class, o.Name, o.failure)) + ")"
}

// pseudoTypePattern matches the types that a PL/pgSQL function cannot take or return.
var pseudoTypePattern = regexp.MustCompile(`[( ]("any"|cstring|internal)($|[,)])`)

// formatRefusalBody returns the end of a CREATE FUNCTION statement whose function raises o.failure.
func formatRefusalBody(o *object) string {
	if pseudoTypePattern.MatchString(o.Parameters) {
		// A call fails on the setting, whose value is checked only then and appears in the error. internal_in always fails too.
		return "LANGUAGE internal AS 'internal_in' SET default_tablespace = " + sqltext.QuoteLiteral(string(o.Class)+" is not replicated: see slipstream status")
	}
	return "LANGUAGE plpgsql AS " + sqltext.QuoteLiteral("BEGIN "+formatRefusal(o)+"; END")
}

// getRefusalFunctionName names the function behind the placeholder of an aggregate or operator.
func getRefusalFunctionName(o *object) string {
	return fmt.Sprintf("slipstream.refuse_%s_%d", o.Class, o.OID)
}

// createPlaceholderFunction keeps calls from resolving to another overload.
func (r *reconciler) createPlaceholderFunction(ctx context.Context, function *object) error {
	name, err := r.getQualifiedName(ctx, function)
	if err != nil {
		return err
	}
	if function.Kind == "a" {
		err = r.createPlaceholderAggregate(ctx, function, name)
	} else {
		err = r.exec(ctx, "CREATE %s %s%s %s", choose(function.Kind == "p", "PROCEDURE", "FUNCTION"), name, function.Parameters, formatRefusalBody(function))
	}
	if err != nil {
		return err
	}
	return r.finishCreation(ctx, function)
}

// createPlaceholderAggregate uses one function for the transition and the result, so it also fails without input rows.
func (r *reconciler) createPlaceholderAggregate(ctx context.Context, aggregate *object, name string) error {
	arguments, result, _ := strings.Cut(strings.TrimPrefix(aggregate.Parameters, "("), ") RETURNS ")
	allArguments := strings.Trim(strings.Replace(arguments, "ORDER BY", ",", 1), " ,")
	return r.exec(ctx, `CREATE FUNCTION %[1]s(%[2]s%[3]s) RETURNS %[2]s %[4]s;
		CREATE AGGREGATE %[5]s(%[6]s) (STYPE = %[2]s, SFUNC = %[1]s, FINALFUNC = %[1]s, FINALFUNC_EXTRA)`,
		getRefusalFunctionName(aggregate), result, choose(arguments == "", "", ", "+allArguments), formatRefusalBody(aggregate),
		name, choose(arguments == "", "*", allArguments))
}

// createPlaceholderOperator keeps expressions from resolving to another overload.
func (r *reconciler) createPlaceholderOperator(ctx context.Context, operator *object) error {
	schema, err := r.getSchemaName(ctx, operator.Schema)
	if err != nil {
		return err
	}
	function := getRefusalFunctionName(operator)
	if err := r.exec(ctx, "CREATE FUNCTION %s%s %s", function, operator.Parameters, formatRefusalBody(operator)); err != nil {
		return err
	}
	operands, err := pgclient.QueryValue[string](ctx, r.conn, `
		SELECT concat(CASE pronargs WHEN 2 THEN concat('LEFTARG = ', proargtypes[0]::regtype, ', ') END, 'RIGHTARG = ', proargtypes[pronargs - 1]::regtype)
		FROM pg_proc WHERE oid = $1::text::regproc`, function)
	if err != nil {
		return err
	}
	if err := r.exec(ctx, "CREATE OPERATOR %s.%s (FUNCTION = %s, %s)", schema, operator.Name, function, operands); err != nil {
		return err
	}
	return r.finishCreation(ctx, operator)
}

// createPlaceholderRelation creates a relation with o's name and columns that raises o.failure.
func (r *reconciler) createPlaceholderRelation(ctx context.Context, o *object) error {
	name, err := r.getQualifiedName(ctx, o)
	if err != nil {
		return err
	}
	if o.Kind == description.KindView {
		err = r.replaceViewByPlaceholder(ctx, o, name)
	} else if o.isTable() {
		err = r.createPlaceholderTable(ctx, o, name)
	} else {
		return pgclient.UnsupportedError(o.failure)
	}
	if err != nil {
		return err
	}
	return r.finishCreation(ctx, o)
}

func (r *reconciler) createPlaceholderTable(ctx context.Context, o *object, name string) error {
	columns, err := r.listChildren(ctx, o.OID, description.ClassColumn)
	if err != nil {
		return err
	}
	clauses := make([]string, len(columns))
	for index, column := range columns {
		columnType, err := r.formatColumnType(ctx, column, true)
		if err != nil {
			return err
		}
		clauses[index] = sqltext.QuoteIdentifier(column.Name) + " " + columnType
	}
	return r.exec(ctx, "CREATE TABLE %s (%s)", name, strings.Join(clauses, ", "))
}
