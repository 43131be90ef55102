package gateway

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"

	"slipstream/internal/gateway/statement"
	"slipstream/internal/pgwire"
	"slipstream/internal/sqltext"
)

// pg_dump is recognized by its queries, whatever its application_name. It reads the catalogs with simple queries in one transaction.
// A dump of data succeeds if all its tables are readable. One of the schema is refused unless it equals the primary's.

// PrimaryReader answers what the change log does not carry. Its methods may be called concurrently.
type PrimaryReader interface {
	// ListDumpOmissions returns the value of slipstream_store.dump_omissions, which slipstream.check_schema_dump reads.
	ListDumpOmissions(ctx context.Context) (string, error)
	// CopySequences gives the store's sequences values that the primary has had since the call began.
	// It returns a reason in ASCII for each one that has received none, by its OID in the store.
	CopySequences(ctx context.Context) (reasons map[uint32]string, err error)
}

// dumpStartPrefix starts the query of the schemas, which precedes all others that this file looks for.
const dumpStartPrefix = "SELECT n.tableoid, n.oid, n.nspname, "

// dumpEdits each replace the first match in a query that contains their marker.
var dumpEdits = []struct{ marker, original, replacement string }{
	// pg_dump skips a schema with the prefix pg_.
	{dumpStartPrefix, "n.nspname, ", "CASE n.nspname WHEN 'slipstream' THEN 'pg_slipstream_store' ELSE n.nspname END AS nspname, "},
	{" AS owning_tab", "c.relkind, ", "slipstream.get_primary_kind(c.oid, c.relkind) AS relkind, "},
	// pg_dump omits the rows of unlogged tables on a standby.
	{" AS owning_tab", "c.relpersistence, ", "CASE WHEN slipstream.is_unlogged(c.oid) THEN 'u' ELSE c.relpersistence END AS relpersistence, "},
	// Before version 18, pg_dump looks for foreign keys only on a table with triggers. They also order the tables of a dump of data.
	{" AS owning_tab", "c.relhastriggers, ", "true AS relhastriggers, "},
	// The replica chooses the storage parameters of its tables.
	{" AS owning_tab", "array_remove(c.reloptions,", "array_remove(CASE c.relkind WHEN 'v' THEN c.reloptions END,"},
	{" AS owning_tab", "tc.reloptions AS", "NULL AS"},
	// pg_dump then queries the defaults of every table whose definition it dumps. It may have no other query that a dump of data lacks.
	{"a.attisdropped,", "a.atthasdef,", "true AS atthasdef,"},
	// See schemaProbeSQL. The first form is that of pg_dump 14.
	{typesQueryMarker, " t.typtype, t.typisdefined", fmt.Sprintf(schemaProbeSQL, "t") + "t.typisdefined"},
	{typesQueryMarker, " typtype, typisdefined", fmt.Sprintf(schemaProbeSQL, "pg_type") + "typisdefined"},
	{typesQueryMarker, " AS isarray FROM pg_type t ", " AS isarray FROM " + probedTypesSQL + " t "},
	{typesQueryMarker, " AS isarray FROM pg_type", " AS isarray FROM " + probedTypesSQL + " pg_type"},
	// With --create and in an archive, pg_dump writes the definition of the database.
	{databaseQueryMarker, "shobj_description(oid, 'pg_database')", "slipstream.get_primary_dump_field('database') ->> 'description'"},
	{databaseQueryMarker, "SELECT tableoid, ", "SELECT 'pg_database'::regclass::oid AS tableoid, "},
	{databaseQueryMarker, "FROM pg_database ", "FROM slipstream.list_dumped_databases() "},
	{"setconfig", "FROM pg_db_role_setting", "FROM slipstream.list_dumped_settings()"},
}

// schemaProbeSQL presents one array type of each schema that has a table as a domain. pg_dump writes nothing for an array type,
// but it queries a domain's constraints if it dumps the schema's objects. So tables without that query mean --table.
// The queries of the options' patterns cannot tell, because --exclude-table and --exclude-table-data send the same one.
const schemaProbeSQL = ` CASE WHEN %[1]s.oid IN (
	SELECT DISTINCT ON (r.typnamespace) r.typarray FROM pg_catalog.pg_type r JOIN pg_catalog.pg_class c ON c.oid = r.typrelid
	WHERE c.oid >= 16384 AND c.relkind <> 'c' AND r.typarray <> 0 AND (c.tableoid, c.oid) NOT IN (
		SELECT classid, objid FROM ONLY pg_catalog.pg_depend WHERE deptype = 'e')) THEN 'd' ELSE %[1]s.typtype END AS typtype, `

const probedTypesSQL = "(SELECT tableoid, * FROM pg_catalog.pg_type UNION ALL SELECT 'pg_catalog.pg_type'::regclass::oid, * FROM slipstream.list_probe_types())"

// initialPrivilegesPattern matches the uses of pg_init_privs, which pg_dump 14 joins in many queries.
var initialPrivilegesPattern = regexp.MustCompile(`(FROM|JOIN) pg_init_privs\b`)

// standaloneScope stands for the objects that belong to no relation, among the OIDs that slipstream.check_schema_dump takes.
const standaloneScope = "0"

const (
	defaultsQueryMarker          = " AS adsrc"
	typesQueryMarker             = " AS isarray"
	domainConstraintsQueryMarker = "WHERE contypid = "
	databaseQueryMarker          = "pg_encoding_to_char(encoding) AS encoding"
)

// schemaDumpMarkers occur only in the queries for the definitions of objects.
var schemaDumpMarkers = []string{
	defaultsQueryMarker, "funciargs", "typdefaultbin", "enumlabel", "rngsubtype", "atttypdefn", "getColumnACLs", "pg_sequence WHERE",
}

// dumpedTablesPattern matches the OIDs in the query of defaults. pg_dump 14 has one for each table.
var dumpedTablesPattern = regexp.MustCompile(`'\{?([0-9,]+)\}?'::pg_catalog\.oid`)

// dumpState belongs to the transaction of a pg_dump.
type dumpState struct {
	block *block
	// hasAskedPrimary is set by the first query that needs ListDumpOmissions, and hasPrimaryAnswer if that has succeeded.
	hasAskedPrimary, hasPrimaryAnswer bool
	// hasCurrentDefinitions is set once checkDumpedDefinitions has succeeded.
	hasCurrentDefinitions bool
	// isSchemaDump is set by the first query of a definition.
	isSchemaDump bool
	// skipsSchemas is set from the query with schemaProbeSQL until pg_dump reacts to it.
	skipsSchemas bool
}

// findUncheckedScopes returns the parts of the dump that an edited query reveals, for slipstream.check_schema_dump.
func (d *dumpState) findUncheckedScopes(sql string) (scopes []string) {
	if strings.Contains(sql, typesQueryMarker) {
		d.skipsSchemas = strings.Contains(sql, "END AS typtype")
	} else if strings.Contains(sql, domainConstraintsQueryMarker) {
		d.skipsSchemas = false
	}
	if match := dumpedTablesPattern.FindStringSubmatch(sql); match != nil && strings.Contains(sql, defaultsQueryMarker) {
		if scopes = []string{match[1]}; !d.isSchemaDump && !d.skipsSchemas {
			scopes = append(scopes, standaloneScope)
		}
	} else if !d.isSchemaDump && slices.ContainsFunc(schemaDumpMarkers, func(marker string) bool { return strings.Contains(sql, marker) }) {
		scopes = []string{standaloneScope}
	}
	d.isSchemaDump = d.isSchemaDump || scopes != nil
	return scopes
}

// prepareDumpStatement edits a simple query if it is pg_dump's. It queues what has to precede the query, and reports false after a failure.
func (s *session) prepareDumpStatement(next *statement.Statement) bool {
	if strings.HasPrefix(next.Text, dumpStartPrefix) && s.block.Load().hasTransactionSnapshot() && s.hasDumpSettings() {
		s.dump = dumpState{block: s.block.Load()}
		s.backend.queueCommand(command{sql: "SET LOCAL slipstream_store.shows_catalogs = on"}, responseDiscard)
	} else if s.dump.block == nil || s.dump.block != s.block.Load() {
		s.dump = dumpState{}
		return !s.hasError
	} else if isUserObjectQuery(next.Text) {
		return true
	}
	for _, edit := range dumpEdits {
		if strings.Contains(next.Text, edit.marker) {
			next.Text = strings.Replace(next.Text, edit.original, edit.replacement, 1)
		}
	}
	next.Text = initialPrivilegesPattern.ReplaceAllString(next.Text, "$1 slipstream.list_dumped_initial_privileges()")
	scopes := s.dump.findUncheckedScopes(next.Text)
	needsOmissions := scopes != nil || strings.Contains(next.Text, databaseQueryMarker) || strings.Contains(next.Text, typesQueryMarker)
	if needsOmissions && !s.dump.hasAskedPrimary && !s.queueDumpOmissions() {
		return false
	}
	if scopes == nil {
		return true
	} else if !s.dump.hasPrimaryAnswer {
		return s.check(convertError(pgwire.NewError(pgerrcode.ObjectNotInPrerequisiteState,
			"a replica cannot tell whether a schema dump would be complete, because the primary does not answer; its log has the error")))
	}
	if !s.dump.hasCurrentDefinitions && !s.check(s.checkDumpedDefinitions()) {
		return false
	}
	s.backend.queueCommand(command{sql: fmt.Sprintf("SELECT slipstream.check_schema_dump('{%s}')", strings.Join(scopes, ","))}, responseDiscard)
	return true
}

// isUserObjectQuery reports whether sql names a user's table or column, which could contain a marker.
func isUserObjectQuery(sql string) bool {
	return strings.HasPrefix(sql, "COPY ") || strings.HasPrefix(sql, "LOCK ") || strings.HasPrefix(sql, "DECLARE ") ||
		strings.HasPrefix(sql, "SELECT last_value")
}

// queueDumpOmissions fails only if the statement is canceled, because a dump of data does not need the primary's answer.
func (s *session) queueDumpOmissions() bool {
	var omissions string
	if err := s.runWait(func(ctx context.Context) (err error) {
		omissions, err = s.server.config.Primary.ListDumpOmissions(ctx)
		s.dump.hasAskedPrimary, s.dump.hasPrimaryAnswer = true, err == nil
		return context.Cause(ctx)
	}); err != nil {
		return s.check(convertError(err))
	}
	if s.dump.hasPrimaryAnswer {
		s.backend.queueCommand(command{sql: "SET LOCAL slipstream_store.dump_omissions = " + sqltext.QuoteLiteral(omissions)}, responseDiscard)
	}
	return true
}
