package schema

import (
	"cmp"
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/pgclient"
	"slipstream/internal/schema/description"
)

// Deparsed text cannot name the operator of IS DISTINCT FROM, NULLIF, a simple CASE or JOIN USING, and names
// only the first one of a row comparison. The parser finds these through the search path.

// resolution says how the store finds the operators of deparsed text. The zero value uses the fixed search path.
type resolution struct {
	// operatorSchemas are the quoted schemas that follow pg_catalog in the search path.
	operatorSchemas []string
	// removesQualifiers has every operator found through the search path.
	removesQualifiers bool
}

func (r resolution) formatSearchPath() string {
	return strings.Join(slices.Concat([]string{"pg_catalog"}, r.operatorSchemas, []string{"pg_temp"}), ", ")
}

const (
	// quotedTextAlternatives make a pattern also match literals and quoted identifiers, so that it skips their content.
	quotedTextAlternatives = `'[^']*'|"[^"]*"|`
	repeatableSampleText   = ") REPEATABLE ("
)

var (
	qualifiedOperatorPattern = regexp.MustCompile(quotedTextAlternatives + `OPERATOR\((?:(?:"[^"]*")+|\w+)\.`)
	repeatableSamplePattern  = regexp.MustCompile(quotedTextAlternatives + regexp.QuoteMeta(repeatableSampleText))
)

func (r resolution) rewriteOperators(text string) string {
	if !r.removesQualifiers || len(r.operatorSchemas) == 0 {
		return text
	}
	return qualifiedOperatorPattern.ReplaceAllStringFunc(text, func(token string) string { return choose(token[0] == 'O', "OPERATOR(", token) })
}

// formatStatement sets the search path for this statement only: a user's function could capture a name in any other.
func (r resolution) formatStatement(statement string) string {
	if len(r.operatorSchemas) == 0 {
		return statement
	}
	return fmt.Sprintf("SET LOCAL search_path = %s; %s\n; SET LOCAL search_path = %s",
		r.formatSearchPath(), r.rewriteOperators(statement), resolution{}.formatSearchPath())
}

// canNeedSearchPath reports whether b is a called operator that the fixed search path does not find.
func canNeedSearchPath(b description.Binding) bool {
	return b.UseCount > 0 && b.Schema != catalogSchemaOID
}

// listResolutions returns the resolutions that can reproduce the bindings, the most likely first. The second is for
// a row comparison with operators of several schemas, and the last for a definition that was created without their schemas in its search path.
func (c *catalog) listResolutions(ctx context.Context, bindings []description.Binding) ([]resolution, error) {
	operators := slices.DeleteFunc(slices.Clone(bindings), func(b description.Binding) bool { return !canNeedSearchPath(b) })
	if len(operators) == 0 {
		return []resolution{{}}, nil
	}
	if err := c.loadBoundObjects(ctx, operators); err != nil {
		return nil, err
	}
	// The bindings of a peer's description can have outdated schemas.
	var storeOIDs []uint32
	var names, extensions []string
	for _, b := range operators {
		if described := c.objects[b.ObjectKey]; described != nil {
			storeOIDs = append(storeOIDs, described.storeOID)
		} else {
			names, extensions = append(names, b.Name), append(extensions, b.Extension)
		}
	}
	schemas, err := pgclient.QueryRows(ctx, c.conn, pgx.RowTo[string], `
		SELECT DISTINCT oprnamespace::regnamespace::text FROM pg_operator o WHERE oid = ANY ($1) OR oprname = ANY ($2::name[]) AND (
			SELECT extname FROM pg_depend JOIN pg_extension e ON e.oid = refobjid
			WHERE classid = 'pg_operator'::regclass AND objid = o.oid AND deptype = 'e') = ANY ($3::name[])
		ORDER BY 1`, storeOIDs, names, extensions)
	return []resolution{{schemas, false}, {schemas, true}, {}}, err
}

// execDeparsed runs a statement that contains deparsed text.
func (r *reconciler) execDeparsed(ctx context.Context, format string, arguments ...any) error {
	return r.exec(ctx, "%s", r.resolution.formatStatement(fmt.Sprintf(format, arguments...)))
}

// checkExpressions fails if the expressions do not parse as execDeparsed would parse them, or call user-defined code.
func (r *reconciler) checkExpressions(ctx context.Context, expressions, fromClause string) error {
	return r.checkResolvedExpressions(ctx, r.resolution, expressions, fromClause, noUserCode)
}

// findTableResolution returns the resolution for a table's expressions. One suffices, because they cannot
// contain a join, and their text shows each cast to the operand types of another operator.
func (c *catalog) findTableResolution(ctx context.Context, bindings []description.Binding) (resolution, error) {
	resolutions, err := c.listResolutions(ctx, bindings)
	if err != nil {
		return resolution{}, err
	}
	return resolution{resolutions[0].operatorSchemas, true}, nil
}

// listUnnamedOperators returns the bindings from which an index gets its resolution: none if the text of its expressions qualifies
// every call of an operator outside pg_catalog. That schema could otherwise capture a built-in name with a closer overload.
func listUnnamedOperators(bindings []description.Binding, expressions string) []description.Binding {
	var unnamedCount int
	for _, b := range bindings {
		if canNeedSearchPath(b) {
			unnamedCount += b.UseCount
		}
	}
	for _, token := range qualifiedOperatorPattern.FindAllString(expressions, -1) {
		if token[0] == 'O' && token != "OPERATOR(pg_catalog." {
			unnamedCount--
		}
	}
	return choose(unnamedCount == 0, nil, bindings)
}

// runWithResolution runs action with the resolution of findTableResolution.
func (r *reconciler) runWithResolution(ctx context.Context, bindings []description.Binding, action func() error) (err error) {
	if r.resolution, err = r.findTableResolution(ctx, bindings); err != nil {
		return err
	}
	defer func() { r.resolution = resolution{} }()
	return action()
}

// execAndCheck runs o's statement with the first resolution after which check succeeds.
func (r *reconciler) execAndCheck(ctx context.Context, o *object, statement string, check func() error) error {
	if o.hasStringBody() || !hasAliasList(statement) {
		return r.execResolutions(ctx, o, statement, check)
	}
	failure, err := r.attempt(ctx, func() error { return r.execResolutions(ctx, o, statement, check) })
	if failure == "" {
		return err
	}
	completed, err := r.completeColumnAliases(ctx, statement)
	if err != nil || completed == statement {
		return cmp.Or[error](err, pgclient.UnsupportedError(failure))
	}
	return r.execResolutions(ctx, o, completed, check)
}

func (r *reconciler) execResolutions(ctx context.Context, o *object, statement string, check func() error) error {
	if err := checkDefinitionText(statement); err != nil {
		return err
	}
	if !o.hasStringBody() && slices.Contains(repeatableSamplePattern.FindAllString(statement, -1), repeatableSampleText) {
		return pgclient.UnsupportedError("TABLESAMPLE with REPEATABLE selects rows by their pages, which differ from the primary's")
	}
	resolutions, err := r.listResolutions(ctx, o.Bindings)
	if err != nil {
		return err
	}
	var firstFailure string
	for _, candidate := range resolutions {
		if candidate.removesQualifiers && o.hasStringBody() {
			continue
		}
		run := func() error {
			parse := func() error { return r.exec(ctx, "%s", candidate.formatStatement(statement)) }
			if err := r.runWithDeclaredKeys(ctx, o.Bindings, statement, parse); err != nil {
				return err
			}
			return check()
		}
		if len(resolutions) == 1 {
			return run()
		}
		failure, err := r.attempt(ctx, run)
		if failure == "" {
			return err
		}
		firstFailure = cmp.Or(firstFailure, failure)
	}
	return pgclient.UnsupportedError(firstFailure)
}
