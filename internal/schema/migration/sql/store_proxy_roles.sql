-- A superuser of the primary reads everything through its membership in slipstream_superusers, which its own members must not
-- inherit. So they inherit nothing from it, and instead from its proxy: a role with copies of its privileges, policies and other memberships.
-- Before version 16 a membership has no INHERIT option, and goes through a NOINHERIT role.
-- A built-in role that the store does not grant has a proxy too, since a policy or a grant can name it.

DROP FUNCTION IF EXISTS slipstream.link_proxy_roles(), slipstream.list_proxy_policy_statements;

CREATE OR REPLACE FUNCTION slipstream.get_proxy_name(role_oid oid) RETURNS text LANGUAGE sql STABLE PARALLEL SAFE
RETURN 'slipstream_role_' || role_oid::text || '_privileges';

CREATE OR REPLACE FUNCTION slipstream.create_role(role_name text) RETURNS oid LANGUAGE plpgsql AS $$
BEGIN
    EXECUTE format('CREATE ROLE %I', role_name);
    RETURN quote_ident(role_name)::regrole;
END $$;

CREATE OR REPLACE FUNCTION slipstream.list_inherited_memberships()
RETURNS TABLE (member_role regrole, is_member_superuser boolean, group_role regrole, is_group_superuser boolean) LANGUAGE sql STABLE AS $$
    SELECT m.store_oid, (m.definition -> 'superuser')::boolean, coalesce(g.store_oid, granted.role), coalesce((g.definition -> 'superuser')::boolean, false)
    FROM slipstream.object m CROSS JOIN jsonb_to_recordset(m.definition -> 'memberships') granted(role oid, inherit boolean)
    LEFT JOIN LATERAL (SELECT * FROM slipstream.object WHERE (class, oid, sub) = ('role', granted.role, 0) OFFSET 0) g ON true
    WHERE m.class = 'role' AND granted.inherit
$$;

CREATE OR REPLACE FUNCTION slipstream.list_builtin_memberships()
RETURNS TABLE (member_role oid, group_role oid, is_group_superuser boolean, inherits boolean, can_set boolean, is_admin boolean) LANGUAGE sql STABLE AS $$
    SELECT member, coalesce(g.store_oid, role), coalesce((g.definition -> 'superuser')::boolean, false), inherit, set, admin
    FROM slipstream.object d CROSS JOIN jsonb_to_recordset(nullif(d.definition -> 'builtinMemberships', 'null')) m(member oid, role oid, inherit boolean, set boolean, admin boolean)
    LEFT JOIN LATERAL (SELECT * FROM slipstream.object WHERE (class, oid, sub) = ('role', m.role, 0) OFFSET 0) g ON true
    WHERE d.class = 'database' AND (g.oid IS NOT NULL OR role BETWEEN 11 AND 16383)
$$;

-- A GRANT that may form a cycle.
CREATE OR REPLACE FUNCTION slipstream.insert_membership(group_oid oid, member_oid oid, inherits boolean, can_set boolean, is_admin boolean) RETURNS void LANGUAGE sql AS $$
    INSERT INTO pg_auth_members SELECT * FROM jsonb_populate_record(NULL::pg_auth_members, jsonb_build_object('roleid', group_oid, 'member', member_oid, 'grantor', 10,
        'oid', pg_nextoid('pg_auth_members', 'oid', to_regclass('pg_auth_members_oid_index')), 'admin_option', is_admin, 'inherit_option', inherits, 'set_option', can_set))
    WHERE NOT EXISTS (SELECT FROM pg_auth_members WHERE roleid = group_oid AND member = member_oid)
$$;

-- Each proxy with the roles whose privileges it has.
CREATE OR REPLACE FUNCTION slipstream.list_proxy_roles() RETURNS TABLE (proxy oid, original oid) LANGUAGE sql STABLE AS $$
    SELECT p.oid, unnest(CASE role_oid WHEN datdba THEN ARRAY[role_oid, 'pg_database_owner'::regrole::oid] ELSE ARRAY[role_oid] END)
    FROM pg_authid p JOIN pg_database ON datname = current_database(), CAST(substring(rolname FROM '\d+') AS oid) role_oid
    WHERE rolname LIKE 'slipstream\_role\_%\_privileges'
$$;

-- Precedes changes of memberships, which could otherwise form a cycle with those that the link functions have added.
CREATE OR REPLACE FUNCTION slipstream.unlink_proxy_roles() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    statement text;
BEGIN
    DELETE FROM pg_auth_members WHERE roleid = 'slipstream_role_all'::regrole OR member BETWEEN 11 AND 16383
        AND NOT (member = 'pg_monitor'::regrole AND roleid = ANY ('{pg_read_all_settings,pg_read_all_stats,pg_stat_scan_tables}'::regrole[]::oid[]));
    FOR statement IN
        SELECT format('REVOKE %s FROM %s', roleid::regrole, member::regrole) FROM slipstream.list_proxy_roles() JOIN pg_auth_members ON proxy IN (roleid, member)
        UNION SELECT 'DROP ROLE ' || rolname FROM pg_authid WHERE rolname LIKE 'slipstream\_role\_%\_members'
    LOOP
        EXECUTE statement;
    END LOOP;
END $$;

-- Creates the proxies that are needed and sets their memberships. It returns the others.
CREATE OR REPLACE FUNCTION slipstream.link_proxy_roles(granted_builtin_roles name[], OUT has_created boolean, OUT obsolete_proxies oid[]) LANGUAGE plpgsql AS $$
DECLARE
    withheld_roles oid[] := ARRAY(SELECT oid FROM pg_authid WHERE oid BETWEEN 11 AND 16383 AND rolname <> ALL (granted_builtin_roles));
    needed text[] := ARRAY(SELECT DISTINCT slipstream.get_proxy_name(group_role) FROM (
        SELECT group_role::oid, is_group_superuser FROM slipstream.list_inherited_memberships()
        UNION ALL SELECT group_role, is_group_superuser FROM slipstream.list_builtin_memberships()) granted
        WHERE is_group_superuser OR group_role = ANY (withheld_roles));
    has_options boolean := current_setting('server_version_num')::integer >= 160000;
    role_name text;
    m record;
BEGIN
    PERFORM slipstream.create_role(name) FROM unnest(needed) name WHERE to_regrole(name) IS NULL;
    has_created := FOUND;
    obsolete_proxies := ARRAY(SELECT DISTINCT proxy FROM slipstream.list_proxy_roles() WHERE proxy::regrole::text <> ALL (needed));
    FOR m IN SELECT *, is_group_superuser AND NOT is_member_superuser AS uses_proxy FROM slipstream.list_inherited_memberships(),
        to_regrole(slipstream.get_proxy_name(member_role)) member_proxy, to_regrole(slipstream.get_proxy_name(group_role)) group_proxy
        WHERE coalesce(member_proxy, group_proxy) IS NOT NULL
    LOOP
        IF m.group_role = ANY (withheld_roles) THEN
            EXECUTE format('GRANT %s TO %s %s', m.group_proxy, concat_ws(', ', m.member_role, m.member_proxy), CASE WHEN has_options THEN 'WITH INHERIT TRUE, SET FALSE' END);
            CONTINUE;
        ELSIF m.group_proxy IS NOT NULL AND has_options THEN
            EXECUTE format('GRANT %s TO %s WITH INHERIT %s', m.group_role, m.member_role, (NOT m.uses_proxy)::text);
        ELSIF m.uses_proxy THEN
            role_name := 'slipstream_role_' || m.group_role::oid || '_members';
            IF to_regrole(role_name) IS NULL THEN
                EXECUTE format('CREATE ROLE %s NOINHERIT IN ROLE %s', role_name, m.group_role);
            END IF;
            EXECUTE format('REVOKE %s FROM %s; GRANT %s TO %2$s', m.group_role, m.member_role, role_name);
        ELSIF m.group_proxy IS NOT NULL THEN
            EXECUTE format('GRANT %s TO %s', m.group_role, m.member_role);
        END IF;
        IF m.uses_proxy THEN
            EXECUTE format('GRANT %s TO %s %s', m.group_proxy, m.member_role, CASE WHEN has_options THEN 'WITH INHERIT TRUE, SET FALSE' END);
        ELSIF m.is_member_superuser AND m.member_proxy IS NOT NULL AND pg_has_role(m.member_role, m.group_role, 'MEMBER') THEN
            EXECUTE format('GRANT %s TO %s', CASE WHEN m.is_group_superuser THEN m.group_proxy ELSE m.group_role END, m.member_proxy);
        END IF;
    END LOOP;
    UPDATE pg_auth_members SET admin_option = true
    FROM slipstream.object o, jsonb_to_recordset(o.definition -> 'memberships') granted(role oid, admin boolean)
    WHERE needed <> '{}' AND o.class = 'role' AND admin AND member = o.store_oid AND roleid = to_regrole(slipstream.get_proxy_name(
        coalesce((SELECT store_oid FROM slipstream.object WHERE (class, oid, sub) = ('role', granted.role, 0)), granted.role)));
END $$;

-- Gives built-in roles their memberships. slipstream_superusers is a member of some, so these can form a cycle.
CREATE OR REPLACE FUNCTION slipstream.link_builtin_roles() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    PERFORM slipstream.insert_membership(coalesce(CASE WHEN is_group_superuser OR group_role < 16384 THEN to_regrole(slipstream.get_proxy_name(group_role))::oid END, group_role),
        member_role, inherits, can_set, is_admin)
    FROM slipstream.list_builtin_memberships();
END $$;

-- Follows the revocation of the memberships that initdb gives pg_monitor. The primary's superusers keep them.
CREATE OR REPLACE FUNCTION slipstream.link_monitor_role() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    EXECUTE (SELECT concat(string_agg(format(CASE WHEN is_granted THEN 'GRANT %s TO pg_monitor'
            ELSE 'REVOKE %s FROM pg_monitor; GRANT %1$s TO slipstream_superusers' END, group_role), ';'))
        FROM slipstream.object, unnest('{pg_read_all_settings,pg_read_all_stats,pg_stat_scan_tables}'::regrole[]) group_role,
            LATERAL (SELECT definition -> 'monitorRoles' @> to_jsonb(group_role::oid::bigint)) g(is_granted)
        WHERE class = 'database' AND is_granted <> EXISTS (SELECT FROM pg_auth_members WHERE member = 'pg_monitor'::regrole AND roleid = group_role));
END $$;

-- slipstream_role_all is a member of every role, so that a superuser that joins it can SET ROLE. GRANT would reject that cycle, but
-- PostgreSQL's search of memberships visits each role once. A superuser with an ordinary member does not join: that member would be in every role too.
CREATE OR REPLACE FUNCTION slipstream.link_superusers_to_all_roles() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    all_role oid := 'slipstream_role_all'::regrole;
    missing_roles text := (SELECT string_agg(store_oid::regrole::text, ', ') FROM (SELECT store_oid FROM slipstream.object WHERE class = 'role'
        EXCEPT SELECT roleid FROM pg_auth_members WHERE member = all_role) missing);
BEGIN
    IF missing_roles IS NOT NULL THEN
        EXECUTE format('GRANT %s TO slipstream_role_all', missing_roles);
    END IF;
    PERFORM slipstream.insert_membership(all_role, member, true, true, false) FROM (
    WITH RECURSIVE superuser AS (SELECT member FROM pg_auth_members WHERE roleid = 'slipstream_superusers'::regrole),
    descendant(superuser_oid, role_oid) AS (SELECT member, member FROM superuser
        UNION SELECT superuser_oid, member FROM descendant JOIN pg_auth_members ON roleid = role_oid AND member <> all_role)
    TABLE superuser EXCEPT SELECT superuser_oid FROM descendant WHERE role_oid NOT IN (TABLE superuser)) joining;
END $$;

CREATE OR REPLACE FUNCTION slipstream.has_store_role(oid, oid, text) RETURNS boolean LANGUAGE internal STABLE STRICT PARALLEL SAFE AS 'pg_has_role_id_id';

CREATE OR REPLACE FUNCTION slipstream.has_role(user_oid oid, role_oid oid, privilege text) RETURNS boolean LANGUAGE sql STABLE PARALLEL SAFE
RETURN CASE slipstream.has_store_role(user_oid, role_oid, privilege) WHEN true THEN true
    WHEN false THEN slipstream.has_store_role(user_oid, to_regrole('slipstream_superusers'), 'USAGE')
        OR slipstream.has_store_role(user_oid, to_regrole(slipstream.get_proxy_name(role_oid)), privilege) IS TRUE END;

-- pg_has_role answers as on the primary. The planner inlines these definitions, which takes precedence over the built-in code.
DO $$
DECLARE
    statement text;
BEGIN
    FOR statement IN
        SELECT format('CREATE OR REPLACE FUNCTION pg_catalog.pg_has_role(%s) RETURNS boolean LANGUAGE sql STABLE PARALLEL SAFE RETURN slipstream.has_role(%s, %s, $%s)',
            oidvectortypes(proargtypes),
            CASE WHEN pronargs = 2 THEN 'quote_ident(current_user)::regrole' WHEN proargtypes[0] = 'name'::regtype THEN 'quote_ident($1)::regrole' ELSE '$1' END,
            format(CASE proargtypes[pronargs - 2] WHEN 'name'::regtype THEN 'quote_ident($%s)::regrole' ELSE '$%s' END, pronargs - 1), pronargs)
        FROM pg_proc WHERE proname = 'pg_has_role' AND oid < 16384
    LOOP
        EXECUTE statement;
    END LOOP;
END $$;

-- Updates the proxies' privileges on the database, the schemas, the parameters, and the given relations and functions. NULL means all of those.
CREATE OR REPLACE FUNCTION slipstream.copy_proxy_privileges(object_oids oid[], obsolete_proxies oid[]) RETURNS void
LANGUAGE plpgsql SET plan_cache_mode = force_custom_plan AS $$
DECLARE
    proxies oid[];
    originals oid[];
BEGIN
    SELECT array_agg(proxy), array_agg(CASE WHEN proxy <> ALL (obsolete_proxies) THEN original END) INTO proxies, originals FROM slipstream.list_proxy_roles();
    PERFORM slipstream.write_acl(class, object_oid, sub, expected)
    FROM (SELECT class, object_oid, sub, owner_oid, coalesce(acl, default_acl) AS present FROM slipstream.list_acls() WHERE class <> 'type'
        AND (object_oids IS NULL OR class IN ('database', 'schema') OR object_oid = ANY (object_oids)) AND cardinality(coalesce(acl, default_acl)) > 0
        UNION ALL SELECT 'parameter', object_oid, 0, 10::oid, acl FROM slipstream.list_parameter_acls() OFFSET 0) o,
    LATERAL (SELECT ARRAY(SELECT item FROM unnest(present) item WHERE NOT EXISTS (SELECT FROM aclexplode(ARRAY[item]) WHERE grantee = ANY (proxies)))
        || ARRAY(SELECT slipstream.make_acl_item(proxy, owner_oid, array_agg(privilege_type))
            FROM aclexplode(present) JOIN unnest(proxies, originals) p(proxy, original) ON original = grantee GROUP BY proxy ORDER BY proxy) OFFSET 0) e(expected)
    WHERE expected <> present;
END $$;

-- The statements that update the proxies' policies on the given relations, or on all for NULL. A member of a table's owner is exempt
-- from row-level security. A permissive policy has that effect unless the table has a restrictive one, in which case it is refused.
CREATE OR REPLACE FUNCTION slipstream.list_proxy_policy_statements(relations oid[], obsolete_proxies oid[])
RETURNS TABLE (table_oid oid, statement text) LANGUAGE sql STABLE AS $$
    WITH proxy_role AS (SELECT proxy, CASE WHEN proxy <> ALL (obsolete_proxies) THEN original END AS original FROM slipstream.list_proxy_roles()),
    policy AS (SELECT *, polroles <@ ARRAY(SELECT proxy FROM proxy_role) AS is_added FROM pg_policy WHERE relations IS NULL OR polrelid = ANY (relations)),
    expected(polrelid, polname, clauses) AS (
        SELECT c.oid, (proxy::regrole || suffix)::name, format('AS %s TO %s USING (%s)', kind, proxy::regrole, condition)
        FROM pg_class c JOIN proxy_role ON original = relowner, (VALUES ('', 'PERMISSIVE', 'true'), ('_refusal', 'RESTRICTIVE',
            'slipstream.refuse(''on a replica, a member of a superuser role must SET ROLE to read a table of that role with a restrictive policy'')')) k(suffix, kind, condition)
        WHERE (relations IS NULL OR c.oid = ANY (relations)) AND relrowsecurity AND NOT relforcerowsecurity
          AND (kind = 'PERMISSIVE' OR EXISTS (SELECT FROM policy WHERE polrelid = c.oid AND NOT polpermissive AND NOT is_added)))
    SELECT polrelid, format(CASE WHEN clauses IS NULL THEN 'DROP POLICY %I ON %s' ELSE 'CREATE POLICY %I ON %s %s' END, polname, polrelid::regclass, clauses)
    FROM expected FULL JOIN (SELECT * FROM policy WHERE is_added) added USING (polrelid, polname) WHERE clauses IS NULL OR added.oid IS NULL
    UNION ALL
    SELECT polrelid, format('ALTER POLICY %I ON %s TO %s', polname, polrelid::regclass, array_to_string(roles::regrole[], ', '))
    FROM policy, LATERAL (SELECT ARRAY(SELECT unnest(polroles) EXCEPT SELECT proxy FROM proxy_role UNION SELECT proxy FROM proxy_role WHERE original = ANY (polroles))) r(roles)
    WHERE NOT is_added AND NOT (roles @> polroles AND roles <@ polroles)
$$;

CREATE OR REPLACE FUNCTION slipstream.has_store_row_security(oid) RETURNS boolean LANGUAGE internal STABLE STRICT PARALLEL SAFE AS 'row_security_active';

CREATE OR REPLACE FUNCTION slipstream.find_exempt_proxy(table_oid oid) RETURNS oid LANGUAGE sql STABLE PARALLEL SAFE SECURITY DEFINER
RETURN (SELECT to_regrole(slipstream.get_proxy_name(relowner)) FROM pg_class WHERE oid = table_oid AND NOT relforcerowsecurity);

CREATE OR REPLACE FUNCTION slipstream.has_row_security(table_oid oid) RETURNS boolean LANGUAGE sql STABLE PARALLEL SAFE
RETURN slipstream.has_store_row_security(table_oid)
    AND slipstream.has_store_role(quote_ident(current_user)::regrole, slipstream.find_exempt_proxy(table_oid), 'USAGE') IS NOT TRUE;

-- These are inlined as pg_has_role is.
CREATE OR REPLACE FUNCTION pg_catalog.row_security_active(oid) RETURNS boolean LANGUAGE sql STABLE PARALLEL SAFE RETURN slipstream.has_row_security($1);
CREATE OR REPLACE FUNCTION pg_catalog.row_security_active(text) RETURNS boolean LANGUAGE sql STABLE PARALLEL SAFE RETURN slipstream.has_row_security($1::regclass);
