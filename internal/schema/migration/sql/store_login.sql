-- What the gateway checks at login.

-- As a standby does, a replica warns of a library that may sort unlike the primary's. Its indexes are its own, and so are not affected.
CREATE OR REPLACE FUNCTION slipstream.list_collation_mismatches() RETURNS SETOF text LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN QUERY SELECT format('collation %s has version %s on the primary and %s on this replica, so text can sort and compare differently', key, value, own_version)
    FROM slipstream.object, jsonb_each_text(definition -> 'collationVersions'), jsonb_extract_path_text((SELECT slipstream.list_collation_versions()), key) own_version
    WHERE class = 'database' AND value <> own_version;
END $$;

-- role_oid is the store's, or 0 for a role that does not exist. The memberships are the primary's: the store has others.
-- PostgreSQL applies its host rules before it has chosen a database, so pg_database_owner has no member.
CREATE OR REPLACE FUNCTION slipstream.get_login_policy(role_oid oid) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (
        WITH RECURSIVE login_role AS (SELECT oid, definition FROM slipstream.object WHERE class = 'role' AND store_oid = role_oid),
        membership(oid) AS (SELECT oid FROM login_role UNION SELECT granted.oid FROM membership m, LATERAL (
            SELECT (jsonb_array_elements(definition -> 'memberships') ->> 'role')::oid FROM slipstream.object o WHERE class = 'role' AND o.oid = m.oid
            UNION ALL SELECT roleid FROM pg_auth_members WHERE member = m.oid AND member < 16384 AND roleid < 16384) granted(oid))
        SELECT jsonb_build_object('hostRules', CASE WHEN role_oid IS DISTINCT FROM to_regrole('slipstream_reader') THEN d.definition -> 'hostRules' END,
            'connectionLimit', nullif(d.definition -> 'connectionLimit', '-1'), 'isSuperuser', (SELECT definition -> 'superuser' FROM login_role),
            'refusesConnections', d.definition -> 'refusesConnections', 'mockSaltKey', d.definition -> 'mockSaltKey',
            'hasLoginTriggers', to_regproc('slipstream.fire_login_triggers') IS NOT NULL, 'warnings', ARRAY(SELECT slipstream.list_collation_mismatches()),
            'majorVersion', d.definition -> 'majorVersion',
            'defaultIsolation', coalesce(
                (SELECT split_part(setting, '=', 2) FROM login_role r, jsonb_array_elements_text(r.definition -> 'settings') WITH ORDINALITY s(setting, n)
                 WHERE starts_with(lower(setting), 'default_transaction_isolation=') ORDER BY n DESC LIMIT 1),
                jsonb_path_query_first(d.definition, '$.serverSettings[*] ? (@.name == "default_transaction_isolation").value') #>> '{}'),
            'groups', ARRAY(SELECT coalesce(o.definition ->> 'name', m.oid::regrole::text)
                FROM membership m LEFT JOIN slipstream.object o ON o.class = 'role' AND o.oid = m.oid WHERE o.definition ? 'name' OR m.oid < 16384))
        FROM slipstream.object d WHERE d.class = 'database');
END $$;

CREATE OR REPLACE FUNCTION slipstream.list_login_problems() RETURNS SETOF text LANGUAGE sql STABLE AS $$
    SELECT 'logins: ' || reason FROM slipstream.rejected_setting UNION SELECT slipstream.list_collation_mismatches()
    UNION SELECT 'logins: ' || coalesce('the primary''s pg_hba.conf is unknown, because ' || (definition -> 'hostRules' ->> 'failure'),
        'the primary''s pg_hba.conf and server settings do not apply until a relay is upgraded')
    FROM slipstream.object WHERE class = 'database' AND definition -> 'hostRules' -> 'rules' IS NULL
$$;

-- The store would fire a login event trigger before the gateway can import a snapshot, and no query can call its function. So each one
-- gets a copy that takes the trigger's variables as arguments, and the gateway calls slipstream.fire_login_triggers if that exists.
CREATE OR REPLACE FUNCTION slipstream.update_login_triggers(OUT is_changed boolean) LANGUAGE plpgsql AS $$
DECLARE
    script text;
BEGIN
    -- The copy has no dependency on its owner, so that role can be dropped.
    SELECT string_agg(CASE WHEN p.oid IS NULL THEN '' ELSE format($s$
            CREATE FUNCTION slipstream.login_trigger_%1$s(tg_event text, tg_tag text) RETURNS void LANGUAGE plpgsql AS 'BEGIN END';
            UPDATE pg_proc SET (prosrc, proowner, prosecdef, proconfig, provolatile) = (%L, %L, %L, %L, %L) WHERE oid = 'slipstream.login_trigger_%1$s'::regproc;$s$,
            n, prosrc, proowner, prosecdef, proconfig, provolatile) END, '' ORDER BY n)
        || format('CREATE FUNCTION slipstream.fire_login_triggers() RETURNS void LANGUAGE plpgsql AS %L;', 'BEGIN ' || string_agg(CASE WHEN p.oid IS NULL
            THEN format('PERFORM slipstream.refuse(%L);', format('the function of login event trigger %I is not replicated, or not in PL/pgSQL', t ->> 'name'))
            ELSE format($s$PERFORM slipstream.login_trigger_%s('login', 'LOGIN');$s$, n) END, ' ' ORDER BY n) || ' END')
    INTO script FROM slipstream.object d CROSS JOIN jsonb_array_elements(d.definition -> 'loginTriggers') WITH ORDINALITY e(t, n)
    LEFT JOIN pg_proc p ON p.oid = (SELECT store_oid FROM slipstream.object WHERE class = 'function' AND oid = (t ->> 'function')::oid)
        AND prolang = (SELECT oid FROM pg_language WHERE lanname = 'plpgsql')
    WHERE d.class = 'database';
    is_changed := sha256(textsend(script))::text IS DISTINCT FROM obj_description(to_regproc('slipstream.fire_login_triggers'), 'pg_proc');
    IF is_changed THEN
        EXECUTE concat((SELECT string_agg(format('DROP FUNCTION %s;', oid::regprocedure), '') FROM pg_proc
                WHERE pronamespace = 'slipstream'::regnamespace AND proname ~ '^(login_trigger_\d+|fire_login_triggers)$'),
            script || format('COMMENT ON FUNCTION slipstream.fire_login_triggers IS %L', sha256(textsend(script))));
    END IF;
END $$;

-- Whether the primary had large objects at the caller's snapshot.
CREATE OR REPLACE FUNCTION slipstream.has_large_objects() RETURNS boolean LANGUAGE sql STABLE
RETURN (SELECT (definition -> 'hasLargeObjects')::boolean FROM slipstream.object WHERE class = 'database') IS NOT FALSE;
