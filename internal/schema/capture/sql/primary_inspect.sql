-- Finds and describes the objects that a command touched. These functions run below read_catalogs, so they are STABLE.

-- The given relations, plus those that a command on them, or on the given types, can have changed.
CREATE OR REPLACE FUNCTION slipstream.expand_relations_since(relations oid[], types oid[], first_command bigint) RETURNS oid[] LANGUAGE plpgsql STABLE AS $$
DECLARE
    written oid[];
BEGIN
    -- Descendants, typed tables and owned sequences.
    WITH RECURSIVE related(oid) AS (
        SELECT unnest(relations)
        UNION
        SELECT n.oid FROM related r, LATERAL (
            SELECT inhrelid FROM pg_inherits WHERE inhparent = r.oid
            UNION ALL SELECT objid FROM pg_depend WHERE refclassid = 'pg_class'::regclass AND refobjid = r.oid
                AND classid = 'pg_class'::regclass AND objsubid = 0 AND refobjsubid > 0
            UNION ALL SELECT objid FROM pg_class c, LATERAL (
                    SELECT * FROM pg_depend WHERE refclassid = 'pg_type'::regclass AND refobjid = reltype OFFSET 0) d
                WHERE c.oid = r.oid AND relkind = 'c' AND classid = 'pg_class'::regclass AND objsubid = 0) n(oid))
    SELECT array_agg(c.oid) INTO written FROM related c WHERE c.oid <> ALL (array_remove(relations, NULL))
      AND (EXISTS (SELECT FROM pg_class WHERE oid = c.oid AND slipstream.is_own_since(xmin, xmax, cmin, first_command) OFFSET 0)
        OR EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND slipstream.is_own_since(xmin, xmax, cmin, first_command) OFFSET 0)
        OR EXISTS (SELECT FROM pg_constraint WHERE conrelid = c.oid AND slipstream.is_own_since(xmin, xmax, cmin, first_command) OFFSET 0)
        OR EXISTS (SELECT FROM pg_index WHERE indrelid = c.oid AND slipstream.is_own_since(xmin, xmax, cmin, first_command) OFFSET 0));
    IF written IS NOT NULL THEN
        -- GRANT writes rows of a relation that it does not lock. Such a relation is not this command's, and can change at any time.
        relations := relations || slipstream.filter_locked_relations(slipstream.filter_relations(written, 'rpvmfSc'), NULL);
    END IF;
    RETURN slipstream.filter_relations(relations || ARRAY(SELECT typrelid FROM pg_type WHERE oid = ANY (types)), 'rpvmfSc');
END $$;

-- expand_relations_since for any number of commands.
CREATE OR REPLACE FUNCTION slipstream.expand_relations(relations oid[], types oid[]) RETURNS oid[] LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN slipstream.expand_relations_since(relations, types, 0);
END $$;

-- Casts and operator classes affect the eligibility of the tables that use their types, which can be built in.
CREATE OR REPLACE FUNCTION slipstream.find_all_type_users(types oid[]) RETURNS oid[] LANGUAGE plpgsql STABLE AS $$
DECLARE
    tables oid[] := slipstream.find_type_users(types);
BEGIN
    IF 16384::oid > ANY (types) THEN -- The users of a built-in type are not in pg_depend.
        tables := slipstream.filter_relations(tables || ARRAY(SELECT attrelid FROM pg_attribute WHERE atttypid = ANY (types)), 'rm');
    END IF;
    RETURN tables;
END $$;

-- ALTER INDEX does not lock the table, so only the new name is certain to hold until it commits. The table's indexes are
-- observed in case REINDEX CONCURRENTLY has changed their OIDs, unless deparsing would have to wait for the table.
CREATE OR REPLACE FUNCTION slipstream.capture_altered_indexes(indexes oid[]) RETURNS SETOF jsonb LANGUAGE plpgsql STABLE AS $$
DECLARE
    tables oid[] := slipstream.filter_relations(ARRAY(SELECT indrelid FROM pg_index WHERE indexrelid = ANY (indexes)), 'rpm');
BEGIN
    BEGIN
        PERFORM slipstream.lock_for_deparsing(tables);
        RETURN QUERY SELECT entry || jsonb_build_object('mode', 'observe', 'isUnlocked', (entry ->> 'oid')::oid <> ALL (indexes))
        FROM unnest(ARRAY(SELECT slipstream.describe_indexes(tables))) entry;
    EXCEPTION WHEN lock_not_available THEN
        NULL;
    END;
    RETURN QUERY SELECT slipstream.make_entry('patch', 'index', oid, 0, 0::oid, jsonb_build_object('name', relname))
    FROM pg_class WHERE oid = ANY (indexes) AND slipstream.is_own(xmin);
END $$;

-- Describes objects of which this transaction has written the row, but perhaps not the parsed SQL. Then it has no lock on the
-- relations that the SQL reads, and another transaction can rename them before this one commits. So an audit entry has replicas
-- check the names that deparsing has used. They are read from the catalog cache, as deparsing does, and not with the snapshot.
CREATE OR REPLACE FUNCTION slipstream.capture_altered_objects(class text, oids oid[]) RETURNS SETOF jsonb LANGUAGE plpgsql STABLE AS $$
DECLARE
    relations oid[] := ARRAY(SELECT DISTINCT parts[1]::oid FROM (
            SELECT prosqlbody::text FROM pg_proc WHERE class = 'function' AND oid = ANY (oids) AND slipstream.is_own(xmin)
            UNION ALL SELECT concat(polqual, polwithcheck) FROM pg_policy WHERE class = 'policy' AND oid = ANY (oids) AND slipstream.is_own(xmin)
        ) o(tree), regexp_matches(tree, ' :relid ([1-9]\d*) ', 'g') parts WHERE NOT slipstream.is_oversized(NULL, tree));
BEGIN
    PERFORM slipstream.lock_for_deparsing(relations || ARRAY(
        SELECT polrelid FROM pg_policy WHERE class = 'policy' AND oid = ANY (oids) AND slipstream.is_own(xmin)));
    RETURN QUERY SELECT slipstream.describe_objects(class, oids, true);
    IF cardinality(relations) > 0 THEN
        RETURN NEXT slipstream.make_entry('event', 'audit', 0::oid, 0, 0::oid, jsonb_build_object('isDeparsed', true,
            'entries', ARRAY(SELECT slipstream.describe_cached_names(oid) FROM unnest(relations) oid)));
    END IF;
END $$;

CREATE OR REPLACE FUNCTION slipstream.capture_privileges(object_type text) RETURNS SETOF jsonb LANGUAGE plpgsql STABLE AS $$
DECLARE
    classes text[] := CASE WHEN object_type IN ('TABLE', 'SEQUENCE') THEN '{relation}' WHEN object_type = 'SCHEMA' THEN '{schema}'
        WHEN object_type IN ('FUNCTION', 'PROCEDURE', 'ROUTINE') THEN '{function}'
        WHEN object_type = 'LANGUAGE' THEN '{language}' WHEN object_type IN ('TYPE', 'DOMAIN') THEN '{type}'
        WHEN object_type = 'ANY' THEN '{relation,function,schema,language,type}' ELSE '{}' END;
BEGIN
    IF 'relation' = ANY (classes) AND slipstream.has_updated('pg_attribute') THEN
        classes := classes || 'column'::text;
    END IF;
    RETURN QUERY SELECT slipstream.describe_access_changes('patch', classes, 0);
    IF 'function' = ANY (classes) THEN
        RETURN QUERY SELECT slipstream.capture_altered_objects('function', ARRAY(SELECT oid FROM pg_proc
            WHERE oid >= 16384 AND CASE WHEN slipstream.is_own_since(xmin, xmax, cmin, (SELECT slipstream.get_first_command()))
                THEN slipstream.is_extension_member('pg_proc', oid) END));
    END IF;
END $$;

-- The part of inspect_event for sql_drop.
CREATE OR REPLACE FUNCTION slipstream.inspect_drops(tag text, OUT entries jsonb[], OUT relations oid[], OUT rechecked_tables oid[])
LANGUAGE plpgsql STABLE AS $$
BEGIN
    entries := ARRAY(SELECT slipstream.make_entry('drop', CASE WHEN objsubid <> 0 THEN 'column'
            WHEN object_type = 'index' THEN 'index' ELSE slipstream.get_class(classid) END, objid, objsubid, 0::oid,
            jsonb_build_object('name', object_name, 'schema', to_regnamespace(quote_ident(schema_name))::oid::bigint))
        FROM pg_event_trigger_dropped_objects()
        WHERE NOT is_temporary AND slipstream.get_class(classid) IS NOT NULL AND object_type <> 'table constraint' AND schema_name IS DISTINCT FROM 'pg_toast');
    IF tag = 'ALTER TABLE' AND EXISTS (SELECT FROM pg_event_trigger_ddl_commands() WHERE in_extension) THEN
        -- A store runs the script later, and needs the table as it was.
        entries := ARRAY(SELECT entry FROM unnest(entries) entry WHERE entry ->> 'class' <> 'column');
        RETURN;
    END IF;
    relations := ARRAY(SELECT CASE WHEN objsubid <> 0 THEN objid
            ELSE to_regclass(format('%I.%I', address_names[1], address_names[2]))::oid END
        FROM pg_event_trigger_dropped_objects()
        WHERE NOT is_temporary AND (objsubid <> 0 OR object_type IN ('table constraint', 'default value')));
    -- All clauses have run by now. A store cannot apply their changes of a child's columns before those of the table that the command names.
    IF tag = 'ALTER TABLE' AND relations <> '{}' THEN
        relations := relations || ARRAY(WITH RECURSIVE ancestor(oid) AS (
                SELECT inhparent FROM pg_inherits WHERE inhrelid = ANY (relations)
                UNION SELECT inhparent FROM ancestor JOIN pg_inherits ON inhrelid = oid)
            SELECT oid FROM ancestor INTERSECT SELECT objid FROM pg_event_trigger_ddl_commands() WHERE classid = 'pg_class'::regclass);
    END IF;
    IF tag IN ('DROP CAST', 'DROP FUNCTION') THEN
        rechecked_tables := slipstream.find_all_type_users(ARRAY(
            SELECT type_oid::oid FROM pg_event_trigger_dropped_objects(),
                to_regtype(CASE object_type WHEN 'cast' THEN address_names[1] END) type_oid WHERE type_oid::oid >= 16384));
    END IF;
    -- A dropped index does not name its table, but has locked it.
    IF EXISTS (SELECT FROM pg_event_trigger_dropped_objects() WHERE object_type = 'index' AND NOT is_temporary)
            AND tag NOT IN ('DROP TABLE', 'ALTER TABLE') THEN
        relations := relations || ARRAY(SELECT oid FROM pg_class WHERE relkind = 'r' AND relreplident = 'i'
            AND oid = ANY (ARRAY(SELECT relation FROM pg_locks WHERE pid = pg_backend_pid()))
            AND NOT EXISTS (SELECT FROM pg_index WHERE indrelid = pg_class.oid AND indisreplident));
    END IF;
END $$;

-- The part of inspect_event for commands that report the objects that they have created or altered.
CREATE OR REPLACE FUNCTION slipstream.inspect_commands(tag text, OUT entries jsonb[], OUT relations oid[], OUT types oid[],
    OUT rechecked_tables oid[], OUT excluded_tables oid[]) LANGUAGE plpgsql STABLE AS $$
DECLARE
    catalogs oid[];
    oids oid[];
    indexes oid[] := '{}';
BEGIN
    -- An extension's objects are described once its script has finished.
    WITH command AS (SELECT classid, objid FROM pg_event_trigger_ddl_commands()
        WHERE NOT in_extension AND objid IS NOT NULL AND schema_name IS DISTINCT FROM 'pg_temp')
    SELECT array_agg(classid), array_agg(objid) INTO catalogs, oids FROM (
        SELECT classid, objid FROM command
        UNION SELECT d.classid, d.objid FROM command c, LATERAL (
                SELECT * FROM pg_depend WHERE refclassid = c.classid AND refobjid = c.objid OFFSET 0) d
            WHERE c.classid = 'pg_extension'::regclass AND deptype = 'e'
        UNION SELECT d.refclassid, d.refobjid FROM command c, LATERAL (
                SELECT * FROM pg_depend WHERE classid = c.classid AND objid = c.objid OFFSET 0) d
            WHERE c.classid = 'pg_extension'::regclass
        UNION SELECT * FROM slipstream.list_written_objects() WHERE tag IN ('CREATE EXTENSION', 'ALTER EXTENSION') AND EXISTS (TABLE command)
        UNION SELECT 'pg_ts_config'::regclass::oid, objid FROM command WHERE classid = 'pg_ts_config_map'::regclass) touched;
    IF oids IS NULL AND tag <> 'CREATE SCHEMA' THEN
        excluded_tables := CASE WHEN tag = 'ALTER TABLE' THEN slipstream.list_tables_altered_by_script() END;
        RETURN;
    END IF;
    IF tag <> 'CREATE INDEX' THEN
        indexes := ARRAY(SELECT objid FROM pg_event_trigger_ddl_commands()
            WHERE object_type = 'index' AND command_tag IN ('ALTER INDEX', 'ALTER TABLE') AND schema_name <> 'pg_temp');
    END IF;
    relations := ARRAY(SELECT CASE catalog
            WHEN 'pg_class'::regclass THEN coalesce((SELECT indrelid FROM pg_index WHERE indexrelid = o.oid), o.oid)
            WHEN 'pg_constraint'::regclass THEN (SELECT conrelid FROM pg_constraint WHERE oid = o.oid)
            WHEN 'pg_statistic_ext'::regclass THEN (SELECT stxrelid FROM pg_statistic_ext WHERE oid = o.oid AND tag <> 'ALTER STATISTICS')
            ELSE (SELECT ev_class FROM pg_rewrite WHERE oid = o.oid) END
        FROM unnest(catalogs, oids) o(catalog, oid)
        WHERE catalog IN ('pg_class'::regclass, 'pg_constraint'::regclass, 'pg_rewrite'::regclass, 'pg_statistic_ext'::regclass) AND oid <> ALL (indexes));
    types := ARRAY(SELECT oid FROM unnest(catalogs, oids) o(catalog, oid) WHERE catalog = 'pg_type'::regclass);
    entries := ARRAY(WITH touched(class, oids) AS (SELECT class, array_agg(oid)
            FROM unnest(catalogs, oids) o(catalog, oid), slipstream.get_class(catalog) class WHERE class <> 'relation' GROUP BY class)
        SELECT slipstream.describe_objects(class, t.oids, true) FROM touched t WHERE tag LIKE 'CREATE %'
        UNION ALL SELECT slipstream.capture_altered_objects(class, t.oids) FROM touched t WHERE tag NOT LIKE 'CREATE %');
    IF tag ~ ' (FUNCTION|PROCEDURE|ROUTINE|RULE)$' OR tag = 'CREATE VIEW' AND 16384::oid > ANY (oids) THEN
        entries := entries || ARRAY(SELECT slipstream.describe_rewritten_builtins(oids, true));
    END IF;
    IF tag ~ '^ALTER EXTENSION$| (FUNCTION|PROCEDURE|ROUTINE|AGGREGATE)$' THEN
        entries := entries || ARRAY(SELECT slipstream.refresh_extension_members(catalogs, oids)
            UNION ALL SELECT slipstream.describe_released_functions() WHERE tag = 'ALTER EXTENSION'
            UNION ALL SELECT slipstream.describe_released_casts_and_operators() WHERE tag = 'ALTER EXTENSION'
            UNION ALL SELECT slipstream.describe_dropped_columns(relations) WHERE tag = 'ALTER EXTENSION');
    END IF;
    IF tag LIKE 'ALTER %' THEN -- A store ignores the entry unless the object has just moved there.
        entries := entries || ARRAY(SELECT slipstream.make_entry('patch', class, objid, 0, 0::oid, '{"isExcluded": true}')
            FROM pg_event_trigger_ddl_commands(), slipstream.get_class(classid) class
            WHERE class IS NOT NULL AND (schema_name IN ('information_schema', 'slipstream') OR schema_name = 'pg_catalog' AND class = 'relation'));
        -- No later command on such a table is examined, so it could lose its key while it is published.
        excluded_tables := ARRAY(SELECT DISTINCT objid FROM pg_event_trigger_ddl_commands() WHERE CASE
            WHEN object_type = 'table' AND schema_name IN ('pg_catalog', 'information_schema', 'slipstream')
                AND object_identity NOT IN ('slipstream.heartbeat', 'slipstream.schema_change') THEN slipstream.is_published_in_snapshot(objid) END);
    END IF;
    IF tag IN ('ALTER TYPE', 'ALTER FUNCTION', 'ALTER ROUTINE', 'ALTER EXTENSION') THEN
        entries := entries || ARRAY(SELECT slipstream.capture_range_parts(oids));
    END IF;
    IF tag IN ('CREATE TABLE', 'CREATE FOREIGN TABLE', 'CREATE SCHEMA') THEN -- LIKE copies comments.
        entries := entries || ARRAY(SELECT slipstream.describe_comments(ARRAY[objoid], objsubid) FROM pg_description
            WHERE objoid = ANY (relations) AND classoid = 'pg_class'::regclass AND slipstream.filter_relations(ARRAY[objoid], 'rpf') <> '{}');
    END IF;
    IF tag IN ('CREATE OPERATOR CLASS', 'CREATE CAST') THEN
        rechecked_tables := slipstream.find_all_type_users(ARRAY(
            SELECT opcintype FROM pg_opclass WHERE oid = ANY (oids) AND opcdefault
            UNION ALL SELECT castsource FROM pg_cast WHERE oid = ANY (oids) AND castcontext = 'i' AND castsource >= 16384));
    END IF;
    IF cardinality(indexes) > 0 THEN
        entries := entries || ARRAY(SELECT slipstream.capture_altered_indexes(indexes));
    END IF;
    IF tag IN ('CREATE EXTENSION', 'ALTER EXTENSION') OR tag = 'CREATE TYPE' AND EXISTS (SELECT FROM pg_range WHERE rngtypid = ANY (types)) THEN
        entries := entries || ARRAY(SELECT slipstream.capture_builtin_privileges('{function}')); -- ALTER DEFAULT PRIVILEGES applies to their functions.
    END IF;
    IF types <> '{}' THEN
        entries := entries || ARRAY(SELECT slipstream.capture_builtin_privileges('{type}') WHERE EXISTS (SELECT FROM pg_type WHERE oid = ANY (types) AND typacl IS NOT NULL));
    END IF;
    IF tag = 'CREATE SCHEMA' THEN -- It can contain GRANT.
        entries := entries || ARRAY(SELECT slipstream.capture_privileges(object_type)
            FROM pg_event_trigger_ddl_commands() WHERE command_tag = 'GRANT');
    END IF;
END $$;

-- Finds the relations and types that an event touched, and describes the other objects. The eligibility of
-- rechecked_tables may have changed, and excluded_tables have moved to a system schema.
CREATE OR REPLACE FUNCTION slipstream.inspect_event(event text, tag text, OUT snapshot pg_snapshot, OUT entries jsonb[],
    OUT relations oid[], OUT types oid[], OUT rechecked_tables oid[], OUT excluded_tables oid[]) LANGUAGE plpgsql STABLE AS $$
BEGIN
    snapshot := pg_current_snapshot();
    IF event = 'table_rewrite' THEN
        entries := ARRAY(SELECT slipstream.make_entry('event', 'rewrite', oid, 0, 0::oid, '{}')
            FROM unnest(slipstream.filter_relations(ARRAY[pg_event_trigger_table_rewrite_oid()], 'r')) oid);
    ELSIF event = 'sql_drop' THEN
        SELECT * INTO entries, relations, rechecked_tables FROM slipstream.inspect_drops(tag);
    ELSIF tag IN ('GRANT', 'REVOKE') THEN
        entries := ARRAY(SELECT unnest(coalesce(CASE WHEN object_type IN ('TABLE', 'SEQUENCE') THEN slipstream.describe_granted_relations() END,
            ARRAY(SELECT slipstream.capture_privileges(object_type)))) FROM pg_event_trigger_ddl_commands() WHERE NOT in_extension);
    ELSIF tag = 'DROP OWNED' THEN
        entries := ARRAY(SELECT slipstream.capture_privileges('ANY')
            UNION ALL SELECT slipstream.capture_altered_objects('policy', ARRAY(SELECT oid FROM pg_policy)));
    ELSIF tag = 'COMMENT' THEN
        entries := ARRAY(SELECT coalesce((SELECT slipstream.describe_comments(ARRAY[objid], objsubid)),
                slipstream.make_entry('set', 'comment', objid, objsubid, objid, '{"text": null}'))
            FROM pg_event_trigger_ddl_commands()
            WHERE classid = 'pg_class'::regclass AND slipstream.filter_relations(ARRAY[objid], 'rpvmfS') <> '{}');
    ELSE
        SELECT * INTO entries, relations, types, rechecked_tables, excluded_tables FROM slipstream.inspect_commands(tag);
    END IF;
    IF cardinality(relations || types) > 0 THEN
        relations := slipstream.expand_relations_since(coalesce(relations, '{}'), types, slipstream.get_first_command());
        IF event = 'ddl_command_end' AND tag = 'ALTER TABLE' THEN
            entries := entries || ARRAY(SELECT slipstream.describe_detached_columns(tables) FROM slipstream.list_detached_tables(relations) tables WHERE tables <> '{}');
        END IF;
    END IF;
    IF event <> 'table_rewrite' AND tag NOT IN ('GRANT', 'REVOKE', 'COMMENT') THEN
        entries := entries || ARRAY(SELECT slipstream.describe_affected_constraint_lists(event, tag, relations));
    END IF;
END $$;

DROP FUNCTION IF EXISTS slipstream.inspect_relations(oid[], oid[]);

-- Of the relations that are not in whole_relations it describes only the rows and the columns (primary_partitions.sql). The command has locked those.
-- tables are those whose eligibility may have changed. The other results are those of find_type_changes.
CREATE OR REPLACE FUNCTION slipstream.inspect_relations(relations oid[], whole_relations oid[], types oid[], OUT entries jsonb[], OUT tables oid[],
    OUT enums oid[], OUT type_users oid[]) LANGUAGE plpgsql STABLE AS $$
BEGIN
    SELECT * INTO enums, type_users FROM slipstream.find_type_changes(relations, types);
    IF cardinality(relations) > 0 THEN
        PERFORM slipstream.lock_for_deparsing(slipstream.filter_relations(whole_relations, 'rp'));
        entries := ARRAY(SELECT slipstream.describe_relations(relations, true)
            UNION ALL SELECT slipstream.describe_indexes(slipstream.filter_relations(whole_relations, 'rpfm'))
            -- A new type of a column replaces the domain constraints that use it.
            UNION ALL SELECT slipstream.describe_domain_checks(ARRAY(SELECT objid FROM pg_depend
                WHERE refclassid = 'pg_class'::regclass AND refobjid = ANY (relations) AND classid::bigint = 'pg_constraint'::regclass::bigint), true));
        tables := slipstream.filter_relations(whole_relations || type_users, 'rmf');
    END IF;
END $$;
