-- The properties that must be equal on the primary and on the store, read from the system catalogs of either. This does not use the
-- descriptions by which the store follows the primary, so it also finds what those miss. $1 are the names of the primary's superusers.
WITH namespace AS (SELECT * FROM pg_namespace WHERE nspname !~ '^(pg_|(slipstream|information_schema)$)'),
-- The store has roles of its own.
role(oid, name) AS (SELECT oid, rolname::text FROM pg_roles WHERE rolname !~ '^slipstream_(role_|(store|reader|superusers)$)' UNION ALL SELECT 0, 'PUBLIC'),
dependent AS MATERIALIZED (SELECT classid, objid FROM pg_depend WHERE deptype IN ('e', 'i') AND classid IN ('pg_proc'::regclass, 'pg_cast'::regclass)),
relation AS (SELECT c.*, format('relation %I.%I', nspname, relname) AS label FROM pg_class c JOIN namespace n ON n.oid = relnamespace
    WHERE relkind NOT IN ('i', 'I')),
database AS (SELECT * FROM pg_database WHERE datname = current_database()),
object(class, oid, table_oid, label, owner_oid, acl, properties) AS (
    SELECT 'database', 0::oid, 0::oid, 'the database' COLLATE "C", datdba, coalesce(datacl, acldefault('d', datdba)), jsonb_build_object('encoding', encoding) FROM database
    UNION ALL
    SELECT 'schema', oid, 0, format('schema %I', nspname), nspowner, coalesce(nspacl, acldefault('n', nspowner)), '{}' FROM namespace
    UNION ALL
    SELECT 'extension', oid, 0, format('extension %I', extname), NULL, NULL, jsonb_build_object('version', extversion, 'schema', extnamespace::regnamespace)
    FROM pg_extension WHERE extname <> 'plpgsql'
    UNION ALL
    SELECT 'relation', oid, oid, label, relowner, coalesce(relacl, acldefault(CASE relkind WHEN 'S' THEN 's' ELSE 'r' END::"char", relowner)),
        jsonb_build_object('kind', translate(relkind::text, 'mf', 'rr'), 'row security', relrowsecurity, 'forced row security', relforcerowsecurity,
            'options', CASE relkind WHEN 'v' THEN ARRAY(SELECT unnest(reloptions) ORDER BY 1) END,
            -- A pending detach hides the partition from its parent, so the store has detached it.
            'partition bound', CASE WHEN NOT EXISTS (SELECT FROM pg_inherits WHERE inhrelid = oid AND inhdetachpending) THEN pg_get_expr(relpartbound, 0) END,
            'parents', ARRAY(SELECT inhparent::regclass::text COLLATE "C" FROM pg_inherits WHERE inhrelid = oid AND NOT inhdetachpending ORDER BY 1),
            'columns', (SELECT string_agg(concat_ws(' ', quote_ident(attname), format_type(atttypid, atttypmod),
                    'COLLATE ' || nullif(nullif(attcollation, 0), 100)::regcollation::text), ', ' ORDER BY attnum)
                FROM pg_attribute WHERE attrelid = oid AND attnum > 0 AND NOT attisdropped))
        || CASE WHEN EXISTS (SELECT FROM pg_attribute WHERE attrelid = oid AND attgenerated = 'v' AND NOT attisdropped) THEN '{"parsed": true}'::jsonb ELSE '{}' END
    FROM relation
    UNION ALL
    SELECT 'relation', oid, oid, format('column %I of %s', attname, label), NULL, attacl, '{}'
    FROM relation JOIN pg_attribute ON attrelid = oid WHERE attnum > 0 AND NOT attisdropped AND cardinality(attacl) > 0
    UNION ALL
    SELECT 'policy', p.oid, polrelid, format('policy %I of %s', polname, label), NULL, NULL, jsonb_build_object('command', polcmd, 'permissive', polpermissive,
        'roles', ARRAY(SELECT name FROM role WHERE oid = ANY (polroles) ORDER BY 1))
    FROM pg_policy p JOIN relation c ON c.oid = polrelid WHERE polname !~ '^slipstream_role_'
    UNION ALL
    SELECT 'function', p.oid, 0, 'function ' || p.oid::regprocedure::text, proowner, coalesce(proacl, acldefault('f', proowner)),
        jsonb_build_object('source', prosrc, 'parsed', prosqlbody IS NOT NULL, 'result', prorettype::regtype, 'security definer', prosecdef,
            'leakproof', proleakproof, 'parallel', proparallel, 'returns set', proretset, 'argument modes', proargmodes,
            'strict', proisstrict, 'volatility', provolatile, 'settings', proconfig, 'argument names', proargnames,
            'default text', pg_get_expr(proargdefaults, 0), 'aggregate', (
                SELECT concat_ws(', ', aggkind, aggtransfn::regprocedure, aggtranstype::regtype, quote_nullable(agginitval), aggfinalfn::regprocedure)
                FROM pg_aggregate WHERE aggfnoid = p.oid))
    FROM pg_proc p JOIN namespace n ON n.oid = pronamespace WHERE (p.tableoid, p.oid) NOT IN (TABLE dependent)
    UNION ALL
    -- A store that lacks an extension has some of its functions as ordinary ones.
    SELECT 'member', objid, 0, 'function ' || objid::regprocedure::text, NULL, NULL, '{}' FROM dependent WHERE classid = 'pg_proc'::regclass
    UNION ALL
    -- It has placeholders for the operators and casts.
    SELECT 'member', objid, 0, coalesce((SELECT format('cast from %s to %s', castsource::regtype, casttarget::regtype) FROM pg_cast WHERE (tableoid, oid) = (classid, objid)),
        'operator ' || objid::regoperator::text), NULL, NULL, '{}'
    FROM pg_depend WHERE classid IN ('pg_operator'::regclass, 'pg_cast'::regclass) AND deptype = 'e'
    UNION ALL
    SELECT 'operator', o.oid, 0, 'operator ' || o.oid::regoperator::text, NULL, NULL, jsonb_build_object('function', oprcode::oid::regprocedure)
    FROM pg_operator o JOIN namespace n ON n.oid = oprnamespace
    WHERE oprcode::oid <> 0 AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = o.tableoid AND objid = o.oid AND deptype = 'e')
    UNION ALL
    SELECT 'cast', oid, 0, format('cast from %s to %s', castsource::regtype, casttarget::regtype), NULL, NULL, jsonb_build_object('context', castcontext)
    FROM pg_cast WHERE oid >= 16384 AND (tableoid, oid) NOT IN (TABLE dependent)
    UNION ALL
    SELECT 'type', t.oid, 0, format('type %I.%I', nspname, typname), NULL, NULL, jsonb_build_object(
        'not null', typnotnull OR EXISTS (SELECT FROM pg_constraint WHERE contypid = t.oid AND conname = ' not null'),
        'constraints', ARRAY(SELECT conname FROM pg_constraint WHERE contypid = t.oid AND contype = 'c' AND conname <> ' not null' ORDER BY 1),
        'base type', format_type(nullif(typbasetype, 0), typtypmod), 'labels', ARRAY(SELECT enumlabel FROM pg_enum WHERE enumtypid = t.oid ORDER BY enumsortorder))
        -- The store wraps a constraint's expression in a CASE, and can move it to a function (schema/domain.go).
        || (SELECT coalesce(jsonb_object_agg(format('constraint %I text', conname), regexp_replace(expression, '\mvalue\M', 'VALUE', 'g')), '{}')
            FROM pg_constraint c, regexp_replace(coalesce((SELECT pg_get_function_sqlbody(f.oid) FROM pg_depend JOIN pg_proc f ON (f.tableoid, f.oid) = (refclassid, refobjid)
                    WHERE (classid, objid) = (c.tableoid, c.oid) AND pronamespace = 'slipstream'::regnamespace AND proname ~ '^check_\d+$'), pg_get_expr(conbin, 0)),
                '^RETURN |^\s*CASE\s+WHEN \(SESSION_USER = ''slipstream_store''::name\) THEN true\s+ELSE (.*)END$', '\1') expression
            WHERE contypid = t.oid AND contype = 'c' AND conname <> ' not null' AND expression !~ '\mslipstream\.')
    FROM pg_type t JOIN namespace n ON n.oid = typnamespace WHERE typtype IN ('e', 'd', 'r')
    UNION ALL
    SELECT 'configuration', c.oid, 0, format('text search configuration %I.%I', nspname, cfgname), NULL, NULL, jsonb_build_object('mappings', ARRAY(
        SELECT concat(maptokentype, ' ', mapdict::regdictionary) FROM pg_ts_config_map WHERE mapcfg = c.oid ORDER BY maptokentype, mapseqno))
    FROM pg_ts_config c JOIN namespace n ON n.oid = cfgnamespace
    UNION ALL
    SELECT 'dictionary', d.oid, 0, format('text search dictionary %I.%I', nspname, dictname), NULL, NULL, jsonb_build_object(
        'template', (SELECT tmplname FROM pg_ts_template WHERE oid = dicttemplate), 'options', ARRAY(SELECT string_to_table(dictinitoption, ', ') ORDER BY 1))
    FROM pg_ts_dict d JOIN namespace n ON n.oid = dictnamespace
    UNION ALL
    SELECT 'collation', c.oid, 0, format('collation %I.%I', nspname, collname), NULL, NULL, jsonb_build_object('provider', collprovider,
        'deterministic', collisdeterministic, 'locale', CASE collprovider WHEN 'c' THEN concat(collcollate, ' ', collctype) END)
    FROM pg_collation c JOIN namespace n ON n.oid = collnamespace WHERE collencoding IN (-1, (SELECT encoding FROM database))
    UNION ALL
    -- The store represents a superuser, and a membership in one, by other means.
    SELECT 'role', oid, 0, format('role %I', name), NULL, NULL, jsonb_build_object('login', rolcanlogin, 'valid until', rolvaliduntil,
        'inherit', rolinherit OR rolsuper, 'bypass row security', rolbypassrls OR rolsuper, 'connection limit', CASE WHEN rolsuper THEN -1 ELSE rolconnlimit END,
        'memberships', ARRAY( -- On the store, the members of a built-in role have its memberships directly.
            WITH RECURSIVE granted(oid, inherits, can_set) AS (SELECT r.oid, true, true
                -- The options exist from version 16.
                UNION SELECT roleid, inherits AND coalesce((to_jsonb(m) -> 'inherit_option')::boolean, r.rolinherit),
                    can_set AND (to_jsonb(m) -> 'set_option')::boolean IS NOT FALSE
                FROM granted JOIN pg_auth_members m ON member = granted.oid AND (member = r.oid OR member BETWEEN 11 AND 16383))
            SELECT concat(g.name, CASE WHEN NOT bool_or(inherits) AND r.rolname::text <> ALL ($1) THEN ' without INHERIT' END, CASE WHEN NOT bool_or(can_set) THEN ' without SET' END)
            FROM granted JOIN role g USING (oid) WHERE oid <> r.oid AND g.name <> ALL ($1) AND (g.name !~ '^pg_' OR g.name = 'pg_read_all_data')
            GROUP BY g.name ORDER BY g.name),
        'settings', (SELECT jsonb_object_agg(key, substr(setting, length(key) + 2) ORDER BY setrole, setdatabase)
            FROM pg_db_role_setting, unnest(setconfig) setting, lower(split_part(setting, '=', 1)) key
            WHERE rolcanlogin AND slipstream.is_result_setting(key) AND setrole IN (0, r.oid) AND setdatabase IN (0, (SELECT oid FROM database))
              -- The store has server settings in this row.
              AND ((setrole, setdatabase) <> (0, 0) OR to_regclass('slipstream.object') IS NULL)))
    FROM pg_roles r JOIN role USING (oid) WHERE name !~ '^pg_')
SELECT class, oid, table_oid, label, key, coalesce(value, '')
FROM object, jsonb_each_text(properties || jsonb_build_object('owner', (SELECT name FROM role WHERE role.oid = owner_oid),
    -- MAINTAIN exists from version 17.
    'privileges', (SELECT string_agg(DISTINCT privilege_type || ' to ' || name, ', ' ORDER BY privilege_type || ' to ' || name)
        FROM aclexplode(nullif(acl, '{}')) JOIN role ON role.oid = grantee WHERE privilege_type <> 'MAINTAIN')))
