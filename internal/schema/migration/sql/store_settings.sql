-- Gives readers the primary's settings.

-- Why the store cannot take a value, or NULL. It checks the parameters that change results, unless the value names an object that may be created later.
CREATE OR REPLACE FUNCTION slipstream.check_setting(name text, value text) RETURNS text LANGUAGE plpgsql AS $$
BEGIN
    IF value IS NULL THEN
        RETURN format('the primary''s server setting %s cannot be read: Slipstream''s role or connection overrides it and may not read pg_file_settings, '
            || 'or its file has been edited since the primary''s last reload (then reload the primary), or its encoding is invalid', name);
    ELSIF name = 'slipstream.oversized_settings' THEN
        RETURN format('the settings of the role and of the database have %s bytes, and replicas follow at most 2 MiB for one role and 32 MiB for all', value);
    ELSIF (slipstream.is_result_setting(name) OR name LIKE '%.%') AND name NOT IN ('default_text_search_config', 'search_path') THEN
        PERFORM set_config(name, value, true);
        RAISE SQLSTATE 'SS001';
    END IF;
    RETURN NULL;
EXCEPTION WHEN SQLSTATE 'SS001' THEN
    RETURN NULL;
WHEN data_exception OR syntax_error_or_access_rule_violation OR feature_not_supported OR cant_change_runtime_param THEN
    RETURN format('the replica cannot take the primary''s setting %s = %L: %s', name, value, SQLERRM);
END $$;

-- Returns the settings that the store can take, and records the others unless the replica's configuration has their names.
-- settings is an array of objects with the fields of the result, and replaces all settings of roles.
CREATE OR REPLACE FUNCTION slipstream.accept_settings(roles oid[], settings jsonb, overridden_names text[]) RETURNS TABLE (role_oid oid, name text, value text)
LANGUAGE sql AS $$
    DELETE FROM slipstream.rejected_setting WHERE role_oid = ANY (roles);
    WITH checked AS (SELECT array_agg(role_oid) AS role_oids, name, value, slipstream.check_setting(name, value) AS reason
        FROM jsonb_to_recordset(settings) s(role_oid oid, name text, value text) GROUP BY name, value),
    rejected AS (INSERT INTO slipstream.rejected_setting SELECT unnest(role_oids), name, reason FROM checked WHERE reason IS NOT NULL AND name <> ALL (overridden_names))
    SELECT unnest(role_oids), name, value FROM checked WHERE reason IS NULL
$$;

CREATE OR REPLACE FUNCTION slipstream.convert_unchecked(bytea) RETURNS text LANGUAGE internal IMMUTABLE STRICT AS 'byteasend';
REVOKE ALL ON FUNCTION slipstream.convert_unchecked FROM PUBLIC;

-- Undoes the primary's escape_invalid_bytes (invalidtext.go).
CREATE OR REPLACE FUNCTION slipstream.restore_invalid_bytes(content text) RETURNS text LANGUAGE sql STABLE
RETURN CASE WHEN strpos(content, chr(26)) = 0 THEN content ELSE (
    SELECT slipstream.convert_unchecked(string_agg(coalesce(decode(parts[1], 'hex'), convert_to(parts[2], getdatabaseencoding())), '' ORDER BY n))
    FROM regexp_matches(content, '\u001a\[((?:[89a-f][0-9a-f])+)\]|(.)', 'g') WITH ORDINALITY m(parts, n)) END;

-- The store has the gateway's settings under other names (gateway/set_commands.go).
CREATE OR REPLACE FUNCTION slipstream.get_stored_name(name text) RETURNS text LANGUAGE sql IMMUTABLE
RETURN regexp_replace(name, '^slipstream[.]', 'slipstream_session.');

-- roles and settings have one element for each "name=value" of a role, in ascending order of precedence. A role without one has an empty setting.
CREATE OR REPLACE FUNCTION slipstream.set_role_settings(roles oid[], settings text[], overridden_names text[]) RETURNS void LANGUAGE plpgsql STRICT AS $$
DECLARE
    contexts jsonb := (SELECT jsonb_object_agg(lower(name), context) FROM pg_settings);
    followed jsonb := (SELECT jsonb_agg(s) FROM (
        SELECT DISTINCT ON (role_oid, name) role_oid, name, substr(setting, strpos(setting, '=') + 1) AS value
        FROM unnest(roles, settings) WITH ORDINALITY u(role_oid, setting, n), lower(split_part(setting, '=', 1)) name
        WHERE role_oid IS NOT NULL AND (slipstream.is_reader_setting(name, contexts ->> name) OR name = 'role') ORDER BY role_oid, name, n DESC) s);
BEGIN
    DELETE FROM pg_db_role_setting WHERE setdatabase = 0 AND setrole = ANY (roles);
    INSERT INTO pg_db_role_setting SELECT 0, role_oid,
        array_agg(slipstream.get_stored_name(name) || '=' || slipstream.restore_invalid_bytes(value) ORDER BY length(name), name)
    FROM slipstream.accept_settings(roles, followed, overridden_names) GROUP BY role_oid;
END $$;

-- Returns the primary's server settings for the store's configuration file. Those that the gateway
-- interprets must not change unseen in a running session, so they become defaults of all roles instead.
CREATE OR REPLACE FUNCTION slipstream.accept_server_settings(names text[], server_values text[], overridden_names text[]) RETURNS TABLE (name text, value text)
LANGUAGE sql AS $$
    DELETE FROM pg_db_role_setting WHERE setdatabase = 0 AND setrole = 0;
    WITH accepted AS (SELECT *, name LIKE 'slipstream.%' OR name = 'standard_conforming_strings' AS is_interpreted FROM slipstream.accept_settings('{0}', (
        SELECT jsonb_agg(jsonb_build_object('role_oid', 0, 'name', key, 'value', value))
        FROM unnest(names, server_values) s(key, value) LEFT JOIN pg_settings known ON lower(known.name) = key
        WHERE slipstream.is_followed_server_setting(key, context, category) AND key <> ALL (overridden_names)), overridden_names)),
    gateway AS (INSERT INTO pg_db_role_setting SELECT 0, 0, array_agg(slipstream.get_stored_name(name) || '=' || value)
        FROM accepted WHERE is_interpreted HAVING count(*) > 0)
    SELECT name, value FROM accepted WHERE NOT is_interpreted
$$;

-- Keeps the primary's server settings from the later sessions of the store's superuser, whose role settings take precedence.
-- session_replication_role keeps login event triggers from them.
CREATE OR REPLACE FUNCTION slipstream.pin_superuser_settings(own_settings jsonb) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    database_oid oid := (SELECT oid FROM pg_database WHERE datname = current_database());
    superuser_oid oid := (SELECT oid FROM pg_authid WHERE rolname = session_user);
    defaults jsonb := jsonb_build_object('client_encoding', getdatabaseencoding(), 'timezone_abbreviations', 'Default',
        'timezone', 'UTC', 'default_text_search_config', 'pg_catalog.english');
BEGIN
    -- The replica's own values of these are for readers too. They would change the values that apply writes.
    own_settings := own_settings - '{client_encoding,/* result settings */}'::text[];
    DELETE FROM pg_db_role_setting WHERE setdatabase = database_oid AND setrole = superuser_oid;
    INSERT INTO pg_db_role_setting SELECT database_oid, superuser_oid,
        array_agg(name || '=' || coalesce(own_settings ->> lower(name), defaults ->> lower(name), boot_val)) || 'session_replication_role=replica'::text
    FROM pg_settings WHERE slipstream.is_followed_server_setting(name, context, category) AND (name NOT LIKE '%.%' OR name LIKE 'plpgsql.%');
END $$;
