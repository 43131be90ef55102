package setup

import (
	"context"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/primary/slot"
	"slipstream/internal/schema/capture"
)

// userTablesSQL selects the logged tables that a publication could hold, as c.
const userTablesSQL = `FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
	WHERE c.relkind = 'r' AND c.relpersistence = 'p' AND n.nspname NOT IN ('pg_catalog', 'information_schema', 'slipstream')`

// catalogChecks are queries that return the message and the fix of each problem.
var catalogChecks = []struct {
	severity Severity
	sql      string
}{
	{SeverityError, `
		SELECT 'the database lacks the language plpgsql, which set-up needs', 'CREATE EXTENSION plpgsql;'
		WHERE NOT EXISTS (SELECT FROM pg_language WHERE lanname = 'plpgsql')`},
	{SeverityError, `
		SELECT format('database %s cannot be replicated, because a store has its own', current_database()), 'Name another database in the DSN.'
		WHERE current_database() IN ('template0', 'template1')`},
	{SeverityWarning, `
		SELECT 'event_triggers is off for some sessions, so their DDL makes replicas seed again',
		       'Remove the setting from the server, the database and the roles.'
		WHERE NOT current_setting('event_triggers', true)::boolean OR EXISTS (SELECT FROM pg_db_role_setting, unnest(setconfig) setting
		    WHERE setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
		      AND CASE WHEN starts_with(setting, 'event_triggers=') THEN NOT split_part(setting, '=', 2)::boolean END)`},
	// Managed services grant event triggers to an administrator role in place of superusers.
	{SeverityError, `
		SELECT format('role %I is not a superuser, but set-up creates event triggers and reads pg_authid', current_user),
		       format('ALTER ROLE %I SUPERUSER; on a managed service, grant its administrator role.', current_user)
		WHERE NOT EXISTS (SELECT FROM pg_roles WHERE rolname = current_user AND rolsuper
		    OR rolname IN ('rds_superuser', 'cloudsqlsuperuser', 'alloydbsuperuser', 'azure_pg_admin', 'neon_superuser')
		       AND pg_has_role(oid, 'USAGE'))`},
	{SeverityError, `
		SELECT format('role %I may not create the schema and the publication in database %I', current_user, current_database()),
		       format('GRANT CREATE ON DATABASE %I TO %I;', current_database(), current_user)
		WHERE NOT has_database_privilege(current_database(), 'CREATE')`},
	{SeverityError, `
		SELECT format('role %I cannot publish the %s tables of role %s', current_user, count(*), c.relowner::regrole),
		       format('GRANT %s TO %I;', c.relowner::regrole, current_user)
		` + userTablesSQL + ` AND NOT pg_has_role(c.relowner, 'USAGE') AND NOT (SELECT rolsuper FROM pg_roles WHERE oid = c.relowner) GROUP BY c.relowner`},
	// A managed service's own superuser owns the tables of extensions, and its role is never granted.
	{SeverityWarning, `
		SELECT format('role %I cannot publish the tables of the superuser %s, so reading them on a replica is an error: %s',
		           current_user, c.relowner::regrole, string_agg(format('%I.%I', nspname, relname), ', ' ORDER BY nspname, relname)),
		       'Give them another owner, or read them from the primary.'
		` + userTablesSQL + ` AND NOT pg_has_role(c.relowner, 'USAGE') AND (SELECT rolsuper FROM pg_roles WHERE oid = c.relowner) GROUP BY c.relowner`},
	{SeverityWarning, `
		SELECT format('role %I lacks USAGE on schema %I, so it can neither publish, copy nor unpublish its %s tables', current_user, nspname, count(*)),
		       format('GRANT USAGE ON SCHEMA %I TO %I;', nspname, current_user)
		` + userTablesSQL + ` AND pg_has_role(c.relowner, 'USAGE') AND NOT has_schema_privilege(n.oid, 'USAGE') GROUP BY nspname`},
	{SeverityError, `
		SELECT format('row-level security hides rows of table %s from role %I, so it cannot be copied', c.oid::regclass, current_user),
		       format('ALTER ROLE %I BYPASSRLS;', current_user)
		` + userTablesSQL + ` AND pg_has_role(c.relowner, 'USAGE') AND row_security_active(c.oid)`},
	{SeverityWarning, `
		SELECT format('role %I does not bypass row-level security, so a table with FORCE ROW LEVEL SECURITY cannot be copied or verified', current_user),
		       format('ALTER ROLE %I BYPASSRLS;', current_user)
		FROM pg_roles WHERE rolname = current_user AND NOT rolsuper AND NOT rolbypassrls`},
	{SeverityWarning, `
		SELECT format('role %I cannot read pg_authid, so the primary''s roles cannot log in to replicas', current_user),
		       'Start replicas with --reader-password-file, and connect as slipstream_reader.'
		WHERE NOT has_table_privilege('pg_authid', 'SELECT')`},
	{SeverityError, `
		SELECT format('schema slipstream exists and belongs to role %I, which could forge heartbeats', r.rolname),
		       'ALTER SCHEMA slipstream RENAME TO another_name;'
		FROM pg_namespace n JOIN pg_roles r ON r.oid = n.nspowner
		WHERE n.nspname = 'slipstream' AND r.rolname <> current_user AND NOT r.rolsuper
		  AND NOT (pg_has_role(r.oid, 'USAGE') AND ` + capture.IsRestoredSchemaSQL() + ")"},
	{SeverityError, `
		SELECT 'schema slipstream has objects that set-up did not create', 'ALTER SCHEMA slipstream RENAME TO another_name;'
		WHERE ` + capture.HasForeignSchemaSQL()},
	{SeverityError, `
		SELECT format('a publication named %s exists, but set-up did not create it', pubname),
		       format('ALTER PUBLICATION %s RENAME TO another_name;', pubname)
		FROM pg_publication WHERE ` + slot.IsOwnPublicationSQL + ` AND NOT ` + hasAllPublicationsSQL + ` AND NOT EXISTS (
		    SELECT FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace WHERE n.nspname = 'slipstream' AND c.relname = 'heartbeat')`},
	{SeverityWarning, `
		SELECT format('publication %I is FOR ALL TABLES, so its subscribers will receive the tables of schema slipstream and can stop on them', pubname),
		       'Give that publication an explicit table list, or make its subscribers ignore the schema slipstream.'
		FROM pg_publication WHERE puballtables`},
	{SeverityWarning, `
		SELECT format('extension %I (version %s) is installed in the database', extname, extversion),
		       'Install its files for the PostgreSQL of every replica.'
		FROM pg_extension WHERE extname <> 'plpgsql' ORDER BY extname`},
	// A replica rejects a library that starts a background worker. The listed ones are known to.
	{SeverityWarning, `
		SELECT format('the primary preloads %s for extensions of the database, whose functions can fail on a store that does not', names),
		       format('Start each replica with --store-setting shared_preload_libraries=%s', names)
		FROM (SELECT string_agg(library, ',' ORDER BY position) FROM pg_settings, string_to_table(setting, ',') WITH ORDINALITY l(path, position),
		          regexp_replace(btrim(path, E' \t"'), '^.*/|\.so$', '', 'g') library
		      WHERE name = 'shared_preload_libraries' AND library NOT IN ('pg_cron', 'pglogical', 'pg_net', 'pg_squeeze', 'timescaledb')
		        AND (library IN (SELECT extname FROM pg_extension) OR library IN (SELECT regexp_replace(probin, '^.*/|\.so$', '', 'g') FROM pg_proc))) l(names)
		WHERE names IS NOT NULL`},
	// The column for the provider's locale has a different name in each version.
	{SeverityWarning, `
		SELECT format('the database uses the locale %s, whose sort order depends on a system library', name),
		       'Install that locale, with the same version of glibc or ICU, on every replica''s machine.'
		FROM pg_database d, to_jsonb(d) j, LATERAL (
		    VALUES (datcollate::text), (datctype::text),
		           (CASE j ->> 'datlocprovider' WHEN 'i' THEN coalesce(j ->> 'datlocale', j ->> 'daticulocale') END)) l(name)
		WHERE datname = current_database() AND name NOT IN ('C', 'POSIX', 'C.UTF-8', 'C.utf8') GROUP BY name`},
	// Dropping a table takes 3 locks, or about 10 with a serial key and a TOAST table.
	{SeverityWarning, `
		SELECT format('dropping a published table takes one more lock, so a transaction that drops most of the %s tables can exhaust the lock table',
		           table_count),
		       format('If your migrations do that: ALTER SYSTEM SET max_locks_per_transaction = %s; then restart the primary.', ceil(lock_count * 4 / 3.0))
		FROM (SELECT count(*), current_setting('max_locks_per_transaction')::int ` + userTablesSQL + `) t(table_count, lock_count)
		WHERE 10 * table_count >= lock_count * current_setting('max_connections')::bigint`},
	{SeverityWarning, `
		SELECT 'create_hypertable fails on a table that Slipstream has published, as it does each one with rows',
		       'Run ALTER TABLE ... REPLICA IDENTITY NOTHING before it, in the same transaction.'
		FROM pg_extension WHERE extname = 'timescaledb'`},
	{SeverityWarning, `
		SELECT 'the database has large objects, which are not replicated', 'Read them from the primary, or store the data in bytea columns.'
		WHERE EXISTS (SELECT FROM pg_largeobject_metadata)`},
	{SeverityWarning, `
		SELECT format('creating a slot waits for the prepared transaction %L, which is open since %s', gid, prepared),
		       format('COMMIT PREPARED %1$L; or ROLLBACK PREPARED %1$L; in database %2$I.', gid, database)
		FROM pg_prepared_xacts WHERE prepared < now() - interval '10 s'
		UNION ALL
		SELECT format('creating a slot waits for the write transaction of process %s, which is open since %s', pid, xact_start),
		       'Let it end before starting a new relay or replica.'
		FROM pg_stat_activity WHERE backend_xid IS NOT NULL AND xact_start < now() - interval '1 min'`},
}

func checkCatalog(ctx context.Context, conn *pgx.Conn, report *Report) error {
	for _, check := range catalogChecks {
		rows, _ := conn.Query(ctx, check.sql)
		var message, fix string
		_, err := pgx.ForEachRow(rows, []any{&message, &fix}, func() error {
			report.AddProblem(check.severity, fix, "%s", message)
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}
