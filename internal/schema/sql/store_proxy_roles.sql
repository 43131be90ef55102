-- A superuser of the primary reads everything through its membership in slipstream_superusers, which its own members must not
-- inherit. So they inherit nothing from it, and instead from its proxy: a role with copies of its privileges, policies and other memberships.
-- Before version 16 a membership has no INHERIT option, and goes through a NOINHERIT role.

CREATE OR REPLACE FUNCTION slipstream.get_proxy_name(primary_oid oid) RETURNS text LANGUAGE sql IMMUTABLE AS $$
    SELECT 'slipstream_role_' || primary_oid::text || '_privileges'
$$;

-- The OIDs are the primary's, and the roles the store's.
CREATE OR REPLACE FUNCTION slipstream.list_inherited_memberships()
RETURNS TABLE (member_oid oid, member_role regrole, is_member_superuser boolean, group_oid oid, group_role regrole, is_group_superuser boolean)
LANGUAGE sql STABLE AS $$
    SELECT m.oid, m.store_oid, (m.definition -> 'superuser')::boolean, granted.role, coalesce(g.store_oid, granted.role), coalesce((g.definition -> 'superuser')::boolean, false)
    FROM slipstream.object m CROSS JOIN jsonb_to_recordset(m.definition -> 'memberships') granted(role oid, inherit boolean)
    LEFT JOIN slipstream.object g ON g.class = 'role' AND g.oid = granted.role WHERE m.class = 'role' AND granted.inherit
$$;

-- Each proxy with the roles whose privileges it has.
CREATE OR REPLACE FUNCTION slipstream.list_proxy_roles() RETURNS TABLE (proxy oid, original oid) LANGUAGE sql STABLE AS $$
    SELECT p.oid, unnest(CASE o.store_oid WHEN datdba THEN ARRAY[o.store_oid, 'pg_database_owner'::regrole::oid] ELSE ARRAY[o.store_oid] END)
    FROM pg_authid p JOIN pg_database ON datname = current_database()
    LEFT JOIN slipstream.object o ON o.class = 'role' AND o.oid = substring(rolname FROM '^slipstream_role_(\d+)_')::oid
    WHERE rolname LIKE 'slipstream\_role\_%\_privileges'
$$;

-- Precedes changes of memberships, which could otherwise form a cycle with those that the next two functions have added.
CREATE OR REPLACE FUNCTION slipstream.unlink_proxy_roles() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    statement text;
BEGIN
    FOR statement IN
        SELECT format('REVOKE %s FROM %s', roleid::regrole, member::regrole) FROM slipstream.list_proxy_roles() JOIN pg_auth_members ON proxy IN (roleid, member)
        UNION SELECT format('REVOKE %s FROM %s', roleid::regrole, member::regrole) FROM pg_auth_members WHERE roleid = 'slipstream_role_all'::regrole
        UNION SELECT 'DROP ROLE ' || rolname FROM pg_authid WHERE rolname LIKE 'slipstream\_role\_%\_members'
    LOOP
        EXECUTE statement;
    END LOOP;
END $$;

-- Creates the proxies that are needed and sets their memberships. It returns the others.
CREATE OR REPLACE FUNCTION slipstream.link_proxy_roles(OUT has_created boolean, OUT obsolete_proxies oid[]) LANGUAGE plpgsql AS $$
DECLARE
    needed text[] := ARRAY(SELECT DISTINCT slipstream.get_proxy_name(group_oid) FROM slipstream.list_inherited_memberships() WHERE is_group_superuser);
    role_name text;
    m record;
BEGIN
    FOR role_name IN SELECT name FROM unnest(needed) name WHERE to_regrole(name) IS NULL LOOP
        EXECUTE 'CREATE ROLE ' || role_name;
    END LOOP;
    has_created := FOUND;
    obsolete_proxies := ARRAY(SELECT DISTINCT proxy FROM slipstream.list_proxy_roles() WHERE proxy::regrole::text <> ALL (needed));
    FOR m IN SELECT *, is_group_superuser AND NOT is_member_superuser AS uses_proxy FROM slipstream.list_inherited_memberships(),
        to_regrole(slipstream.get_proxy_name(member_oid)) member_proxy, to_regrole(slipstream.get_proxy_name(group_oid)) group_proxy
        WHERE coalesce(member_proxy, group_proxy) IS NOT NULL
    LOOP
        IF m.group_proxy IS NOT NULL AND current_setting('server_version_num')::integer >= 160000 THEN
            EXECUTE format('GRANT %s TO %s WITH INHERIT %s', m.group_role, m.member_role, (NOT m.uses_proxy)::text);
        ELSIF m.uses_proxy THEN
            role_name := 'slipstream_role_' || m.group_oid || '_members';
            IF to_regrole(role_name) IS NULL THEN
                EXECUTE format('CREATE ROLE %s NOINHERIT IN ROLE %s', role_name, m.group_role);
            END IF;
            EXECUTE format('REVOKE %s FROM %s; GRANT %s TO %2$s', m.group_role, m.member_role, role_name);
        ELSIF m.group_proxy IS NOT NULL THEN
            EXECUTE format('GRANT %s TO %s', m.group_role, m.member_role);
        END IF;
        IF m.uses_proxy THEN
            EXECUTE format('GRANT %s TO %s', m.group_proxy, m.member_role);
        ELSIF m.is_member_superuser AND m.member_proxy IS NOT NULL AND pg_has_role(m.member_role, m.group_role, 'MEMBER') THEN
            EXECUTE format('GRANT %s TO %s', CASE WHEN m.is_group_superuser THEN m.group_proxy ELSE m.group_role END, m.member_proxy);
        END IF;
    END LOOP;
END $$;

-- slipstream_role_all is a member of the other roles, so that a superuser can SET ROLE to them. A superuser with an ordinary member
-- does not join it, because that member would be in every role too.
CREATE OR REPLACE FUNCTION slipstream.link_superusers_to_all_roles() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    statement text;
BEGIN
    FOR statement IN
        WITH RECURSIVE described AS (SELECT store_oid, definition @> '{"superuser": true}' AS is_superuser, definition @> '{"login": true}' AS can_login
            FROM slipstream.object WHERE class = 'role' AND definition ? 'name'),
        descendant(superuser_oid, role_oid) AS (SELECT store_oid, store_oid FROM described WHERE is_superuser AND can_login
            UNION SELECT superuser_oid, member FROM descendant JOIN pg_auth_members ON roleid = role_oid AND member <> 'slipstream_role_all'::regrole),
        joining AS (SELECT DISTINCT role_oid FROM descendant
            WHERE superuser_oid NOT IN (SELECT superuser_oid FROM descendant JOIN described ON store_oid = role_oid WHERE NOT is_superuser)),
        granted AS (SELECT roleid FROM pg_auth_members WHERE member = 'slipstream_role_all'::regrole)
        SELECT format(template, string_agg(role_oid::regrole::text, ', ')) FROM (
            SELECT 1, 'REVOKE %s FROM slipstream_role_all', * FROM (TABLE joining INTERSECT TABLE granted) r
            UNION ALL SELECT 2, 'GRANT %s TO slipstream_role_all', * FROM (SELECT store_oid FROM described EXCEPT TABLE joining EXCEPT TABLE granted) g
            UNION ALL SELECT 3, 'GRANT slipstream_role_all TO %s', * FROM joining) s(step, template, role_oid)
        GROUP BY step, template ORDER BY step
    LOOP
        EXECUTE statement;
    END LOOP;
END $$;

-- Updates the proxies' privileges on the database, the schemas, and the given relations and functions. NULL means all of those.
CREATE OR REPLACE FUNCTION slipstream.copy_proxy_privileges(object_oids oid[], obsolete_proxies oid[]) RETURNS void
LANGUAGE plpgsql SET plan_cache_mode = force_custom_plan AS $$
DECLARE
    proxies oid[];
    originals oid[];
BEGIN
    SELECT array_agg(proxy), array_agg(CASE WHEN proxy <> ALL (obsolete_proxies) THEN original END) INTO proxies, originals FROM slipstream.list_proxy_roles();
    PERFORM slipstream.write_acl(class, object_oid, sub, expected)
    FROM (SELECT *, coalesce(acl, default_acl) AS present FROM slipstream.list_acls()
        WHERE (object_oids IS NULL OR class IN ('database', 'schema') OR object_oid = ANY (object_oids)) AND coalesce(acl, default_acl) <> '{}' OFFSET 0) o,
    LATERAL (SELECT ARRAY(SELECT item FROM unnest(present) item WHERE NOT EXISTS (SELECT FROM aclexplode(ARRAY[item]) WHERE grantee = ANY (proxies)))
        || ARRAY(SELECT slipstream.make_acl_item(proxy, owner_oid, array_agg(privilege_type))
            FROM aclexplode(present) JOIN unnest(proxies, originals) p(proxy, original) ON original = grantee GROUP BY proxy ORDER BY proxy) OFFSET 0) e(expected)
    WHERE expected <> present;
END $$;

-- The statements that update the proxies' policies on the given relations, or on all for NULL. A member of a table's owner is exempt
-- from row-level security. A permissive policy has that effect unless the table has a restrictive one, in which case it is refused.
CREATE OR REPLACE FUNCTION slipstream.list_proxy_policy_statements(relations oid[], obsolete_proxies oid[]) RETURNS SETOF text LANGUAGE sql STABLE AS $$
    WITH proxy_role AS (SELECT proxy, CASE WHEN proxy <> ALL (obsolete_proxies) THEN original END AS original FROM slipstream.list_proxy_roles()),
    policy AS (SELECT *, polroles <@ ARRAY(SELECT proxy FROM proxy_role) AS is_added FROM pg_policy WHERE relations IS NULL OR polrelid = ANY (relations)),
    expected(polrelid, polname, clauses) AS (
        SELECT c.oid, (proxy::regrole || suffix)::name, format('AS %s TO %s USING (%s)', kind, proxy::regrole, condition)
        FROM pg_class c JOIN proxy_role ON original = relowner, (VALUES ('', 'PERMISSIVE', 'true'), ('_refusal', 'RESTRICTIVE',
            'slipstream.refuse(''on a replica, a member of a superuser role must SET ROLE to read a table of that role with a restrictive policy'')')) k(suffix, kind, condition)
        WHERE (relations IS NULL OR c.oid = ANY (relations)) AND relrowsecurity AND NOT relforcerowsecurity
          AND (kind = 'PERMISSIVE' OR EXISTS (SELECT FROM policy WHERE polrelid = c.oid AND NOT polpermissive AND NOT is_added)))
    SELECT format(CASE WHEN clauses IS NULL THEN 'DROP POLICY %I ON %s' ELSE 'CREATE POLICY %I ON %s %s' END, polname, polrelid::regclass, clauses)
    FROM expected FULL JOIN (SELECT * FROM policy WHERE is_added) added USING (polrelid, polname) WHERE clauses IS NULL OR added.oid IS NULL
    UNION ALL
    SELECT format('ALTER POLICY %I ON %s TO %s', polname, polrelid::regclass, array_to_string(roles::regrole[], ', '))
    FROM policy, LATERAL (SELECT ARRAY(SELECT unnest(polroles) EXCEPT SELECT proxy FROM proxy_role UNION SELECT proxy FROM proxy_role WHERE original = ANY (polroles))) r(roles)
    WHERE NOT is_added AND NOT (roles @> polroles AND roles <@ polroles)
$$;
