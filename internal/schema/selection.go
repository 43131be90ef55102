package schema

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/pgclient"
	"slipstream/internal/schema/description"
	"slipstream/internal/schema/script"
	"slipstream/internal/schema/tablestate"
	"slipstream/internal/sqltext"
)

// ApplyOptions adapts a seeded store to options that may have changed, and lets the replica's own
// reader role connect. It runs outside a transaction, before readers are admitted.
func ApplyOptions(ctx context.Context, store *pgx.Conn, options Options) error {
	err := pgx.BeginFunc(ctx, store, func(pgx.Tx) error {
		if _, err := store.Exec(ctx, script.FormatSettings("SET LOCAL ", ";")); err != nil {
			return err
		}
		r := newReconciler(store, options)
		database, err := r.find(ctx, description.ObjectKey{Class: description.ClassDatabase})
		if err != nil {
			return err
		}
		if database != nil {
			r.changed = append(r.changed, database)
		}
		if err := r.compareSelection(ctx); err != nil {
			return err
		}
		if err := r.touchSettingDependentTables(ctx); err != nil {
			return err
		}
		if err := r.repairEarlierReleases(ctx); err != nil {
			return err
		}
		return r.reconcile(ctx)
	})
	if err != nil {
		return fmt.Errorf("apply the table patterns: %w", err)
	}
	return nil
}

func (o Options) hasPatterns() bool { return len(o.IncludeTables)+len(o.ExcludeTables) > 0 }

// selects reports whether the options select a table, given the names of it and its ancestors.
func (o Options) selects(schemas, names [][]byte) bool {
	matches := func(pattern string) bool { return matchLineage(pattern, schemas, names) }
	return (len(o.IncludeTables) == 0 || slices.ContainsFunc(o.IncludeTables, matches)) && !slices.ContainsFunc(o.ExcludeTables, matches)
}

// matchLineage reports whether pattern, of the form name or schema.name, matches one of names in the schema at the same index.
func matchLineage(pattern string, schemas, names [][]byte) bool {
	schemaPattern, namePattern, isQualified := strings.Cut(pattern, ".")
	if !isQualified {
		namePattern = pattern
	}
	for index, name := range names {
		if matchName(namePattern, string(name)) && (!isQualified || matchName(schemaPattern, string(schemas[index]))) {
			return true
		}
	}
	return false
}

// matchName takes pattern literally, and also as SQL would read it: Item is item, and "Item" is Item.
func matchName(pattern, name string) bool {
	identifier := strings.TrimSpace(pattern)
	if strings.HasPrefix(identifier, `"`) {
		return matchWildcards(strings.Trim(identifier, `"`), name)
	}
	return matchWildcards(pattern, name) || matchWildcards(identifier, name) ||
		utf8.ValidString(identifier) && matchWildcards(strings.ToLower(identifier), name)
}

func matchWildcards(pattern, text string) bool {
	if !strings.Contains(pattern, "*") {
		return pattern == text
	}
	pattern, text = sqltext.WidenBytes(pattern), sqltext.WidenBytes(text) // Neither need be UTF-8.
	isMatch, _ := regexp.MatchString("(?s)^"+strings.ReplaceAll(regexp.QuoteMeta(pattern), `\*`, ".*")+"$", text)
	return isMatch
}

// lineageSQL selects the schemas and names of the relation store_oid and its partitioned ancestors, in UTF-8.
const lineageSQL = `
	SELECT array_agg(slipstream.convert_to_utf8(nspname)), array_agg(slipstream.convert_to_utf8(relname))
	FROM (SELECT store_oid UNION SELECT relid FROM pg_partition_ancestors(store_oid)) a(oid)
	JOIN pg_class c ON c.oid = a.oid JOIN pg_namespace n ON n.oid = relnamespace`

func (r *reconciler) isSelected(ctx context.Context, table *object) (bool, error) {
	if !r.options.hasPatterns() {
		return true, nil
	}
	var schemas, names [][]byte
	err := r.conn.QueryRow(ctx, "SELECT l.* FROM (SELECT $1::oid) t(store_oid), LATERAL ("+lineageSQL+") l", table.storeOID).Scan(&schemas, &names)
	return r.options.selects(schemas, names), err
}

func (r *reconciler) touchReselectedTables(ctx context.Context) error {
	if r.isSeeding || !r.isSelectionStale || !r.options.hasPatterns() {
		return nil
	}
	return r.compareSelection(ctx)
}

// compareSelection touches the tables that have entered or left the selection.
func (r *reconciler) compareSelection(ctx context.Context) error {
	type selection struct {
		ID             uint32
		IsSelected     bool
		Schemas, Names [][]byte
	}
	tables, err := pgclient.QueryRows(ctx, r.conn, pgx.RowToStructByPos[selection],
		"SELECT id, is_selected, l.* FROM slipstream.table_state, LATERAL ("+lineageSQL+") l WHERE is_leaf OR cause = $1",
		tablestate.CauseDefinition) // The status of a refused partitioned table depends on the patterns too.
	for _, table := range tables {
		if table.IsSelected != r.options.selects(table.Schemas, table.Names) {
			r.touchTable(table.ID)
		}
	}
	return err
}
