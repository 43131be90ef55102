-- Superusers of the primary and members of pg_signal_backend may cancel other clients. The replica's own sessions are a superuser's, and so are exempt.
DO $$
DECLARE
    membership record;
BEGIN
    GRANT pg_signal_backend TO slipstream_superusers;
    FOR membership IN SELECT store_oid::regrole AS member, granted.inherit
        FROM slipstream.object, jsonb_to_recordset(nullif(definition -> 'memberships', 'null')) granted(role oid, inherit boolean)
        WHERE class = 'role' AND granted.role = 'pg_signal_backend'::regrole
    LOOP
        EXECUTE format('GRANT pg_signal_backend TO %s %s', membership.member,
            CASE WHEN current_setting('server_version_num')::integer >= 160000 THEN concat('WITH INHERIT ', (membership.inherit IS TRUE)::text) END);
    END LOOP;
END $$;
