-- What the gateway checks at login.

-- role_oid is the store's, or 0 for a role that does not exist. The memberships are the primary's: the store has others.
CREATE OR REPLACE FUNCTION slipstream.get_login_policy(role_oid oid) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (
        WITH RECURSIVE login_role AS (SELECT oid, definition FROM slipstream.object WHERE class = 'role' AND store_oid = role_oid),
        membership(oid) AS (SELECT oid FROM login_role UNION SELECT granted.oid FROM membership m, LATERAL (
            SELECT (jsonb_array_elements(definition -> 'memberships') ->> 'role')::oid FROM slipstream.object o WHERE class = 'role' AND o.oid = m.oid
            UNION ALL SELECT roleid FROM pg_auth_members WHERE member = m.oid AND member < 16384
            UNION ALL SELECT 'pg_database_owner'::regrole::oid FROM slipstream.object WHERE class = 'database' AND (definition ->> 'owner')::oid = m.oid) granted(oid))
        SELECT jsonb_build_object('hostRules', CASE WHEN role_oid IS DISTINCT FROM to_regrole('slipstream_reader') THEN d.definition -> 'hostRules' END,
            'connectionLimit', nullif(d.definition -> 'connectionLimit', '-1'), 'isSuperuser', (SELECT definition -> 'superuser' FROM login_role),
            'groups', ARRAY(SELECT coalesce(o.definition ->> 'name', m.oid::regrole::text)
                FROM membership m LEFT JOIN slipstream.object o ON o.class = 'role' AND o.oid = m.oid WHERE o.definition ? 'name' OR m.oid < 16384))
        FROM slipstream.object d WHERE d.class = 'database');
END $$;

CREATE OR REPLACE FUNCTION slipstream.list_login_problems() RETURNS SETOF text LANGUAGE sql STABLE AS $$
    SELECT 'logins: ' || reason FROM slipstream.rejected_setting
    UNION SELECT 'logins: ' || coalesce('the primary''s pg_hba.conf is unknown, because ' || (definition -> 'hostRules' ->> 'failure'),
        'the primary''s pg_hba.conf and server settings do not apply until a relay is upgraded')
    FROM slipstream.object WHERE class = 'database' AND definition -> 'hostRules' -> 'rules' IS NULL
$$;

CREATE OR REPLACE FUNCTION slipstream.refuse_login() RETURNS event_trigger LANGUAGE plpgsql AS $$
BEGIN
    PERFORM slipstream.refuse('the function of a login event trigger is not replicated');
END $$;
