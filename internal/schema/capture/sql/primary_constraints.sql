-- Describes what a store displays in its catalogs and never enforces (display.go).

-- properties are columns of pg_constraint. Except for a foreign key, those that have their usual values are omitted.
CREATE OR REPLACE FUNCTION slipstream.describe_constraint(k pg_constraint) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
DECLARE
    tree pg_node_tree := k.conbin;
    fields jsonb;
    usual CONSTANT jsonb := '{"contype": null, "condeferrable": false, "condeferred": false, "convalidated": true, "conenforced": true,
        "conperiod": false, "conislocal": true, "coninhcount": 0, "connoinherit": false,
        "confupdtype": " ", "confdeltype": " ", "confmatchtype": " "}';
BEGIN
    k.conbin := NULL;
    fields := to_jsonb(k);
    RETURN jsonb_strip_nulls(jsonb_build_object('name', k.conname, 'columns', k.conkey,
        'table', nullif(k.confrelid, 0)::bigint, 'referencedColumns', k.confkey, 'deleteColumns', fields -> 'confdelsetcols',
        'index', CASE k.contype WHEN 'f' THEN k.conindid::bigint END,
        'parent', (SELECT jsonb_build_object('table', conrelid::bigint, 'name', conname) FROM pg_constraint WHERE oid = k.conparentid),
        -- ALTER COLUMN TYPE gives a constraint a new OID and can leave its text as it was.
        'version', CASE k.contype WHEN 'c' THEN k.oid::bigint END,
        'check', CASE WHEN octet_length(tree) > 1 << 20 THEN '/* not replicated: its parsed form exceeds 1 MiB */'
            ELSE slipstream.deparse_expression(tree, k.conrelid) END,
        'properties', (SELECT jsonb_object_agg(key, fields -> key) FROM jsonb_each(usual) WHERE k.contype = 'f' OR fields -> key <> value)));
END $$;

-- The fields of an index's description. The primary key or unique constraint has the name of the index.
CREATE OR REPLACE FUNCTION slipstream.describe_uniqueness(i pg_index) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN jsonb_build_object('isUnique', i.indisunique, 'keyConstraint', (
        SELECT slipstream.describe_constraint(k) - 'name' FROM pg_constraint k
        WHERE i.indisunique AND conrelid = i.indrelid AND conindid = i.indexrelid AND contype IN ('p', 'u')));
END $$;

-- A positive hash for each of the relations that has a constraint, an identity column or a trigger. An audit compares it, and needs no lock.
CREATE OR REPLACE FUNCTION slipstream.hash_constraint_lists(oids oid[]) RETURNS TABLE (relation_oid oid, hash bigint) LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN QUERY SELECT owner, sum(part & 2147483647) % 2147483647 + 1 FROM (
        SELECT conrelid, hashtext(ROW(oid, conname, convalidated, condeferrable, condeferred, conparentid, coninhcount)::text COLLATE "C")
        FROM pg_constraint WHERE conrelid = ANY (oids)
        UNION ALL SELECT attrelid, hashint4(attnum * 256 + attidentity::int) FROM pg_attribute WHERE attrelid = ANY (oids) AND attidentity <> ''
        UNION ALL SELECT DISTINCT tgrelid, 1 FROM pg_trigger WHERE tgrelid = ANY (oids) AND NOT tgisinternal AND tgparentid = 0) parts(owner, part)
    GROUP BY owner;
END $$;

-- One entry for each relation. Release bbbd2b3 reads foreignKeys, which has those that are not inherited.
CREATE OR REPLACE FUNCTION slipstream.describe_constraint_lists(oids oid[]) RETURNS SETOF jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN QUERY
    SELECT slipstream.make_entry('observe', 'comment', t.oid, -1, t.oid, jsonb_build_object(
        'foreignKeys', coalesce(foreign_keys, '[]'), 'constraints', coalesce(others, '[]'),
        'constraintsHash', coalesce((SELECT hash FROM slipstream.hash_constraint_lists(ARRAY[t.oid])), 0),
        'identities', (SELECT coalesce(jsonb_object_agg(attnum, attidentity), '{}') FROM pg_attribute
            WHERE attrelid = t.oid AND attnum > 0 AND attidentity <> '' AND NOT attisdropped),
        'hasTriggers', EXISTS (SELECT FROM pg_trigger WHERE tgrelid = t.oid AND NOT tgisinternal AND tgparentid = 0 OFFSET 0)))
    FROM unnest(oids) t(oid), LATERAL (
        SELECT jsonb_agg(description ORDER BY conname) FILTER (WHERE is_own_foreign_key) AS foreign_keys,
            jsonb_agg(description ORDER BY conname) FILTER (WHERE NOT is_own_foreign_key) AS others
        FROM (SELECT conname, contype = 'f' AND conparentid = 0 AS is_own_foreign_key,
                -- A table can have many of these, and each of its commands describes them all.
                CASE WHEN contype = 'n' AND convalidated AND conislocal AND coninhcount = 0 AND NOT connoinherit
                    THEN jsonb_build_object('name', conname, 'columns', conkey, 'properties', '{"contype": "n"}'::jsonb)
                    ELSE slipstream.describe_constraint(k) END AS description
            FROM pg_constraint k WHERE conrelid = t.oid AND contype IN ('f', 'c', 'n') OFFSET 0) described) lists;
END $$;

-- The tables that have a foreign key which the present command has extended to one of the partitions. That command has locked them.
CREATE OR REPLACE FUNCTION slipstream.list_referencing_tables(partitions oid[]) RETURNS oid[] LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN ARRAY(SELECT DISTINCT conrelid FROM pg_class c, LATERAL (
            SELECT classid, objid, xmin, xmax, cmin FROM pg_depend WHERE refclassid = 'pg_class'::regclass AND refobjid = c.oid OFFSET 0) d,
            LATERAL (SELECT conrelid, confrelid FROM pg_constraint WHERE oid = objid AND tableoid = classid OFFSET 0) k
        WHERE c.oid = ANY (partitions) AND relispartition AND confrelid = c.oid AND conrelid <> ALL (partitions)
            AND slipstream.is_own_since(d.xmin, d.xmax, d.cmin, slipstream.get_first_command()));
END $$;

-- The relations whose triggers the present event has created or dropped.
CREATE OR REPLACE FUNCTION slipstream.list_trigger_relations(event text) RETURNS oid[] LANGUAGE plpgsql STABLE AS $$
BEGIN
    IF event = 'sql_drop' THEN
        RETURN ARRAY(SELECT (SELECT oid FROM pg_class WHERE relname = address_names[2]::name
                AND relnamespace = (SELECT oid FROM pg_namespace WHERE nspname = address_names[1]::name))
            FROM pg_event_trigger_dropped_objects() WHERE object_type = 'trigger' AND NOT is_temporary AND (original OR normal));
    END IF;
    RETURN ARRAY(SELECT (SELECT tgrelid FROM pg_trigger WHERE oid = objid) FROM pg_event_trigger_ddl_commands()
        WHERE classid = 'pg_trigger'::regclass AND command_tag = 'CREATE TRIGGER' AND NOT in_extension);
END $$;

CREATE OR REPLACE FUNCTION slipstream.list_views_with_triggers() RETURNS oid[] LANGUAGE sql STABLE AS $$
    SELECT slipstream.filter_relations(ARRAY(SELECT tgrelid FROM pg_trigger WHERE NOT tgisinternal), 'v')
$$;

-- The lists that an event has changed and that the description of its relations does not include.
CREATE OR REPLACE FUNCTION slipstream.describe_affected_constraint_lists(event text, tag text, relations oid[]) RETURNS SETOF jsonb
LANGUAGE plpgsql STABLE AS $$
DECLARE
    affected oid[] := slipstream.list_trigger_relations(event);
BEGIN
    IF event = 'ddl_command_end' AND relations <> '{}' THEN
        affected := affected || slipstream.list_referencing_tables(relations)
            || CASE tag WHEN 'ALTER TABLE' THEN slipstream.list_detached_tables(relations) END;
    END IF;
    IF affected <> '{}' THEN
        RETURN QUERY SELECT slipstream.describe_constraint_lists(slipstream.filter_relations(affected, 'rpfv'));
    END IF;
END $$;

-- Emits what an earlier release has not described, at the request of a replica. It does not wait for a lock.
CREATE OR REPLACE FUNCTION slipstream.repeat_constraint_lists(tables oid[]) RETURNS void
LANGUAGE sql /* fixed settings */ SET lock_timeout = '1ms' AS $$
    SELECT slipstream.lock_for_deparsing(slipstream.filter_relations(tables, 'rp'));
    SELECT slipstream.emit_payload(pg_current_snapshot(), ARRAY(
        SELECT entry || jsonb_build_object('mode', 'observe', 'isRepeated', true, 'isUnlocked', true)
        FROM (SELECT slipstream.describe_indexes(slipstream.filter_relations(tables, 'rpfm'))
            UNION ALL SELECT slipstream.describe_constraint_lists(slipstream.list_views_with_triggers())) e(entry)
        WHERE entry ->> 'class' <> 'statistics'));
$$;
