-- The settings of each of roles in ascending order of precedence. OID 0 has only those of the database and of all roles.
-- Any role can store a gigabyte for itself, and one payload holds all roles. So a role with over 2 MiB, and the largest ones
-- beyond a total of 32 MiB, get one setting instead, because of which replicas refuse their logins (store_settings.sql).
CREATE OR REPLACE FUNCTION slipstream.list_role_settings(roles oid[]) RETURNS TABLE (role_oid oid, settings text[]) LANGUAGE plpgsql STABLE AS $$
DECLARE
    max_role_bytes constant bigint := 2 << 20;
    max_total_bytes constant bigint := 32 << 20;
    database_oid oid := (SELECT oid FROM pg_database WHERE datname = current_database());
BEGIN
    RETURN QUERY
    WITH own AS MATERIALIZED (SELECT oid, (
            SELECT coalesce(sum(CASE WHEN pg_column_size(setconfig) > max_role_bytes THEN pg_column_size(setconfig)
                ELSE (SELECT sum(octet_length(setting)) FROM (SELECT unnest(setconfig)) s(setting)) END), 0)
            FROM pg_db_role_setting WHERE setrole = r.oid AND setdatabase IN (0, database_oid)) AS byte_count
        FROM (SELECT unnest(roles) UNION SELECT 0) r(oid)),
    sized AS (SELECT oid, byte_count + CASE oid WHEN 0 THEN 0 ELSE (SELECT byte_count FROM own WHERE oid = 0) END AS byte_count FROM own WHERE oid <> 0 OR 0 = ANY (roles))
    SELECT oid, CASE WHEN byte_count > max_role_bytes OR sum(byte_count) OVER (ORDER BY byte_count, oid) > max_total_bytes
        THEN ARRAY['slipstream.oversized_settings=' || byte_count]
        ELSE ARRAY(SELECT setting FROM pg_db_role_setting, unnest(setconfig) WITH ORDINALITY s(setting, n)
            WHERE setrole IN (0, sized.oid) AND setdatabase IN (0, database_oid) ORDER BY setrole, setdatabase, n) END
    FROM sized;
END $$;
