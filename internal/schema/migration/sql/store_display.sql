-- Derives what the catalogs display, and nothing enforces, from slipstream.object. See display.go.
-- A parameter ids has OIDs of the primary, and tables those of the store.

-- The store's attribute numbers for a JSON array of the primary's. An element is NULL if the store lacks that column.
CREATE OR REPLACE FUNCTION slipstream.find_column_numbers(table_id oid, table_oid oid, numbers jsonb) RETURNS int2[]
LANGUAGE plpgsql STABLE STRICT AS $$
BEGIN
    RETURN ARRAY(SELECT CASE WHEN number::int2 <= 0 THEN number::int2 ELSE (
            SELECT attnum FROM pg_attribute WHERE attrelid = table_oid AND attname = (SELECT (definition ->> 'name')::name FROM slipstream.object
                WHERE class = 'column' AND oid = table_id AND sub = number::bigint)) END
        FROM jsonb_array_elements_text(numbers) WITH ORDINALITY u(number, n) ORDER BY n);
END $$;

-- The index that a foreign key with these columns refers to, or 0. preferred_id is the primary's, unless that has been rebuilt since.
CREATE OR REPLACE FUNCTION slipstream.find_referenced_index(table_oid oid, referenced_columns int2[], preferred_id oid) RETURNS oid
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN coalesce((SELECT indexrelid FROM slipstream.table_state t
        JOIN slipstream.object o ON o.parent = t.id AND o.class = 'index'
        JOIN pg_index ON indrelid = t.store_oid JOIN pg_class c ON c.oid = indexrelid AND relname = (o.definition ->> 'name')::name
        WHERE t.store_oid = table_oid AND (o.definition -> 'key' <> 'null' OR o.definition #> '{keyConstraint,properties,conperiod}' = 'true')
            AND indnkeyatts = cardinality(referenced_columns) AND (indkey::int2[])[0:indnkeyatts - 1] @> referenced_columns
        ORDER BY o.oid = preferred_id DESC, o.oid LIMIT 1), 0);
END $$;

-- The tree of a CHECK constraint, or with column_name that of a default, or NULL if the text does not parse. Nothing is evaluated.
-- It uses an empty table with the same attribute numbers, because DDL on the real one would wait for its readers.
CREATE OR REPLACE FUNCTION slipstream.parse_displayed_expression(table_oid oid, expression text, column_name name) RETURNS pg_node_tree
LANGUAGE plpgsql AS $$
DECLARE
    probe text := 'slipstream.display_probe_' || pg_backend_pid()::text;
    tree pg_node_tree;
BEGIN
    EXECUTE (SELECT format('CREATE TABLE %s (%s, slipstream_probe int %s) PARTITION BY LIST (slipstream_probe)', probe,
            string_agg(concat_ws(' ', quote_ident(attname), CASE WHEN attisdropped THEN 'int' ELSE format_type(atttypid, atttypmod) END,
                'COLLATE ' || nullif(attcollation, 0)::regcollation::text, 'DEFAULT (' || CASE WHEN attname = column_name THEN expression END || ')'),
                ', ' ORDER BY attnum),
            CASE WHEN column_name IS NULL THEN format('CHECK (%s)', expression) END)
        FROM pg_attribute WHERE attrelid = table_oid AND attnum > 0 AND (attname = column_name OR column_name IS NULL));
    tree := (SELECT conbin FROM ONLY pg_constraint WHERE conrelid = probe::regclass AND contype = 'c'
        UNION ALL SELECT adbin FROM ONLY pg_attrdef WHERE adrelid = probe::regclass);
    RAISE SQLSTATE 'SS001';
EXCEPTION WHEN SQLSTATE 'SS001' THEN
    RETURN tree;
WHEN OTHERS THEN
    IF sqlstate ~ '^(08|25|40|53|55P03|57|58030|XX00[12])' THEN -- Another attempt might not have these, as in pgclient.DescribeFailure.
        RAISE;
    END IF;
    RETURN NULL;
END $$;

-- The tables' constraints as the primary has described them. An index's description has its primary key or unique constraint.
CREATE OR REPLACE FUNCTION slipstream.list_described_constraints(ids oid[])
RETURNS TABLE (table_id oid, table_oid oid, name name, description jsonb) LANGUAGE sql STABLE AS $$
    SELECT id, store_oid, (description ->> 'name')::name, description FROM slipstream.table_state, LATERAL (
        SELECT jsonb_array_elements(definition -> 'foreignKeys' || coalesce(definition -> 'constraints', '[]')) FROM slipstream.object
        WHERE class = 'comment' AND oid = id AND sub = -1
        UNION ALL SELECT definition -> 'keyConstraint' || jsonb_build_object('name', definition -> 'name') FROM slipstream.object
        WHERE parent = id AND class = 'index' AND definition -> 'keyConstraint' <> 'null' OFFSET 0) d(description)
    WHERE id = ANY (ids)
$$;

-- Makes pg_constraint, together with slipstream.displayed_constraint, list each described constraint once.
CREATE OR REPLACE FUNCTION slipstream.display_constraints(ids oid[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    tables oid[] := ARRAY(SELECT store_oid FROM slipstream.table_state WHERE id = ANY (ids));
BEGIN
    PERFORM FROM slipstream.catalog_version FOR UPDATE;
    DELETE FROM slipstream.displayed_constraint WHERE oid = ANY (ARRAY(
        SELECT oid FROM slipstream.displayed_constraint d WHERE conrelid = ANY (tables) AND (
            (conrelid, description) IN (SELECT conrelid, description FROM slipstream.displayed_constraint WHERE conrelid = ANY (tables)
                EXCEPT SELECT table_oid, description FROM slipstream.list_described_constraints(ids))
            OR EXISTS (SELECT FROM ONLY pg_constraint WHERE conrelid = d.conrelid AND contypid = 0 AND conname = d.conname OFFSET 0))));

    WITH missing AS MATERIALIZED (
        SELECT d.*, r.store_oid AS referenced_oid, slipstream.find_column_numbers(table_id, table_oid, description -> 'columns') AS own_columns,
            slipstream.find_column_numbers(r.id, r.store_oid, description -> 'referencedColumns') AS referenced_columns
        FROM slipstream.list_described_constraints(ids) d LEFT JOIN slipstream.table_state r ON r.id = (description ->> 'table')::oid
        WHERE NOT EXISTS (SELECT FROM pg_constraint WHERE conrelid = table_oid AND contypid = 0 AND conname = name OFFSET 0)),
    complete AS (
        SELECT *, concat(description ->> 'check', own_columns, ARRAY(SELECT (attname, atttypid, atttypmod, attcollation) FROM pg_attribute
            WHERE attrelid = table_oid AND attnum = ANY (own_columns) ORDER BY attnum)) AS tree_key
        FROM missing WHERE array_position(own_columns || referenced_columns, NULL) IS NULL AND (referenced_oid IS NOT NULL OR NOT description ? 'table')),
    -- The partitions of a table share the trees.
    parsed AS MATERIALIZED (
        SELECT *, CASE WHEN description ? 'check' AND row_number() OVER (PARTITION BY tree_key) = 1
            THEN slipstream.parse_displayed_expression(table_oid, description ->> 'check', NULL) END AS own_tree FROM complete),
    shared AS (SELECT *, first_value(own_tree) OVER (PARTITION BY tree_key ORDER BY own_tree IS NULL) AS tree FROM parsed)
    INSERT INTO slipstream.displayed_constraint SELECT k.* FROM shared, LATERAL (
        SELECT '{"contype": "f", "condeferrable": false, "condeferred": false, "convalidated": true, "conenforced": true, "conperiod": false,
                "conislocal": true, "coninhcount": 0, "connoinherit": false, "confupdtype": " ", "confdeltype": " ", "confmatchtype": " ",
                "contypid": 0, "conindid": 0, "conparentid": 0, "connamespace": 0}'
            || (description -> 'properties') || jsonb_build_object('oid', pg_nextoid('pg_constraint', 'oid', 'pg_constraint_oid_index'),
                'conname', name, 'conrelid', table_oid, 'confrelid', coalesce(referenced_oid, 0), 'conkey', own_columns,
                'confkey', referenced_columns, 'description', description,
                'confdelsetcols', slipstream.find_column_numbers(table_id, table_oid, description -> 'deleteColumns'))
        OFFSET 0) f(fields), jsonb_populate_record(slipstream.make_constraint_row(tree), fields) k;

    UPDATE slipstream.displayed_constraint d SET (connamespace, conindid, conparentid) = (schema_oid, index_oid, parent_oid) FROM (
        SELECT oid, (SELECT relnamespace FROM pg_class WHERE oid = conrelid) AS schema_oid,
            CASE WHEN contype = 'f' THEN slipstream.find_referenced_index(confrelid, confkey, coalesce((description ->> 'index')::oid, 0))
                ELSE coalesce((SELECT indexrelid FROM pg_index JOIN pg_class c ON c.oid = indexrelid
                    WHERE contype IN ('p', 'u') AND indrelid = conrelid AND relname = conname), 0) END AS index_oid,
            CASE WHEN description ? 'parent' THEN coalesce((SELECT p.oid FROM slipstream.table_state JOIN pg_constraint p ON p.conrelid = store_oid
                WHERE id = (description #>> '{parent,table}')::oid AND p.contypid = 0 AND p.conname = (description #>> '{parent,name}')::name),
                nullif(conparentid, 0), oid) ELSE 0 END AS parent_oid
        FROM slipstream.displayed_constraint k WHERE conrelid = ANY (tables) OR confrelid = ANY (tables) OFFSET 0) resolved
    WHERE d.oid = resolved.oid AND (connamespace, conindid, conparentid) <> (schema_oid, index_oid, parent_oid);

    UPDATE ONLY pg_constraint SET (condeferrable, condeferred) = (is_deferrable, is_deferred) FROM (
        SELECT table_oid, name, description -> 'properties' ? 'condeferrable' AS is_deferrable, description -> 'properties' ? 'condeferred' AS is_deferred
        FROM slipstream.list_described_constraints(ids) WHERE description #>> '{properties,contype}' IN ('p', 'u') OFFSET 0) k
    WHERE conrelid = table_oid AND contypid = 0 AND conname = name AND (condeferrable, condeferred) <> (is_deferrable, is_deferred);
    PERFORM slipstream.display_dependencies(ids, tables);
END $$;

-- A row that has only conbin, whose type has no input function.
CREATE OR REPLACE FUNCTION slipstream.make_constraint_row(tree pg_node_tree) RETURNS slipstream.displayed_constraint LANGUAGE plpgsql AS $$
DECLARE
    k slipstream.displayed_constraint;
BEGIN
    k.conbin := tree;
    RETURN k;
END $$;

-- The rows of pg_depend that tools read: the column of a sequence, the columns of a CHECK, and what pg_restore must create before a foreign key.
CREATE OR REPLACE FUNCTION slipstream.display_dependencies(ids oid[], tables oid[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    WITH expected AS MATERIALIZED (
        SELECT 'pg_class'::regclass::oid AS classid, s.store_oid AS objid, 'pg_class'::regclass::oid AS refclassid, t.store_oid AS refobjid,
            (slipstream.find_column_numbers(id, t.store_oid, jsonb_build_array(number)))[1]::int AS refobjsubid,
            CASE WHEN (SELECT definition -> 'identities' ? number::text FROM slipstream.object WHERE class = 'comment' AND oid = id AND sub = -1)
                THEN 'i' ELSE 'a' END::"char" AS deptype, t.store_oid AS table_oid
        FROM slipstream.table_state t, LATERAL (SELECT store_oid, definition #> '{ownedBy,1}' AS number FROM slipstream.object
            WHERE class = 'relation' AND definition ->> 'kind' = 'S' AND definition #> '{ownedBy,0}' = to_jsonb(id::bigint) OFFSET 0) s
        WHERE id = ANY (ids) AND s.store_oid <> 0
        UNION SELECT 'pg_constraint'::regclass::oid, oid, 'pg_class'::regclass::oid, conrelid, unnest(conkey), 'a', conrelid
        FROM slipstream.displayed_constraint WHERE conrelid = ANY (tables) AND contype = 'c'
        -- information_schema.referential_constraints lists a partition's foreign key once for each of these.
        UNION SELECT 'pg_constraint'::regclass::oid, oid, 'pg_class'::regclass::oid, object_oid, 0, kind::"char", conrelid
        FROM slipstream.displayed_constraint, LATERAL (VALUES (conindid, 'n'), (conrelid, 'S')) r(object_oid, kind)
        WHERE conrelid = ANY (tables) AND contype = 'f'
            AND (description #>> '{parent,table}')::oid <> (SELECT id FROM slipstream.table_state WHERE store_oid = conrelid)
        UNION SELECT k.tableoid, k.oid, referenced.*, 'n', k.conrelid FROM pg_constraint k, LATERAL (
            VALUES ('pg_class'::regclass::oid, k.conrelid, k.conkey[1]), ('pg_class'::regclass::oid, k.confrelid, k.confkey[1]),
                ('pg_class'::regclass::oid, k.conindid, 0)
            UNION ALL SELECT tableoid, oid, 0 FROM ONLY pg_constraint WHERE conrelid = k.confrelid AND conindid = k.conindid AND contype IN ('p', 'u')
        ) referenced(catalog, object_oid, number) WHERE k.conrelid = ANY (tables) AND k.contype = 'f' AND object_oid <> 0),
    present AS MATERIALIZED (
        SELECT classid, objid, refclassid, refobjid, refobjsubid, deptype, table_oid FROM slipstream.displayed_dependency WHERE table_oid = ANY (tables)),
    deleted AS (
        DELETE FROM slipstream.displayed_dependency d USING (TABLE present EXCEPT TABLE expected) obsolete
        WHERE (d.classid, d.objid, d.refclassid, d.refobjid, d.refobjsubid, d.deptype, d.table_oid) = (obsolete.*))
    INSERT INTO slipstream.displayed_dependency (objsubid, classid, objid, refclassid, refobjid, refobjsubid, deptype, table_oid)
    SELECT 0, * FROM (TABLE expected EXCEPT TABLE present) added WHERE refobjsubid IS NOT NULL;
END $$;

-- Displays the described defaults that the relations lack: those that call a user's function, and those of views.
CREATE OR REPLACE FUNCTION slipstream.display_defaults(ids oid[], relations oid[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    WITH expected AS MATERIALIZED (
        SELECT r.store_oid AS adrelid, attnum, (c.definition ->> 'defaultOID')::oid AS primary_oid, attname, c.definition ->> 'default' AS expression
        FROM slipstream.object r, LATERAL (SELECT definition FROM slipstream.object
                WHERE parent = r.oid AND class = 'column' AND definition -> 'default' <> 'null' AND definition ->> 'generated' = '' OFFSET 0) c,
            LATERAL (SELECT * FROM pg_attribute WHERE attrelid = r.store_oid AND attname = (c.definition ->> 'name')::name OFFSET 0) a
        WHERE r.class = 'relation' AND r.oid = ANY (ids) AND NOT atthasdef),
    deleted AS (
        DELETE FROM slipstream.displayed_default
        WHERE adrelid = ANY (relations) AND (adrelid, adnum, primary_oid) NOT IN (SELECT adrelid, attnum, primary_oid FROM expected)),
    parsed AS MATERIALIZED (
        SELECT *, slipstream.parse_displayed_expression(adrelid, expression, attname) AS tree FROM expected e WHERE NOT EXISTS (
            SELECT FROM slipstream.displayed_default WHERE adrelid = e.adrelid AND adnum = attnum AND primary_oid = e.primary_oid OFFSET 0))
    INSERT INTO slipstream.displayed_default (oid, adrelid, adnum, adbin, primary_oid)
    SELECT pg_nextoid('pg_attrdef', 'oid', 'pg_attrdef_oid_index'), adrelid, attnum, tree, primary_oid FROM parsed WHERE tree IS NOT NULL;
END $$;

-- Brings all that the catalogs display for the relations up to date.
CREATE OR REPLACE FUNCTION slipstream.display_relations(ids oid[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    PERFORM slipstream.display_constraints(ids);
    PERFORM slipstream.update_trigger_guard();
    PERFORM slipstream.display_defaults(ids, ARRAY(SELECT store_oid FROM slipstream.object WHERE class = 'relation' AND oid = ANY (ids)));
    PERFORM slipstream.display_flags(ids);
END $$;

CREATE OR REPLACE FUNCTION slipstream.display_flags(ids oid[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    UPDATE pg_attribute SET attidentity = kind FROM (
        SELECT store_oid, attnum AS number, coalesce(identities ->> attname, '')::"char" AS kind FROM slipstream.table_state, LATERAL (
                SELECT jsonb_object_agg(c.definition ->> 'name', value) FROM slipstream.object o, jsonb_each_text(o.definition -> 'identities')
                JOIN slipstream.object c ON c.class = 'column' AND c.oid = id AND c.sub = key::bigint
                WHERE o.class = 'comment' AND o.oid = id AND o.sub = -1) i(identities),
            LATERAL (SELECT * FROM pg_attribute WHERE attrelid = store_oid AND attnum > 0 OFFSET 0) a
        WHERE id = ANY (ids) AND attidentity::text <> coalesce(identities ->> attname, '') OFFSET 0) changed
    WHERE attrelid = store_oid AND attnum = number;

    -- The executor leaves the check of a unique index that is not immediate to a trigger, and the planner proves nothing with it.
    UPDATE pg_index SET indisunique = true, indimmediate = false, indisprimary = indisprimary OR is_primary FROM (
        SELECT i.oid, o.definition #>> '{keyConstraint,properties,contype}' IS NOT DISTINCT FROM 'p' AS is_primary
        FROM slipstream.table_state t JOIN slipstream.object o ON o.parent = id AND o.class = 'index', LATERAL (
            SELECT c.oid FROM pg_class c JOIN pg_index ON indexrelid = c.oid WHERE relname = (o.definition ->> 'name')::name
                AND relnamespace = (SELECT relnamespace FROM pg_class WHERE oid = t.store_oid) AND indrelid = t.store_oid AND NOT indisunique OFFSET 0) i
        WHERE id = ANY (ids) AND o.definition -> 'isUnique' = 'true' OFFSET 0) unmarked
    WHERE indexrelid = unmarked.oid;
END $$;

-- Clears the flags of display_flags on the tables and their descendants, because DDL would act on them. Returns the ids of those that had any.
CREATE OR REPLACE FUNCTION slipstream.clear_displayed_flags(roots oid[]) RETURNS SETOF oid LANGUAGE plpgsql AS $$
DECLARE
    tables oid[] := ARRAY(WITH RECURSIVE descendant(oid) AS (SELECT unnest(roots)
        UNION SELECT inhrelid FROM descendant, LATERAL (SELECT * FROM pg_inherits WHERE inhparent = oid OFFSET 0) i) TABLE descendant);
BEGIN
    PERFORM FROM slipstream.catalog_version FOR UPDATE;
    RETURN QUERY
    WITH identities AS (UPDATE pg_attribute SET attidentity = '' WHERE attrelid = ANY (tables) AND attidentity <> '' RETURNING attrelid),
    indexes AS (UPDATE pg_index SET indisunique = false, indimmediate = true WHERE indrelid = ANY (tables) AND NOT indimmediate RETURNING indrelid)
    SELECT id FROM slipstream.table_state WHERE store_oid = ANY (ARRAY(TABLE identities UNION TABLE indexes));
END $$;

-- Deletes the rows that belong or refer to relations that have been dropped.
CREATE OR REPLACE FUNCTION slipstream.delete_displayed_rows(relations oid[]) RETURNS void LANGUAGE sql AS $$
    DELETE FROM slipstream.displayed_constraint WHERE conrelid = ANY (relations) OR confrelid = ANY (relations);
    DELETE FROM slipstream.displayed_default WHERE adrelid = ANY (relations);
    DELETE FROM slipstream.displayed_dependency WHERE table_oid = ANY (relations) OR classid = 'pg_class'::regclass AND objid = ANY (relations);
$$;

-- The tables that only an earlier release has described.
CREATE OR REPLACE FUNCTION slipstream.list_tables_without_constraint_list() RETURNS SETOF oid LANGUAGE sql STABLE AS $$
    SELECT oid FROM slipstream.object WHERE class = 'relation' AND definition ->> 'kind' IN ('r', 'p', 'm', 'f')
    EXCEPT SELECT oid FROM slipstream.object WHERE class = 'comment' AND sub = -1 AND definition ? 'constraints'
    UNION SELECT parent FROM slipstream.object WHERE class = 'index' AND NOT definition ? 'isUnique'
$$;

CREATE OR REPLACE FUNCTION slipstream.format_key_columns(table_oid oid, numbers int2[], has_period boolean, last_suffix text) RETURNS text
LANGUAGE sql STABLE PARALLEL SAFE SET search_path = pg_catalog, pg_temp
RETURN (SELECT '(' || string_agg(CASE WHEN has_period AND n = cardinality(numbers) THEN format(last_suffix, name) ELSE name END, ', ' ORDER BY n) || ')'
    FROM unnest(numbers) WITH ORDINALITY u(number, n) JOIN pg_attribute ON attrelid = table_oid AND attnum = number, quote_ident(attname) name);

-- The definition of a displayed constraint is prefix, then the expression or the name of the referenced table, then suffix.
CREATE OR REPLACE FUNCTION slipstream.split_displayed_constraint(constraint_oid oid, OUT prefix text, OUT tree pg_node_tree, OUT table_oid oid,
    OUT referenced_oid oid, OUT suffix text) LANGUAGE plpgsql STABLE PARALLEL SAFE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    k slipstream.displayed_constraint := (SELECT d FROM slipstream.displayed_constraint d WHERE oid = constraint_oid LIMIT 1);
    fields jsonb := to_jsonb(k);
    has_period boolean := fields -> 'conperiod' = 'true';
    actions CONSTANT jsonb := '{"r": "RESTRICT", "c": "CASCADE", "n": "SET NULL", "d": "SET DEFAULT"}';
BEGIN
    tree := k.conbin;
    table_oid := k.conrelid;
    referenced_oid := nullif(k.confrelid, 0);
    prefix := CASE k.contype WHEN 'c' THEN concat('CHECK (', CASE WHEN tree IS NULL THEN k.description ->> 'check' END)
        WHEN 'f' THEN 'FOREIGN KEY ' || slipstream.format_key_columns(k.conrelid, k.conkey, has_period, 'PERIOD %s') || ' REFERENCES '
        WHEN 'n' THEN 'NOT NULL ' || (SELECT quote_ident(attname) FROM pg_attribute WHERE attrelid = k.conrelid AND attnum = k.conkey[1])
        ELSE CASE k.contype WHEN 'p' THEN 'PRIMARY KEY ' WHEN 'u' THEN 'UNIQUE ' END
            || slipstream.format_key_columns(k.conrelid, k.conkey, has_period, '%s WITHOUT OVERLAPS') END;
    suffix := concat(CASE k.contype WHEN 'c' THEN ')' END, slipstream.format_key_columns(k.confrelid, k.confkey, has_period, 'PERIOD %s'),
        CASE k.confmatchtype WHEN 'f' THEN ' MATCH FULL' END,
        ' ON UPDATE ' || (actions ->> k.confupdtype::text), ' ON DELETE ' || (actions ->> k.confdeltype::text),
        ' ' || slipstream.format_key_columns(k.conrelid, translate(fields ->> 'confdelsetcols', '[]', '{}')::int2[], false, ''),
        CASE WHEN k.contype IN ('c', 'n') AND k.connoinherit THEN ' NO INHERIT' END,
        CASE WHEN k.condeferrable THEN ' DEFERRABLE' END, CASE WHEN k.condeferred THEN ' INITIALLY DEFERRED' END,
        CASE WHEN fields -> 'conenforced' = 'false' THEN ' NOT ENFORCED' WHEN NOT k.convalidated THEN ' NOT VALID' END);
END $$;

CREATE OR REPLACE FUNCTION slipstream.format_stored_constraint(oid, boolean) RETURNS text
LANGUAGE internal STABLE STRICT PARALLEL SAFE AS 'pg_get_constraintdef_ext';

-- It runs under the caller's search_path, which decides whether names are qualified.
CREATE OR REPLACE FUNCTION slipstream.format_constraint(constraint_oid oid, is_pretty boolean) RETURNS text LANGUAGE sql STABLE STRICT PARALLEL SAFE
RETURN coalesce(slipstream.format_stored_constraint(constraint_oid, is_pretty), (
    SELECT prefix || concat(pg_get_expr(tree, table_oid, is_pretty), referenced_oid::regclass) || suffix
    FROM slipstream.split_displayed_constraint(constraint_oid)));

-- The planner inlines these definitions, which takes precedence over the built-in functions.
CREATE OR REPLACE FUNCTION pg_catalog.pg_get_constraintdef(oid, boolean) RETURNS text LANGUAGE sql STABLE PARALLEL SAFE
RETURN slipstream.format_constraint($1, $2);
CREATE OR REPLACE FUNCTION pg_catalog.pg_get_constraintdef(oid) RETURNS text LANGUAGE sql STABLE PARALLEL SAFE
RETURN slipstream.format_constraint($1, false);

-- Follows a seed, and an upgrade, because an earlier release has stored descriptions without displaying them.
CREATE OR REPLACE FUNCTION slipstream.display_all() RETURNS void LANGUAGE plpgsql SET enable_seqscan = off AS $$
DECLARE
    public_schema regnamespace := (SELECT nullif(store_oid, 0) FROM slipstream.object WHERE class = 'schema' AND oid = 2200);
BEGIN
    PERFORM slipstream.display_relations(ARRAY(SELECT oid FROM slipstream.object WHERE class = 'relation'));
    -- The store has created its own schema public. pg_dump compares it with the one that initdb creates.
    IF public_schema IS NOT NULL AND obj_description(public_schema, 'pg_namespace') IS NULL THEN
        EXECUTE format('COMMENT ON SCHEMA %s IS %L', public_schema, 'standard public schema');
        INSERT INTO pg_init_privs SELECT oid, tableoid, 0, 'i', acldefault('n', nspowner) || format('=UC/%s', nspowner::regrole)::aclitem
        FROM pg_namespace WHERE oid = public_schema AND current_setting('server_version_num')::int < 150000;
    END IF;
END $$;

SELECT slipstream.display_all();
