package schema

import (
	"cmp"
	"context"
	"fmt"
	"regexp"
	"strings"

	"slipstream/internal/pgclient"
)

// newKeywordPatterns match the identifiers that a major version has turned into keywords, where the
// text then still parses but has another meaning.
var newKeywordPatterns = map[int]*regexp.Regexp{
	16: regexp.MustCompile(`(?i)[^\w."'](system_user\b|json_array(?:agg)?\s*\()`),
	17: regexp.MustCompile(`(?i)[^\w."'](json_(?:exists|query|scalar|serialize|value)\s*\()`),
}

// stringBodyMarker precedes a function's body in the result of pg_get_functiondef, if that is a string.
const stringBodyMarker = "\nAS $"

func (o *object) hasStringBody() bool { return strings.Contains(o.Create, stringBodyMarker) }

// freshnessClausePattern matches a SET clause, in the result of pg_get_functiondef, of one of the gateway's settings.
var freshnessClausePattern = regexp.MustCompile(`(?im)^ SET "slipstream\.`)

// checkFunction fails for a freshness requirement that the gateway would not see, and if the store's
// version would read a name in a function's string body as a keyword.
// Such a body has no bindings, because it is parsed when it is called.
func (s session) checkFunction(function *object) error {
	header, body, _ := strings.Cut(function.Create, stringBodyMarker)
	if freshnessClausePattern.MatchString(header) {
		return pgclient.UnsupportedError("a SET clause cannot state a freshness requirement; call set_config in its body instead")
	}
	for version := function.MajorVersion + 1; function.MajorVersion != 0 && version <= s.getMajorVersion(); version++ {
		if pattern := newKeywordPatterns[version]; pattern != nil && pattern.MatchString(body) {
			return pgclient.UnsupportedError(fmt.Sprintf("its body contains %s, which is a keyword in this replica's PostgreSQL %d; quote or qualify that name",
				strings.TrimRight(pattern.FindStringSubmatch(body)[1], "( \t\r\n"), s.getMajorVersion()))
		}
	}
	return nil
}

// replaceFunction follows a new definition. If the store cannot create that, the function raises the reason.
func (r *reconciler) replaceFunction(ctx context.Context, function *object) error {
	const locationQuery = "SELECT coalesce(max(ctid::text), '') FROM pg_proc WHERE oid = $1"
	oldLocation, err := pgclient.QueryValue[string](ctx, r.conn, locationQuery, function.storeOID)
	if err != nil {
		return err
	}
	wasPlaceholder := function.failure != ""
	failure, err := r.attempt(ctx, func() error {
		if err := r.checkCatalogOverload(ctx, function); err != nil {
			return err
		}
		return r.execAndCheck(ctx, function, function.Create, func() error {
			if location, err := pgclient.QueryValue[string](ctx, r.conn, locationQuery, function.storeOID); err != nil || location == oldLocation {
				return cmp.Or[error](err, pgclient.UnsupportedError("its text names another function"))
			}
			return cmp.Or(r.checkFunction(function), r.checkObjectBindings(ctx, function))
		})
	})
	if function.setFailure(failure); failure == "" || wasPlaceholder {
		return err
	}
	return r.replaceFunctionByPlaceholder(ctx, function)
}

// replaceFunctionByPlaceholder finds the function by its OID, because the names in its text can be outdated.
func (r *reconciler) replaceFunctionByPlaceholder(ctx context.Context, function *object) error {
	if function.Kind == "a" {
		return pgclient.UnsupportedError(function.failure)
	}
	header, err := pgclient.QueryValue[string](ctx, r.conn, `SELECT format('%s.%I(%s)', pronamespace::regnamespace, proname, pg_get_function_arguments(oid))
		|| coalesce(' RETURNS ' || pg_get_function_result(oid), '') FROM pg_proc WHERE oid = $1`, function.storeOID)
	if err != nil {
		return err
	}
	return r.exec(ctx, "CREATE OR REPLACE %s %s %s", choose(function.Kind == "p", "PROCEDURE", "FUNCTION"), header, formatRefusalBody(function))
}
