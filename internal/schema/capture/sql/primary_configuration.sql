-- Describes the server's configuration files, and the rules for logins that the catalogs hold.

-- PostgreSQL shows what its files contain, and not what it has loaded. So they are read once after each reload or restart.
CREATE TABLE IF NOT EXISTS slipstream.server_configuration (
    id integer PRIMARY KEY CHECK (slipstream.require_capture_role()),
    started_at timestamptz NOT NULL,
    loaded_at timestamptz NOT NULL,
    settings jsonb NOT NULL, -- values by lower-case name; null if a value cannot be determined
    host_rules jsonb NOT NULL -- always get_absent_host_rules(); dropping it would wait for pg_dump
);

-- A restarted relay of release bbbd2b3 sends the stored rules. This value makes it read the file instead, and replicas keep theirs if it cannot.
CREATE OR REPLACE FUNCTION slipstream.get_absent_host_rules() RETURNS jsonb LANGUAGE sql IMMUTABLE AS $$
    SELECT '{"failure": "a later release has removed the stored rules", "isLost": true}'::jsonb
$$;

CREATE OR REPLACE FUNCTION slipstream.is_edited_since_load(path text) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (pg_stat_file(path, true)).modification BETWEEN pg_conf_load_time() AND clock_timestamp();
EXCEPTION WHEN insufficient_privilege THEN
    RETURN false;
END $$;

-- It changes with an edit of pg_hba.conf, so that a replica without rules gets those of a corrected file.
CREATE OR REPLACE FUNCTION slipstream.get_host_file_version() RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (SELECT concat_ws(' ', size, modification) FROM pg_stat_file(current_setting('hba_file'), true));
EXCEPTION WHEN insufficient_privilege THEN
    RETURN NULL;
END $$;

-- A reload that rejects postgresql.conf keeps pg_conf_load_time, but still loads pg_hba.conf. While that file would be
-- rejected, this is the version of an edited pg_hba.conf, which has to count as loaded. Otherwise it is empty.
CREATE OR REPLACE FUNCTION slipstream.get_untimed_host_file_version() RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
    IF NOT coalesce(slipstream.is_edited_since_load(current_setting('hba_file')), false) THEN
        RETURN '';
    END IF;
    RETURN coalesce((SELECT ' ' || slipstream.get_host_file_version() FROM pg_file_settings HAVING count(error) > 0 AND NOT bool_or(applied)), '');
EXCEPTION WHEN insufficient_privilege OR character_not_in_repertoire THEN
    RETURN '';
END $$;

-- The server's values of those of names that no loaded library defines, and that neither the role nor the database sets.
-- An empty value also stands for a parameter that the server does not have.
CREATE OR REPLACE FUNCTION slipstream.read_custom_settings(names text[]) RETURNS TABLE (key text, value text) LANGUAGE sql AS $$
    SELECT key, coalesce(current_setting(key, true), '') FROM (
        SELECT unnest(names) EXCEPT SELECT lower(name) FROM pg_settings
        EXCEPT SELECT CASE WHEN slipstream.is_valid_text(name) THEN lower(name) END FROM pg_db_role_setting, unnest(setconfig) setting, split_part(setting, '=', 1) name
            WHERE setrole IN (0, quote_ident(session_user)::regrole) AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
    ) custom(key) WHERE key LIKE '%.%' AND pg_has_role('pg_read_all_settings', 'USAGE')
$$;

-- The settings of the configuration files and of the server's command line, or NULL if this role may not read them.
-- previous stands for files that the server has rejected. A value from a file that has been edited since the last reload is null.
CREATE OR REPLACE FUNCTION slipstream.read_configured_settings(previous jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
    configured jsonb;
    custom record;
BEGIN
    SELECT coalesce(jsonb_object_agg(lower(name), CASE WHEN slipstream.is_valid_text(setting) THEN setting END ORDER BY seqno)
            FILTER (WHERE applied AND slipstream.is_valid_text(name)),
        CASE WHEN count(error) > 0 THEN previous END, '{}') INTO configured FROM pg_file_settings;
    configured := configured || coalesce((SELECT jsonb_object_agg(lower(name), NULL::text) FROM pg_file_settings
        WHERE CASE WHEN applied AND slipstream.is_valid_text(name) THEN slipstream.is_edited_since_load(sourcefile) END), '{}');
    FOR custom IN SELECT * FROM slipstream.read_custom_settings(ARRAY(SELECT jsonb_object_keys(configured || coalesce(previous, '{}')))) LOOP
        configured := CASE WHEN custom.value <> '' OR configured ->> custom.key = ''
            THEN configured || jsonb_build_object(custom.key, custom.value) ELSE configured - custom.key END;
    END LOOP;
    RETURN configured || coalesce((
        SELECT jsonb_object_agg(lower(replace(part[1], '-', '_')), part[2] ORDER BY n)
        FROM regexp_split_to_table(pg_read_file('postmaster.opts'), '"( "|\n)') WITH ORDINALITY a(argument, n),
            regexp_match(argument, '^(?:-c *|--)?([\w.][\w.-]*)=(.*)$') part WHERE part IS NOT NULL), '{}');
EXCEPTION WHEN insufficient_privilege OR undefined_file OR character_not_in_repertoire THEN
    RETURN configured;
END $$;

-- The source of the value that RESET gives each parameter in this session.
CREATE OR REPLACE FUNCTION slipstream.get_reset_sources(OUT sources jsonb) LANGUAGE plpgsql AS $$
BEGIN
    PERFORM set_config(name, NULL, true) FROM pg_settings WHERE source = 'session' AND slipstream.is_followed_server_setting(name, context, category);
    -- The database's owner controls the search path now.
    SELECT pg_catalog.jsonb_object_agg(name, source) INTO sources FROM pg_catalog.pg_settings;
    RAISE SQLSTATE 'SS001';
EXCEPTION WHEN SQLSTATE 'SS001' THEN
    RETURN;
END $$;

-- A session shows the server's value unless its client, role or database sets the parameter, or no loaded library defines it.
CREATE OR REPLACE FUNCTION slipstream.read_server_settings(previous jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
    sources jsonb := slipstream.get_reset_sources();
    configured jsonb := slipstream.read_configured_settings(previous);
BEGIN
    RETURN (SELECT jsonb_object_agg(key, CASE WHEN slipstream.is_valid_text(server_value) THEN server_value END) FROM (
        SELECT coalesce(key, lower(name)), CASE WHEN NOT is_hidden THEN reset_val WHEN key IS NOT NULL THEN value
            WHEN configured IS NOT NULL THEN coalesce(boot_val, 'Default') END -- timezone_abbreviations has no boot_val.
        FROM (SELECT *, sources ->> name NOT IN ('default', 'environment variable', 'configuration file', 'command line') AS is_hidden FROM pg_settings) s
        FULL JOIN jsonb_each_text(configured) ON key = lower(name)
        -- No store follows the default isolation level, but routers need it.
        WHERE (slipstream.is_followed_server_setting(coalesce(name, key), context, category) OR name = 'default_transaction_isolation')
          AND (slipstream.is_result_setting(name) OR CASE WHEN NOT is_hidden THEN sources ->> name <> 'default' ELSE key IS NOT NULL END)
    ) followed(key, server_value));
END $$;

-- The tokens of list, which is from the file at path, with their quotes and with the tokens of the files that it includes.
CREATE OR REPLACE FUNCTION slipstream.list_written_tokens(list text, path text) RETURNS SETOF text LANGUAGE plpgsql STRICT AS $$
DECLARE
    token text;
    included_path text;
BEGIN
    FOR token IN SELECT parts[1] FROM regexp_matches(list, '#.*|(?:"[^"]*(?:"|$)|[^\s",#])+', 'g') parts LOOP
        IF token LIKE '@_%' THEN
            included_path := CASE WHEN token LIKE '@/%' THEN '' ELSE substring(path FROM '^.*/') END
                || convert_from(decode(replace(substr(token, 2), '"', ''), 'escape'), getdatabaseencoding());
            RETURN QUERY SELECT slipstream.list_written_tokens(line, included_path) FROM slipstream.read_joined_lines(included_path);
        ELSE
            RETURN NEXT token;
        END IF;
    END LOOP;
END $$;

-- pg_hba_file_rules omits the quotes that make a keyword a name. A list that has a token in both forms has the keyword.
CREATE OR REPLACE FUNCTION slipstream.is_quoted_token(token text, written_tokens text[]) RETURNS boolean LANGUAGE sql STABLE AS $$
    SELECT coalesce(bool_and(written LIKE '"%'), false) FROM unnest(written_tokens) written
    WHERE replace(written, '"', '') = encode(slipstream.get_text_bytes(token), 'escape')
$$;

CREATE OR REPLACE FUNCTION slipstream.describe_host_rule_tokens(tokens text[], written_tokens text[]) RETURNS jsonb LANGUAGE sql STABLE AS $$
    SELECT jsonb_agg(jsonb_build_object('text', token, 'isLiteral', CASE WHEN token LIKE '/%'
        THEN current_setting('server_version_num')::integer < 160000 ELSE slipstream.is_quoted_token(token, written_tokens) END))
    FROM unnest(tokens) token
$$;

-- The rules of pg_hba.conf for TCP clients, or why they are unknown. The options of a rule can hold secrets, and are left out.
-- With isLost the server keeps earlier rules, which the file no longer shows. The result is a secret too, and is never stored on the primary.
CREATE OR REPLACE FUNCTION slipstream.read_host_rules() RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
    list_pattern CONSTANT text := '\s+((?:"[^"]*"|,\s*(?!\s)|[^\s",])+)';
    rules jsonb;
    invalid_line integer;
    rule_count bigint;
BEGIN
    WITH rule AS (SELECT r.*, coalesce(to_jsonb(r) ->> 'file_name', (SELECT setting FROM pg_settings WHERE name = 'hba_file')) AS path
        FROM pg_hba_file_rules() WITH ORDINALITY r)
    SELECT count(*), min(line_number) FILTER (WHERE type IS NULL), coalesce(jsonb_agg(jsonb_build_object('lineNumber', line_number, 'type', type,
        'databases', slipstream.describe_host_rule_tokens(database, ARRAY(SELECT slipstream.list_written_tokens(lists[1], path))),
        'users', slipstream.describe_host_rule_tokens(user_name, ARRAY(SELECT slipstream.list_written_tokens(lists[2], path))),
        -- Host names ignore case, and keywords do not.
        'address', CASE WHEN netmask IS NULL AND slipstream.is_quoted_token(address, ARRAY(SELECT slipstream.list_written_tokens(lists[3], path)))
            THEN upper(address COLLATE "C") ELSE address END,
        'netmask', netmask, 'method', auth_method,
        'needsCertificate', EXISTS (SELECT FROM unnest(options) o WHERE o LIKE 'clientcert=%')) ORDER BY ordinality) FILTER (WHERE type <> 'local'), '[]')
    INTO rule_count, invalid_line, rules
    FROM rule LEFT JOIN (
        SELECT path, line_number, regexp_match(line, '^\s*\S+' || repeat(list_pattern, 3)) AS lists
        FROM (SELECT DISTINCT path FROM rule) p, slipstream.read_joined_lines(path) WHERE line ~ '["@]'
    ) quoted USING (path, line_number);
    IF invalid_line IS NOT NULL OR rule_count = 0 THEN
        RETURN jsonb_build_object('failure', coalesce('its line ' || invalid_line || ' has an error', 'it has no entries'), 'isLost', true);
    ELSIF NOT slipstream.is_valid_text(rules::text) THEN
        RETURN jsonb_build_object('failure', 'a name in it is not valid in the encoding ' || getdatabaseencoding());
    END IF;
    RETURN jsonb_build_object('rules', rules);
EXCEPTION WHEN insufficient_privilege OR undefined_file OR config_file_error OR wrong_object_type THEN
    RETURN jsonb_build_object('failure', 'Slipstream''s role cannot read it: ' || SQLERRM, 'isLost', has_function_privilege('pg_hba_file_rules()', 'EXECUTE'));
WHEN character_not_in_repertoire THEN
    RETURN jsonb_build_object('failure', 'a path in it is not valid in the encoding ' || getdatabaseencoding());
END $$;

CREATE OR REPLACE FUNCTION slipstream.read_lines(path text) RETURNS SETOF text LANGUAGE plpgsql STRICT AS $$
BEGIN
    RETURN QUERY SELECT string_to_table(encode(pg_read_binary_file(path), 'escape'), E'\n');
EXCEPTION WHEN insufficient_privilege THEN
    RETURN;
END $$;

-- A line that ends with a backslash, which read_lines has doubled, continues on the next one.
CREATE OR REPLACE FUNCTION slipstream.read_joined_lines(path text) RETURNS TABLE (line text, line_number integer) LANGUAGE plpgsql STRICT AS $$
DECLARE
    part record;
BEGIN
    FOR part IN SELECT rtrim(content, E'\r') AS content, n FROM slipstream.read_lines(path) WITH ORDINALITY l(content, n) UNION ALL SELECT '', NULL LOOP
        line_number := coalesce(line_number, part.n);
        line := concat(line, regexp_replace(part.content, '\\\\$', ''));
        CONTINUE WHEN right(part.content, 1) = E'\\';
        RETURN NEXT;
        SELECT NULL, NULL INTO line, line_number;
    END LOOP;
END $$;

-- With retries_unknown it also tries between reloads to read what is unknown.
-- An idle session reloads only at its next statement, and so can load later edits. A new one inherits the server's values and load time.
CREATE OR REPLACE FUNCTION slipstream.refresh_server_configuration(retries_unknown boolean) RETURNS void LANGUAGE plpgsql /* fixed settings */ AS $$
DECLARE
    stored slipstream.server_configuration := (SELECT c FROM slipstream.server_configuration c);
    present slipstream.server_configuration := stored;
BEGIN
    IF stored.started_at IS DISTINCT FROM pg_postmaster_start_time() OR stored.loaded_at < pg_conf_load_time() THEN
        IF current_setting('slipstream.can_reconnect', true) = 'on' AND pg_conf_load_time() > (SELECT backend_start FROM pg_stat_get_activity(pg_backend_pid())) THEN
            RAISE SQLSTATE 'SS002' USING MESSAGE = 'slipstream replaces this session after a reload of the configuration';
        END IF;
        present := ROW(1, pg_postmaster_start_time(), pg_conf_load_time(), slipstream.read_server_settings(stored.settings),
            slipstream.get_absent_host_rules());
    ELSIF retries_unknown AND stored.settings <> jsonb_strip_nulls(stored.settings) THEN
        present.settings := slipstream.read_server_settings(stored.settings) || jsonb_strip_nulls(stored.settings);
    END IF;
    IF present IS DISTINCT FROM stored THEN
        INSERT INTO slipstream.server_configuration AS c SELECT present.* ON CONFLICT (id) DO UPDATE
        SET (started_at, loaded_at, settings) = (present.started_at, present.loaded_at, present.settings)
        WHERE c.started_at <> present.started_at OR c.loaded_at <= present.loaded_at;
    END IF;
END $$;

-- The order selects the index, which skips deleted rows.
CREATE OR REPLACE FUNCTION slipstream.has_large_objects() RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (SELECT oid FROM pg_largeobject_metadata ORDER BY oid LIMIT 1) IS NOT NULL;
END $$;

-- A restore grants the database's owner USAGE on the schema before it revokes EXECUTE from PUBLIC.
CREATE OR REPLACE FUNCTION slipstream.reject_public_call(called regprocedure) RETURNS void LANGUAGE plpgsql STABLE AS $$
BEGIN
    IF has_function_privilege('public', called, 'EXECUTE') AND NOT pg_has_role(session_user, current_user, 'MEMBER') THEN
        RAISE insufficient_privilege USING MESSAGE = format('permission denied for function %s while PUBLIC can execute it', called);
    END IF;
END $$;

-- Fields of the database's description.
CREATE OR REPLACE FUNCTION slipstream.describe_configuration() RETURNS jsonb LANGUAGE plpgsql STABLE SECURITY DEFINER /* fixed settings */ AS $$
BEGIN
    PERFORM slipstream.reject_public_call('slipstream.describe_configuration()');
    RETURN (SELECT jsonb_build_object('connectionLimit', datconnlimit, 'refusesConnections', NOT datallowconn,
        'settings', (SELECT settings FROM slipstream.list_role_settings('{0}')),
        'monitorRoles', ARRAY(SELECT DISTINCT roleid::bigint FROM pg_auth_members m WHERE member = 'pg_monitor'::regrole AND roleid < 16384
            AND (to_jsonb(m) -> 'inherit_option')::boolean IS NOT FALSE ORDER BY 1),
        'majorVersion', current_setting('server_version_num')::integer / 10000,
        'undescribedObjects', slipstream.list_undescribed_objects(),
        'defaultOperatorClasses', ARRAY(SELECT (entry ->> 'oid')::bigint
            FROM slipstream.describe_objects('opclass', ARRAY(SELECT oid FROM pg_opclass WHERE oid >= 16384), false) entry ORDER BY 1),
        'hasLargeObjects', slipstream.has_large_objects(), 'collationVersions', slipstream.list_collation_versions(),
        'loginTriggers', ARRAY(SELECT jsonb_build_object('name', evtname, 'function', evtfoid::bigint) FROM pg_event_trigger
            WHERE evtevent = 'login' AND evtenabled IN ('O', 'A') ORDER BY evtname))
        FROM pg_database d WHERE datname = current_database())
    || coalesce((SELECT jsonb_build_object('hostFileVersion', slipstream.get_host_file_version(),
        'hostRulesLoadTime', extract(epoch FROM loaded_at)::text || slipstream.get_untimed_host_file_version(),
        'serverSettings', ARRAY(SELECT jsonb_build_object('name', key, 'value', value) FROM jsonb_each(settings))) FROM slipstream.server_configuration), '{}');
END $$;

SELECT slipstream.refresh_server_configuration(true);
