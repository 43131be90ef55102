-- The functions that the gateway adds to the statements of pg_dump (gateway/dump.go).

-- The store has materialized views and foreign tables as ordinary tables, whose rows pg_dump would copy.
CREATE OR REPLACE FUNCTION slipstream.get_primary_kind(relation_oid oid, store_kind "char") RETURNS "char"
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN coalesce((SELECT (definition ->> 'kind')::"char" FROM slipstream.table_state JOIN slipstream.object ON class = 'relation' AND oid = id
        WHERE store_kind = 'r' AND table_state.store_oid = relation_oid AND definition ->> 'kind' IN ('m', 'f')), store_kind);
END $$;

-- Whether a table or a sequence is unlogged on the primary.
CREATE OR REPLACE FUNCTION slipstream.is_unlogged(relation_oid oid) RETURNS boolean
LANGUAGE plpgsql STABLE PARALLEL SAFE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN EXISTS (SELECT FROM slipstream.table_state JOIN slipstream.object ON class = 'relation' AND oid = id
        WHERE table_state.store_oid = relation_oid AND definition -> 'isUnlogged' = 'true');
END $$;

-- What a dump of the store lacks, or has in addition, apart from the result of capture/sql/dump_omissions.sql.
-- table_oid is 0 for an object that belongs to no relation, and NULL for any dump.
CREATE OR REPLACE FUNCTION slipstream.list_dump_differences() RETURNS TABLE (table_oid oid, part text) LANGUAGE sql STABLE AS $$
    WITH relation AS MATERIALIZED (SELECT oid AS id, store_oid, definition FROM slipstream.object WHERE class = 'relation')
    SELECT store_oid, format('the constraints of %s, until a relay has been upgraded', store_oid::regclass)
    FROM relation WHERE id IN (SELECT slipstream.list_tables_without_constraint_list())
    UNION ALL SELECT store_oid, format('the definition of %s', store_oid::regclass) FROM relation WHERE definition ->> 'kind' IN ('m', 'f')
    UNION ALL SELECT r.store_oid, format('the triggers of %s', r.store_oid::regclass)
    FROM relation r JOIN slipstream.object o ON o.oid = id AND sub = -1 AND o.definition -> 'hasTriggers' = 'true'
    UNION ALL SELECT conrelid, format('constraint %I on %s', conname, conrelid::regclass)
    FROM slipstream.displayed_constraint WHERE contype NOT IN ('f', 'n')
    UNION ALL SELECT adrelid, format('a default of %s', adrelid::regclass) FROM slipstream.displayed_default
    UNION ALL SELECT attrelid, format('NOT NULL of %s.%I', attrelid::regclass, attname) FROM relation JOIN pg_attribute ON attrelid = store_oid
    WHERE attnum > 0 AND attnotnull AND definition ->> 'kind' IN ('r', 'p') AND current_setting('server_version_num')::int >= 180000
        AND NOT EXISTS (SELECT FROM pg_constraint WHERE conrelid = attrelid AND contype = 'n' AND conkey[1] = attnum)
    UNION ALL SELECT nullif(r.store_oid, 0), format('%s %s: %s', class, quote_ident(o.definition ->> 'name'), error)
    FROM slipstream.object o LEFT JOIN relation r ON id = CASE class WHEN 'relation' THEN o.oid ELSE parent END AND class NOT IN ('label', 'check')
    WHERE error <> '' AND class NOT IN ('role', 'database')
    UNION ALL SELECT coalesce(described.store_oid, indrelid), format('the primary''s indexes of %s', coalesce(described.store_oid, indrelid)::regclass)
    FROM (SELECT r.store_oid, (o.definition ->> 'name')::name AS name FROM relation r JOIN slipstream.object o ON parent = id AND class = 'index') described
    FULL JOIN (SELECT indrelid, relname FROM relation JOIN pg_index ON indrelid = store_oid AND indisvalid JOIN pg_class c ON c.oid = indexrelid) built
        ON (indrelid, relname) = (described.store_oid, name)
    WHERE indrelid IS NULL OR name IS NULL
    -- A store does not run ALTER EXTENSION ADD or DROP for every object.
    UNION ALL SELECT NULL, format('the extension membership of %s %I', class, definition ->> 'name') FROM slipstream.object o
    WHERE (class IN ('function', 'type') OR class = 'relation' AND definition ->> 'kind' <> 'c') AND store_oid <> 0
        AND (o.oid IN (SELECT jsonb_array_elements_text(definition -> 'memberOIDs')::oid FROM slipstream.object WHERE class = 'extension'))
            <> (store_oid IN (SELECT objid FROM ONLY pg_depend WHERE deptype = 'e'))
    -- The replica's own roles stand in for the primary's superusers.
    UNION ALL SELECT CASE classid WHEN 'pg_class'::regclass THEN objid ELSE coalesce((SELECT polrelid FROM pg_policy WHERE oid = objid), 0) END,
        format('the primary''s privileges on %s %s', identified.type, identity)
    FROM pg_shdepend d, pg_identify_object(classid, objid, objsubid) identified
    WHERE dbid = (SELECT oid FROM pg_database WHERE datname = current_database()) AND objid >= 16384
        AND starts_with(pg_get_userbyid(refobjid), 'slipstream_') AND refobjid NOT IN (SELECT store_oid FROM slipstream.object WHERE class = 'role')
        AND coalesce(identified.schema, identity) NOT IN ('slipstream', 'pg_slipstream', 'pg_catalog')
        AND NOT EXISTS (SELECT FROM ONLY pg_depend WHERE (classid, objid, deptype) = (d.classid, d.objid, 'e'))
    -- pg_shdepend lacks the grants on types.
    UNION ALL SELECT 0, format('the primary''s privileges on type %s', oid::regtype) FROM pg_type, aclexplode(nullif(typacl, '{}'))
    WHERE grantee = 'slipstream_superusers'::regrole
$$;

-- A field of the result of capture/sql/dump_omissions.sql, or NULL. Only a dump of data runs without that result.
CREATE OR REPLACE FUNCTION slipstream.get_primary_dump_field(field text) RETURNS jsonb LANGUAGE sql STABLE PARALLEL SAFE
RETURN nullif(convert_from(decode(nullif(current_setting('slipstream_store.dump_omissions', true), ''), 'hex'), getdatabaseencoding())::jsonb
    -> field, 'null');

CREATE OR REPLACE FUNCTION slipstream.list_outdated_index_parameters() RETURNS TABLE (table_oid oid, part text) LANGUAGE sql STABLE AS $$
    SELECT indrelid, format('the storage parameters of index %s', indexrelid::regclass)
    FROM slipstream.object o JOIN slipstream.table_state t ON t.id = o.parent JOIN pg_index ON indrelid = t.store_oid
    JOIN pg_class c ON c.oid = indexrelid AND relname = (o.definition ->> 'name')::name
    WHERE o.class = 'index' AND relkind = 'i'
        AND to_jsonb(reloptions) IS DISTINCT FROM (SELECT slipstream.get_primary_dump_field('indexParameters')) -> o.oid::text
$$;

-- Changes with each definition that a schema dump can contain. A capture of the roles rewrites the first three omitted classes at any time.
CREATE OR REPLACE FUNCTION slipstream.hash_dumped_definitions() RETURNS text
LANGUAGE sql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
    SELECT concat(sum(hashtextextended(concat(class, sub, definition - '{storage,rowWriter,isChecked}'::text[]), oid::bigint)))
    FROM slipstream.object WHERE class NOT IN ('role', 'database', 'builtinPrivileges', 'replication')
$$;

-- The gateway replaces catalogs with the next three functions. pg_dump does not allow its session to read a view.
CREATE OR REPLACE FUNCTION slipstream.list_dumped_settings() RETURNS SETOF pg_db_role_setting LANGUAGE sql STABLE AS $$
    SELECT d.oid, setrole::oid, setconfig
    FROM pg_database d, jsonb_to_recordset(slipstream.get_primary_dump_field('settings')) s(setrole regrole, setconfig text[])
    WHERE datname = current_database()
$$;

CREATE OR REPLACE FUNCTION slipstream.list_dumped_databases() RETURNS SETOF pg_database LANGUAGE sql STABLE AS $$
    SELECT dumped.*
    FROM pg_database d, jsonb_populate_record(d, coalesce(slipstream.get_primary_dump_field('database'), '{"datacl": null}')) dumped
    WHERE d.datname = current_database()
$$;

-- The store has changed the owners and privileges of extensions' objects since their scripts. pg_dump would write the difference.
CREATE OR REPLACE FUNCTION slipstream.list_dumped_initial_privileges() RETURNS SETOF pg_init_privs LANGUAGE sql STABLE AS $$
    WITH member AS (
        SELECT objid, classid, 0, 'e'::"char", acl FROM ONLY pg_depend JOIN (
            SELECT tableoid, oid, proacl FROM pg_proc UNION ALL SELECT tableoid, oid, typacl FROM pg_type
            UNION ALL SELECT tableoid, oid, relacl FROM pg_class UNION ALL SELECT tableoid, oid, nspacl FROM pg_namespace
        ) o(catalog, oid, acl) ON (catalog, oid) = (classid, objid) WHERE deptype = 'e' AND acl IS NOT NULL)
    TABLE member UNION ALL SELECT * FROM pg_init_privs WHERE objsubid <> 0 OR (objoid, classoid) NOT IN (SELECT objid, classid FROM member)
$$;

-- What a dump of the definitions of the relations would lack, or NULL. 0 stands for the objects that belong to none.
CREATE OR REPLACE FUNCTION slipstream.find_dump_difference(relations oid[]) RETURNS text
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off SET quote_all_identifiers = off AS $$
BEGIN
    RETURN (SELECT coalesce(part, 'an object') FROM (
        -- The gateway does not learn which sequences are dumped.
        SELECT CASE coalesce(definition ->> 'kind', '') WHEN '' THEN "table" WHEN 'c' THEN 0 WHEN 'S' THEN NULL ELSE store_oid END, part
        FROM jsonb_to_recordset(slipstream.get_primary_dump_field('omissions')) o("table" oid, part text)
        LEFT JOIN slipstream.object r ON class = 'relation' AND r.oid = "table"
        WHERE r.oid IS NOT NULL OR "table" = 0
        UNION ALL SELECT * FROM slipstream.list_outdated_index_parameters() UNION ALL SELECT * FROM slipstream.list_dump_differences()) d(table_oid, part)
    WHERE table_oid IS NULL OR table_oid = ANY (relations) LIMIT 1);
END $$;

-- An enum in each schema, if a dump of a whole schema has to fail. pg_dump queries its labels unless it dumps only data or named tables,
-- and the gateway then refuses the dump. One that selects no other object would send no query that tells it from a dump of data.
CREATE OR REPLACE FUNCTION slipstream.list_probe_types() RETURNS SETOF pg_type
LANGUAGE sql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
    SELECT probe.* FROM pg_namespace n, pg_type template, jsonb_populate_record(template, jsonb_build_object(
        'oid', n.oid, 'typname', 'slipstream_probe', 'typnamespace', n.oid, 'typowner', nspowner, 'typtype', 'e', 'typarray', 0)) probe
    WHERE template.oid = 'oid'::regtype AND nspname !~ '^(pg_|(information_schema|slipstream)$)'
        AND (slipstream.get_primary_dump_field('database') IS NULL OR slipstream.find_dump_difference('{0}') IS NOT NULL)
$$;

-- Fails unless find_dump_difference finds nothing.
CREATE OR REPLACE FUNCTION slipstream.check_schema_dump(relations oid[]) RETURNS void
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    difference text := slipstream.find_dump_difference(relations);
BEGIN
    IF difference IS NOT NULL THEN
        PERFORM slipstream.raise_refusal('object_not_in_prerequisite_state',
            format('a schema dump of a replica would lack %s; dump the schema on the primary, or pass --data-only', difference), false);
    END IF;
END $$;
