package capture

import (
	"context"
	"embed"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/schema/script"
	"slipstream/internal/storedvalue"
)

//go:embed sql
var sqlFiles embed.FS

// readSQL returns scripts that need none of the installed functions in place of a query.
func readSQL(names ...string) string { return readAssumingSQL(false, names...) }

// readAssumingSQL is readSQL for a primary whose next relay has the WAL source, or the other one.
func readAssumingSQL(isSourceWAL bool, names ...string) string {
	return expandSQL(names, "/* managed tables */", readExtensionSQL("managed_tables"),
		"/* is convertible table */", readExtensionSQL("convertible_table"), "/* has previous decoder */", "false",
		"/* allows wal-only tables */", fmt.Sprintf("(%t AND %s)", isSourceWAL, script.Read(sqlFiles, "has_no_pgoutput_relay")),
		"/* is in wrong publication */", "false", "/* t is stored array */", storedvalue.ArrayCondition, "/* t is stored type */", "false")
}

// readInstallationSQL keeps the queries about extensions out of the plans of eligibility.sql, which each command executes several times.
func readInstallationSQL() string {
	return expandSQL(primaryScripts, "/* managed tables */", "SELECT * FROM slipstream.list_managed_relations($1)",
		"/* is convertible table */", "slipstream.is_convertible_table(c.oid)", "/* has previous decoder */", "slipstream.has_previous_decoder()",
		"/* allows wal-only tables */", "slipstream.allows_wal_only_tables()",
		"/* is in wrong publication */", "slipstream.is_in_wrong_publication(c.oid, identity.is_full)",
		"/* t is stored array */", "(t.oid >= 16384 AND slipstream.is_stored_array(t.oid))", "/* t is stored type */", "slipstream.is_stored_type(t.oid)")
}

func readExtensionSQL(name string) string {
	passive := strings.NewReplacer("/* passive extensions */", script.Read(sqlFiles, "passive_extensions"))
	return passive.Replace(strings.ReplaceAll(script.Read(sqlFiles, name), "/* hooking extensions */", script.Read(sqlFiles, "hooking_extensions")))
}

// expandSQL takes the placeholders of eligibility.sql that depend on the installation, each followed by its text.
func expandSQL(names []string, replacements ...string) string {
	publications, staging := strings.Join(OwnPublicationNames, ", "), strings.Join(listStagingPublications(), ", ")
	eligibility := script.Read(sqlFiles, "eligibility")
	expanded := strings.NewReplacer("/* eligibility query */", eligibility,
		"/* replica identity query */", script.Read(sqlFiles, "replica_identity")).Replace(script.Read(sqlFiles, names...))
	return strings.NewReplacer(append(replacements, "/* publications */", publications, "/* staging publications */", staging,
		"/* generated publications */", strings.Join(GeneratedPublicationNames, ", "),
		"/* user triggers */", script.Read(sqlFiles, "user_triggers"),
		"/* wal publication */", WALPublicationName, "/* has no pgoutput relay */", script.Read(sqlFiles, "has_no_pgoutput_relay"),
		"/* managed tables query */", readExtensionSQL("managed_tables"), "/* hooking extensions */", readExtensionSQL("hooking_extensions"),
		"/* convertible table condition */", readExtensionSQL("convertible_table"),
		"/* access catalogs */", strings.Join(AccessCatalogs, ","),
		"/* publication oids */", "ARRAY(SELECT oid FROM pg_catalog.pg_publication WHERE pubname = ANY ('{"+publications+"}'))",
		"/* staging versions */", "SELECT ARRAY(SELECT (oid, xmin) FROM pg_publication WHERE pubname = ANY ('{"+staging+"}') ORDER BY oid)::text",
	)...).Replace(expandIdentity(expanded, eligibility))
}

// primaryScripts make up InstallSQL. The event triggers fire during an upgrade, so a script precedes those that call its functions.
var primaryScripts = []string{
	"primary_prepare", "primary_common", "primary_query", "primary_grant_lock", "primary_command", "primary_lock", "primary_snapshot", "primary_commit",
	"constants", "xml_constants", "tsquery_constants", "deparse", "bindings",
	"expression_trees", "libraries", "extension_members", "primary_extension", "primary_domain", "primary_range", "primary_version",
	"settings", "primary_role_settings", "primary_undescribed", "primary_configuration", "primary_builtin_privileges",
	"primary_constraints", "primary_managed",
	"primary_describe", "primary_repeat", "primary_seed", "primary_materialized_view", "primary_wal_only", "primary_publication", "primary_staging", "primary_type_change", "primary_grant", "primary_inspect",
	"primary_partitions", "primary_unreported", "primary_identity", "primary_trigger",
	"primary_concurrent", "primary_guard", "primary_restore", "primary_start", "primary_access", "primary_untriggered", "primary_audit", "primary_probe",
	"primary_upgrade", "primary_activate",
}

// InstallSQL returns the idempotent script that creates or repairs the schema slipstream, the publication and the
// event triggers on the primary. It runs in one transaction, and leaves transaction-local settings behind.
func InstallSQL() string {
	return "SET LOCAL check_function_bodies = off;\nSET LOCAL search_path = pg_catalog, pg_temp;\nSET LOCAL quote_all_identifiers = off;\n" +
		"SET LOCAL slipstream.is_own_command = on;\n" + expandInstallation(readInstallationSQL())
}

// UninstallSQL returns the idempotent script that undoes InstallSQL, except that it leaves the schema.
func UninstallSQL() string {
	return expandInstallation(readSQL("primary_uninstall")) + `DO $$ BEGIN EXECUTE (
		SELECT pg_catalog.concat(pg_catalog.string_agg(pg_catalog.format('ALTER MATERIALIZED VIEW %s REPLICA IDENTITY DEFAULT', oid::pg_catalog.regclass), ';'))
		FROM pg_catalog.pg_class WHERE relkind = 'm' AND relreplident = 'f' AND pg_catalog.pg_has_role(relowner, 'USAGE')); END $$;`
}

// SuppressUserTriggers returns statements for one transaction, with commands around them that keep the user's event triggers from firing.
// It needs the search_path pg_catalog.
func SuppressUserTriggers(statements string) string {
	return strings.Replace(readSQL("suppress_user_triggers"), "/* script */", statements, 1)
}

// IneligibleTable is a table of the primary that cannot be replicated.
type IneligibleTable struct {
	// Name is quoted and schema-qualified.
	Name string
	// Reason is for people. Only Cause may decide anything.
	Reason string
	Cause  RefusalCause
}

// RefusalCause is the code of a refusal in sql/eligibility.sql.
type RefusalCause string

// The causes that Go code tells apart.
const (
	CauseManaged           RefusalCause = "managed_by_extension"
	CauseConvertible       RefusalCause = "convertible_table"
	CauseOwner             RefusalCause = "owner"
	CauseSchema            RefusalCause = "schema"
	CauseUnpopulated       RefusalCause = "unpopulated"
	CauseUnlogged          RefusalCause = "unlogged"
	CauseGeneratedIdentity RefusalCause = "generated_identity"
	CauseNoKey             RefusalCause = "no_key"
	CauseUnusableKey       RefusalCause = "unusable_key"
	CauseImplicitCast      RefusalCause = "implicit_cast"
)

// tableNameSQL is the qualified name of the table listed.oid. It reads the query's snapshot, which can have a dropped table.
const tableNameSQL = `(SELECT format('%I.%I', nspname, relname) FROM pg_catalog.pg_class c
	JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace WHERE c.oid = listed.oid)`

// ListIneligibleTables returns the tables that cannot be replicated. isSourceWAL applies to the next relay.
// It does not need InstallSQL.
func ListIneligibleTables(ctx context.Context, primary *pgx.Conn, isSourceWAL bool) ([]IneligibleTable, error) {
	oids, err := listUserRelations(ctx, primary)
	if err != nil {
		return nil, err
	}
	rows, _ := primary.Query(ctx, `
		SELECT `+tableNameSQL+`, reason, cause
		FROM (`+readAssumingSQL(isSourceWAL, "eligibility")+`) listed WHERE reason IS NOT NULL ORDER BY 1`, oids) // CollectRows returns the error.
	tables, err := pgx.CollectRows(rows, pgx.RowToStructByPos[IneligibleTable])
	if err != nil {
		return nil, fmt.Errorf("check which tables can be replicated: %w", err)
	}
	return tables, nil
}

func listUserRelations(ctx context.Context, primary *pgx.Conn) ([]uint32, error) {
	rows, _ := primary.Query(ctx, `
		SELECT c.oid FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace
		WHERE c.oid >= 16384 AND relpersistence <> 't' AND nspname NOT IN ('slipstream', 'information_schema')`) // CollectRows returns the error.
	oids, err := pgx.CollectRows(rows, pgx.RowTo[uint32])
	if err != nil {
		return nil, fmt.Errorf("list the primary's tables: %w", err)
	}
	return oids, nil
}
