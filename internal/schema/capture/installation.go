package capture

import (
	"regexp"
	"strings"
	"sync"
)

// versionHashSQL aggregates the rows of sql/installed_objects.sql into a number that any new row version changes.
const versionHashSQL = "sum(hashint8extended(oid::bigint, row_xmin::text::bigint))"

var (
	listInstalledTables    = newNameLister(`CREATE (?:UNLOGGED )?TABLE IF NOT EXISTS (slipstream\.\w+)`)
	listInstalledFunctions = newNameLister(`CREATE OR REPLACE FUNCTION slipstream\.(\w+)`)
)

// earlierFunctions are those that only earlier releases have created.
const earlierFunctions = "describe_bare_table, sample_zone, digest_all_zones, digest_stemmers, sort_texts, digest_text_functions, capture_untriggered, " +
	"describe_labels, get_request_lock_class, is_user_function, list_calls, list_unpublish_requests, unpublish_requested_tables, " +
	"describe_storage, is_rebuilt_since, precedes_rewrite, has_host_rules_table, store_host_rules, load_host_rules, has_edited_host_rules, " +
	"remove_comments, resolve_relation, get_running_statements, is_full_identity_requested, inspect_replica_identities, " +
	"repeat_access, audit_rewritten_tables, inspect_rewritten_tables, prepare_grant"

// newNameLister returns a function that lists, with commas, what the group of pattern matches in the scripts of InstallSQL.
func newNameLister(pattern string) func() string {
	return sync.OnceValue(func() string {
		var names []string
		for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(readSQL(primaryScripts...), -1) {
			names = append(names, match[1])
		}
		return strings.Join(names, ", ")
	})
}

// expandInstallation expands the placeholders that stand for what InstallSQL creates. Each text can contain the later placeholders.
func expandInstallation(script string) string {
	for _, placeholder := range [][2]string{
		{"/* uninstall */", readSQL("primary_uninstall")},
		{"/* reject dependents */", readSQL("reject_dependents")},
		{"/* reject running dump */", readSQL("reject_running_dump")},
		{"/* deactivate */", DeactivateSQL()},
		{"/* has foreign schema */", readSQL("has_foreign_schema")},
		{"/* is restored schema */", IsRestoredSchemaSQL()},
		{"/* find alteration */", readSQL("find_alteration")},
		{"/* installed objects */", readSQL("installed_objects")},
		{"/* installed tables */", listInstalledTables()},
		{"/* installed functions */", listInstalledFunctions()},
		{"/* earlier functions */", earlierFunctions},
		{"/* version hash */", versionHashSQL},
	} {
		script = strings.ReplaceAll(script, placeholder[0], placeholder[1])
	}
	return script
}

// DeactivateSQL returns the first part of UninstallSQL, which drops the event triggers and the publications.
func DeactivateSQL() string { return readSQL("primary_deactivate") }

// RejectDependentsSQL returns a statement that fails, with their names, if UninstallSQL would because of a user's objects.
func RejectDependentsSQL() string {
	return expandInstallation("DO $$ BEGIN /* reject dependents */ END $$")
}

// RejectRunningDumpSQL returns a statement that fails with lock_not_available while a dump has locked Slipstream's tables.
func RejectRunningDumpSQL() string {
	return expandInstallation("DO $$ BEGIN /* reject running dump */ END $$;")
}

// HasForeignSchemaSQL returns a condition that holds if the schema slipstream is a user's. It does not need InstallSQL.
func HasForeignSchemaSQL() string { return expandInstallation("/* has foreign schema */") }

// IsRestoredSchemaSQL returns a condition on the row n of pg_namespace, under which InstallSQL replaces another role's schema slipstream.
func IsRestoredSchemaSQL() string { return readSQL("is_restored_schema") }

// StateSQL returns a query on the primary with one row. Its column interruption says why a commit in the query's snapshot
// may not have been captured, and is NULL otherwise. is_modified says that one of set-up's objects has changed, if only harmlessly.
// The query fails if a table that it reads is missing. It needs the search_path pg_catalog.
func StateSQL() string {
	return expandInstallation(`
		SELECT is_modified, coalesce((SELECT min(reason) FROM slipstream.capture_gap WHERE end_position IS NULL),
			CASE WHEN is_modified THEN (SELECT min(description) FROM (/* find alteration */) a) END) AS interruption
		FROM (SELECT ARRAY(SELECT version_hash FROM slipstream.installation) <> ARRAY(SELECT /* version hash */ FROM (/* installed objects */) o)
			OFFSET 0) m(is_modified)`)
}
