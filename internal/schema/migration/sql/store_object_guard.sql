-- slipstream.object has the rules of the primary's pg_hba.conf. Privileges do not stop a member of pg_read_all_data, nor does row security one
-- with BYPASSRLS. So the table has a guard like that of slipstream.check_guard.

-- Whether the primary shows its rules to a role of the store, or has sent none.
CREATE OR REPLACE FUNCTION slipstream.can_read_host_rules(role_name name) RETURNS boolean
LANGUAGE plpgsql STABLE PARALLEL SAFE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF pg_has_role(role_name, 'slipstream_superusers', 'USAGE') THEN -- This includes the function's owner, for which planning the next query calls it again.
        RETURN true;
    END IF;
    RETURN NOT EXISTS (SELECT FROM slipstream.object WHERE class = 'database' AND definition -> 'hostRules' ? 'rules')
        OR EXISTS (SELECT FROM slipstream.object o,
                jsonb_path_query(o.definition, '$.builtinObjects[*] ? (@.class == "function" && @.name == "pg_hba_file_rules").privileges[*].role') granted,
                CAST(granted::text AS oid) grantee
            WHERE o.class = 'builtinPrivileges' AND (grantee = 0 OR pg_has_role(role_name,
                coalesce((SELECT store_oid FROM slipstream.object WHERE (class, oid, sub) = ('role', grantee, 0)), CASE WHEN grantee < 16384 THEN grantee END), 'USAGE')));
END $$;

CREATE OR REPLACE FUNCTION slipstream.check_object_guard() RETURNS boolean LANGUAGE plpgsql IMMUTABLE PARALLEL SAFE AS $$
BEGIN
    IF current_user OPERATOR(pg_catalog.=) 'slipstream_store' THEN
        RETURN true;
    ELSIF NOT slipstream.can_read_host_rules(current_user) THEN
        RAISE insufficient_privilege USING MESSAGE = 'permission denied for table slipstream.object, which has the rules of the primary''s pg_hba.conf';
    END IF;
    RETURN true;
END $$;

DO $$
DECLARE
    guard text;
BEGIN
    FOREACH guard IN ARRAY '{slipstream_object_guard,slipstream_object_toast_guard}'::text[] LOOP
        CONTINUE WHEN EXISTS (SELECT FROM pg_statistic_ext WHERE stxname = guard AND stxnamespace = 'pg_catalog'::regnamespace);
        EXECUTE format('CREATE STATISTICS pg_catalog.%1$I ON (slipstream.check_object_guard()) FROM slipstream.object; ALTER STATISTICS pg_catalog.%1$I SET STATISTICS 0', guard);
    END LOOP;
    -- CREATE STATISTICS rejects a TOAST table, but the planner honors the object.
    UPDATE pg_statistic_ext SET stxrelid = (SELECT reltoastrelid FROM pg_class WHERE oid = 'slipstream.object'::regclass)
    WHERE stxname = 'slipstream_object_toast_guard' AND stxnamespace = 'pg_catalog'::regnamespace;
END $$;
