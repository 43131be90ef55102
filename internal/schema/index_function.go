package schema

import (
	"cmp"
	"context"
	"fmt"
	"regexp"
	"slices"

	"slipstream/internal/pgclient"
	"slipstream/internal/schema/description"
	"slipstream/internal/sqltext"
)

// An index may call the pure functions that sql/store_index_functions.sql defines. Later DDL can change what such a function
// runs, so the same transaction of the store drops the affected indexes, and they are built again if they still qualify.

const (
	// indexBuilder starts the application_name of a session that builds any index concurrently.
	indexBuilder = "slipstream-index"
	// functionIndexBuilder is that of a session that builds one with such a function.
	functionIndexBuilder = indexBuilder + "-function"
)

// resolvedClasses have the objects that the names in a pure function can resolve to.
var resolvedClasses = []description.Class{description.ClassSchema, description.ClassExtension, description.ClassType, description.ClassFunction, description.ClassBuiltin, description.ClassCast, description.ClassOperator,
	description.ClassCollation, description.ClassDictionary, description.ClassConfiguration}

// buildCheckedIndex runs createIndex if the index's expressions may run in apply.
func (b *concurrentBuild) buildCheckedIndex(ctx context.Context, index pendingIndex) error {
	s := b.session
	operators, err := s.findIndexResolution(ctx, index.OID)
	if err != nil {
		return err
	}
	check := func(allowed userCode) error {
		return s.checkResolvedExpressions(ctx, operators, index.Expressions, index.TableName, allowed)
	}
	// With a user's schema in the search path, apply could add an overload between a check and the build.
	if err = check(noUserCode); pgclient.DescribeFailure(err) != "" || len(operators.operatorSchemas) > 0 {
		// Either the check follows the commit of dropOutdatedIndexes, or that ends this session.
		if err = s.exec(ctx, "SET application_name = %s", sqltext.QuoteLiteral(functionIndexBuilder)); err == nil {
			err = cmp.Or(s.exec(ctx, "SELECT FROM slipstream.catalog_version FOR UPDATE"), check(pureFunctions))
		}
	}
	if err == nil {
		err = b.createIndex(ctx, fmt.Sprint(buildingIndexPrefix, index.OID), index.TableName, index.Body, operators)
	}
	return cmp.Or(err, s.exec(ctx, "RESET application_name"))
}

func (s session) findIndexResolution(ctx context.Context, oid uint32) (resolution, error) {
	descriptions := newCatalog(s.conn)
	index, err := descriptions.find(ctx, description.ObjectKey{Class: description.ClassIndex, OID: oid})
	if index == nil {
		return resolution{}, err
	}
	return descriptions.findTableResolution(ctx, listUnnamedOperators(index.Bindings, index.Expressions))
}

// dropOutdatedIndexes precedes reconcileTables, which creates them again.
func (r *reconciler) dropOutdatedIndexes(ctx context.Context) error {
	isAffected, err := r.hasNewRoleSchema(ctx)
	if err != nil {
		return err
	}
	isAffected = isAffected || r.canChangeResolution() || r.isStarting() // An earlier release can have accepted more functions.
	changedFunctions := []uint32{}
	for _, o := range slices.Concat(r.changed, r.dropped) {
		if o.Class == description.ClassFunction && (o.previous == nil || o.hasNewBody()) {
			changedFunctions = append(changedFunctions, o.storeOID)
		}
	}
	if !isAffected || r.isSeeding {
		return nil
	}
	if err := r.endIndexBuilds(ctx, functionIndexBuilder); err != nil {
		return err
	}
	reboundFunctions, err := r.listReboundFunctions(ctx)
	if err != nil {
		return err
	}
	return r.discardIndexes(ctx, "SELECT slipstream.list_outdated_indexes($1)", append(changedFunctions, reboundFunctions...))
}

// functionNamePattern matches the statement that creates a function, up to its list of parameters.
var functionNamePattern = regexp.MustCompile(`^(?:"[^"]*"|[^"(])*`)

// hasNewBody reports whether the statement of an existing function has changed in more than its name.
func (o *object) hasNewBody() bool {
	return functionNamePattern.ReplaceAllString(o.Create, "") != functionNamePattern.ReplaceAllString(o.previous.Create, "")
}

// hasNewRoleSchema reports whether a role has got the name of a schema, to which $user in a search path can then resolve.
func (r *reconciler) hasNewRoleSchema(ctx context.Context) (bool, error) {
	var names []string
	for _, o := range r.changed {
		if o.Class == description.ClassRole && (o.previous == nil || o.Name != o.previous.Name) {
			names = append(names, o.Name)
		}
	}
	if len(names) == 0 {
		return false, nil
	}
	return pgclient.QueryValue[bool](ctx, r.conn, "SELECT EXISTS (SELECT FROM pg_namespace WHERE nspname = ANY ($1::name[]))", names)
}

// endIndexBuilds ends the sessions whose application_name starts with namePrefix, and keeps any build from beginning before the commit.
func (s session) endIndexBuilds(ctx context.Context, namePrefix string) error {
	for {
		result, err := s.conn.Exec(ctx, `SELECT FROM slipstream.catalog_version FOR UPDATE; SELECT pg_stat_clear_snapshot();
			SELECT pg_terminate_backend(pid), pg_sleep(0.005) FROM pg_stat_get_activity(NULL)
			WHERE usesysid = quote_ident(session_user)::regrole AND starts_with(application_name, `+sqltext.QuoteLiteral(namePrefix)+")")
		if err != nil || result.RowsAffected() == 0 {
			return err
		}
	}
}
