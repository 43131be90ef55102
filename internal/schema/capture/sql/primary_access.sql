-- Describes roles and the database, whose changes fire no event trigger.

-- The store withholds most built-in roles, so their members get their memberships, except those that initdb grants.
-- The key of the SCRAM salts that replicas show for unknown roles, which set-up records in this function's comment. Whoever can read it can read pg_roles.
CREATE OR REPLACE FUNCTION slipstream.get_mock_salt_key() RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN obj_description('slipstream.get_mock_salt_key'::regproc, 'pg_proc');
END $$;

CREATE OR REPLACE FUNCTION slipstream.describe_memberships(described_oid oid, has_inherit boolean) RETURNS SETOF jsonb LANGUAGE sql STABLE AS $$
    WITH RECURSIVE granted(member_oid, role_oid, inherits, can_set, is_admin) AS (
        SELECT 0::oid, described_oid, true, true, false
        UNION ALL SELECT member, roleid, inherits AND coalesce((j -> 'inherit_option')::boolean, has_inherit),
            can_set AND coalesce((j -> 'set_option')::boolean, true), admin_option
        FROM granted, LATERAL (SELECT *, to_jsonb(m) AS j FROM pg_auth_members m WHERE member = role_oid OFFSET 0) m
        WHERE member_oid = 0 OR role_oid BETWEEN 11 AND 16383)
    SELECT jsonb_build_object('role', role_oid::bigint, 'inherit', bool_or(inherits), 'set', bool_or(can_set), 'admin', bool_or(is_admin)) FROM granted
    WHERE member_oid <> 0 AND NOT (member_oid = 'pg_monitor'::regrole
        AND role_oid = ANY ('{pg_read_all_settings,pg_read_all_stats,pg_stat_scan_tables}'::regrole[]::oid[]))
    GROUP BY role_oid ORDER BY role_oid
$$;

-- pg_parameter_acl exists from version 15.
CREATE OR REPLACE FUNCTION slipstream.describe_parameter_privileges() RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
    IF current_setting('server_version_num')::integer < 150000 THEN
        RETURN NULL;
    END IF;
    RETURN (SELECT jsonb_agg(jsonb_build_object('name', parname, 'privileges', slipstream.describe_privileges(paracl)) ORDER BY oid)
        FROM pg_parameter_acl WHERE slipstream.is_valid_text(parname));
END $$;

-- Every logical slot of the database can read this description.
CREATE OR REPLACE FUNCTION slipstream.describe_access() RETURNS SETOF jsonb LANGUAGE plpgsql AS $$
DECLARE
    database_oid oid := (SELECT oid FROM pg_database WHERE datname = current_database());
    row_versions jsonb;
    role_settings jsonb := (SELECT jsonb_object_agg(role_oid, settings) FROM slipstream.list_role_settings(ARRAY(
        SELECT oid FROM pg_roles WHERE rolcanlogin OR rolconfig IS NOT NULL)));
    -- These settings precede those of rolconfig.
    common_setting_count integer := (SELECT cardinality(settings) FROM slipstream.list_role_settings('{0}'));
BEGIN
    -- The row version reveals a new password.
    IF has_table_privilege('pg_authid', 'SELECT') THEN
        SELECT jsonb_object_agg(oid, jsonb_build_object('rowVersion', xmin::text)) INTO row_versions FROM pg_authid;
    END IF;
    RETURN QUERY
    SELECT slipstream.make_entry('set', 'role', r.oid, 0, 0::oid, jsonb_build_object('name', rolname, 'login', rolcanlogin,
        'superuser', rolsuper, 'inherit', rolinherit, 'bypassRowSecurity', rolbypassrls, 'connectionLimit', rolconnlimit,
        'validUntil', rolvaliduntil::text, 'passwordUnreadable', row_versions IS NULL,
        'createDatabase', rolcreatedb, 'createRole', rolcreaterole, 'replication', rolreplication,
        'memberships', ARRAY(SELECT * FROM slipstream.describe_memberships(r.oid, r.rolinherit)),
        'ownSettingRange', ARRAY[common_setting_count + 1, common_setting_count
            + CASE WHEN NOT starts_with(role_settings -> r.oid::text ->> 0, 'slipstream.oversized_settings=') THEN coalesce(cardinality(rolconfig), 0) ELSE 0 END],
        'settings', coalesce(role_settings -> r.oid::text, '[]'))
        || coalesce(row_versions -> r.oid::text, '{}'))
    FROM pg_roles r WHERE rolname !~ '^pg_' ORDER BY r.oid;
    RETURN QUERY
    SELECT slipstream.make_entry('set', 'database', 0::oid, 0, 0::oid, jsonb_build_object('name', datname, 'owner', datdba::bigint,
        'privileges', slipstream.describe_privileges(datacl), 'rowVersion', xmin::text, 'mockSaltKey', slipstream.get_mock_salt_key(),
        'parameterPrivileges', slipstream.describe_parameter_privileges(), 'libraries', slipstream.describe_libraries(),
        -- The collations that initdb has imported, which are no described objects.
        'locales', (SELECT string_agg(collname, E'\n' ORDER BY collname) FROM pg_collation WHERE oid < 16384 AND collencoding IN (-1, encoding)),
        'builtinMemberships', (SELECT jsonb_agg(m || jsonb_build_object('member', member::bigint) ORDER BY member, m)
            FROM (SELECT DISTINCT member FROM pg_auth_members WHERE member BETWEEN 11 AND 16383) b, slipstream.describe_memberships(b.member, true) m),
        -- This session may have started before an ALTER DATABASE.
        'defaultCompression', coalesce((SELECT lower(split_part(setting, '=', 2)) FROM pg_db_role_setting, unnest(setconfig) setting
            WHERE setrole = 0 AND setdatabase IN (0, database_oid) AND setting LIKE 'default\_toast\_compression=%' ORDER BY setdatabase DESC LIMIT 1),
            current_setting('default_toast_compression'))) || slipstream.describe_configuration())
    FROM pg_database WHERE oid = database_oid;
    RETURN NEXT slipstream.describe_builtin_privileges('observe');
END $$;

-- The fields of describe_access that must stay out of the WAL. A relay reads them when it decodes the others (secrets.go).
CREATE OR REPLACE FUNCTION slipstream.describe_secrets() RETURNS SETOF jsonb LANGUAGE plpgsql SECURITY DEFINER /* fixed settings */ AS $$
BEGIN
    PERFORM slipstream.reject_public_call('slipstream.describe_secrets()');
    IF has_table_privilege('pg_authid', 'SELECT') THEN
        -- Before version 18 a verifier can have any size, but a login cannot read one that exceeds a page.
        RETURN QUERY SELECT slipstream.make_entry('patch', 'role', oid, 0, 0::oid,
            jsonb_build_object('password', CASE WHEN octet_length(rolpassword) <= 8192 THEN rolpassword END))
        FROM pg_authid WHERE rolname !~ '^pg_' ORDER BY oid;
    END IF;
    -- The file can have an edit that the server has not loaded, so a replica takes the rules once for each load time (access_host_rules.go).
    -- That time is in describe_configuration, because the decoded capture need not be visible here yet.
    RETURN NEXT slipstream.make_entry('patch', 'database', 0::oid, 0, 0::oid, jsonb_build_object('hostRules', slipstream.read_host_rules()));
END $$;

-- capture_commits for a series of role changes without a pause. With these locks none commits between the capture's snapshot
-- and its commit, so replicas then have a state of the primary. The locks delay neither logins nor other DDL.
CREATE OR REPLACE FUNCTION slipstream.capture_commits_with_locks(scope text, xids xid[]) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER /* fixed settings */ SET lock_timeout = '500ms' AS $$
DECLARE
    catalogs text[] := '{/* access catalogs */}'::text[] || array_remove(ARRAY[to_regclass('pg_parameter_acl')::text], NULL);
    has_locks boolean; -- It stays NULL without the privilege.
    deadline timestamptz;
BEGIN
    PERFORM FROM slipstream.capture_state FOR UPDATE;
    deadline := clock_timestamp() + interval '50 ms';
    -- A wait for one catalog while another is locked could complete a deadlock. So each attempt waits only for its first, in rotation.
    FOR attempt IN 0..99 LOOP
        BEGIN
            SET LOCAL lock_timeout = '50ms';
            EXECUTE format('LOCK TABLE %s IN SHARE MODE; LOCK TABLE %s IN SHARE MODE NOWAIT', catalogs[attempt % cardinality(catalogs) + 1], array_to_string(catalogs, ', '));
            has_locks := true;
        EXCEPTION WHEN lock_not_available OR deadlock_detected THEN
            has_locks := false;
        WHEN insufficient_privilege THEN
            EXIT;
        END;
        EXIT WHEN has_locks OR clock_timestamp() > deadline;
    END LOOP;
    PERFORM set_config('slipstream.has_role_locks', concat(has_locks), true);
    PERFORM slipstream.capture_commits(scope, xids);
    PERFORM slipstream.emit_payload(pg_current_snapshot(),
        ARRAY[slipstream.make_entry('event', 'captured', 0::oid, 0, 0::oid, jsonb_build_object('scope', scope, 'isComplete', true))]) WHERE has_locks;
END $$;

-- A cheap value that changes with every statement that can change the result of describe_access, even if a later one undoes it.
CREATE OR REPLACE FUNCTION slipstream.hash_access_rows() RETURNS numeric LANGUAGE plpgsql STABLE AS $$
DECLARE
    hash numeric := slipstream.has_large_objects()::integer + (SELECT sum(hashtidextended(ctid, xmin::text::bigint)) FROM (
        SELECT ctid, xmin FROM pg_auth_members UNION ALL SELECT ctid, xmin FROM pg_db_role_setting
        UNION ALL SELECT ctid, xmin FROM slipstream.server_configuration UNION ALL SELECT ctid, xmin FROM pg_event_trigger WHERE evtevent = 'login'
        UNION ALL SELECT ctid, xmin FROM pg_database WHERE datname = current_database()) r);
BEGIN
    hash := hash + coalesce(hashtextextended(slipstream.list_undescribed_objects()::text, 0), 0);
    hash := hash + coalesce(hashtextextended(slipstream.describe_parameter_privileges()::text, 0), 0)
        + coalesce(hashtextextended(nullif(slipstream.get_untimed_host_file_version(), ''), 0), 0);
    IF has_table_privilege('pg_authid', 'SELECT') THEN
        RETURN hash + (SELECT sum(hashtidextended(ctid, xmin::text::bigint)) FROM pg_authid);
    END IF;
    RETURN hash + (SELECT sum(hashtextextended(r::text, 0)) FROM pg_roles r);
END $$;
