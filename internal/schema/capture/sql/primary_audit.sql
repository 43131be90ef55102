-- A direct write to a catalog fires no event trigger, and neither does DDL under event_triggers = off or in single-user mode. An audit
-- describes the catalog rows that were written since the previous one, and each replica compares them with what it was told (audit.go).

DO $$
BEGIN
    IF NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = 'slipstream.capture_state'::regclass AND attname = 'audited_hashes') THEN
        ALTER TABLE slipstream.capture_state ADD IF NOT EXISTS audited_xid xid8 DEFAULT pg_snapshot_xmin(pg_current_snapshot()),
            ADD audited_hashes jsonb NOT NULL DEFAULT '{}', ADD IF NOT EXISTS first_audit_xid xid8;
    END IF;
END $$;

DROP FUNCTION IF EXISTS slipstream.describe_bare_table(oid), slipstream.audit_catalogs();

-- Whether an object is described on its own, and not as a part or a prerequisite of another.
CREATE OR REPLACE FUNCTION slipstream.is_independent(catalog regclass, object_oid oid) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN NOT EXISTS (SELECT FROM pg_depend WHERE classid = catalog AND objid = object_oid AND objsubid = 0 AND deptype IN ('e', 'i'))
       AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_extension'::regclass AND refclassid = catalog AND refobjid = object_oid);
END $$;

-- The text of an ordinary default. It refers to no column, so deparsing needs no lock.
CREATE OR REPLACE FUNCTION slipstream.deparse_default(table_oid oid, column_number integer) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (SELECT jsonb_build_object('default', slipstream.deparse_expression(adbin, 0), 'bindings', slipstream.list_bindings('pg_class', adrelid, adnum))
        FROM pg_attrdef WHERE adrelid = table_oid AND adnum = column_number);
EXCEPTION WHEN internal_error OR invalid_parameter_value OR invalid_binary_representation THEN -- An object that it uses was dropped since the snapshot.
    RETURN '{"default": null}';
END $$;

-- Rows stay recent while an older transaction is open. Earlier audits have described the rows of these writers.
CREATE OR REPLACE FUNCTION slipstream.list_audited_writers(maximum_age integer) RETURNS SETOF xid LANGUAGE sql STABLE AS $$
    SELECT writer::xid FROM slipstream.capture_state, jsonb_array_elements_text(audited_hashes -> 'xids') writer WHERE age(writer::xid) <= maximum_age
$$;

-- See auditedRow in audit.go. It compares only the fields that an event trigger reports whenever DDL changes them.
CREATE OR REPLACE FUNCTION slipstream.describe_recent_rows(maximum_age integer) RETURNS SETOF jsonb LANGUAGE plpgsql STABLE AS $$
DECLARE
    -- The descriptions of release d656498 have no version. Its functions can have run in any transaction before the first audit.
    upgrade_age integer := coalesce((SELECT CASE WHEN pg_snapshot_xmax(pg_current_snapshot())::text::bigint - first_audit_xid::text::bigint < 2000000000
        THEN age(first_audit_xid::xid) ELSE 2147483647 END FROM slipstream.capture_state WHERE first_audit_xid IS NOT NULL), -2147483647);
BEGIN
    RETURN QUERY
    SELECT slipstream.make_entry('observe', class, oid, sub, parent, jsonb_build_object('compared', compared, 'copied', copied, 'xmin', row_xmin::text,
        'isRequired', CASE WHEN oid < 16384 OR class IN ('index', 'comment') THEN false
            WHEN parent <> 0 THEN true
            WHEN class = 'relation' AND compared ->> 'kind' = 'c' -- The relation of a composite type is a part of that type.
                THEN slipstream.is_independent('pg_type', (SELECT reltype FROM pg_class c WHERE c.oid = o.oid))
            ELSE slipstream.is_independent(catalog, oid) END,
        'deparsed', CASE WHEN catalog = 'pg_attrdef'::regclass AND copied IS NOT NULL THEN slipstream.deparse_default(oid, sub::integer) END,
        'isVersionRequired', catalog IN ('pg_policy'::regclass, 'pg_rewrite'::regclass) AND age(row_xmin) < upgrade_age))
    FROM (
        SELECT 'schema', tableoid, xmin, oid, 0::bigint, 0::oid, oid, jsonb_build_object('name', nspname),
                jsonb_build_object('owner', nspowner::bigint, 'privileges', slipstream.describe_privileges(nspacl))
            FROM pg_namespace
        UNION ALL SELECT 'relation', tableoid, xmin, oid, 0::bigint, 0::oid, relnamespace,
                jsonb_build_object('name', relname, 'schema', relnamespace::bigint, 'kind', relkind, 'rowSecurity', relrowsecurity,
                    'forceRowSecurity', relforcerowsecurity, 'options', CASE relkind WHEN 'v' THEN reloptions END),
                jsonb_build_object('owner', relowner::bigint, 'privileges', slipstream.describe_privileges(relacl)) || slipstream.describe_system_columns(oid)
                    || CASE relkind WHEN 'm' THEN jsonb_build_object('rowWriter', xmin::text::bigint) ELSE '{}' END
            FROM pg_class WHERE relkind NOT IN ('i', 'I', 't')
        UNION ALL SELECT 'relation', tableoid, xmin, ev_class, 0::bigint, ev_class, (SELECT relnamespace FROM pg_class WHERE oid = ev_class AND relkind = 'v'),
                jsonb_build_object('version', slipstream.hash_text(ev_action)), NULL::jsonb
            FROM pg_rewrite WHERE rulename = '_RETURN'
        -- OWNED BY writes no row of pg_class.
        UNION ALL SELECT 'relation', tableoid, xmin, seqrelid, 0::bigint, seqrelid, (SELECT relnamespace FROM pg_class WHERE oid = seqrelid),
                '{}'::jsonb, slipstream.describe_owning_column(seqrelid)
            FROM pg_sequence
        UNION ALL SELECT 'column', tableoid, writer, attrelid, attnum::bigint, attrelid,
                (SELECT relnamespace FROM pg_class WHERE oid = attrelid AND relkind NOT IN ('i', 'I', 't')),
                jsonb_strip_nulls(jsonb_build_object('name', attname, 'type', jsonb_build_object('id', atttypid::bigint, 'modifier', atttypmod),
                    'collation', CASE WHEN attcollation <> 0 THEN jsonb_build_object('id', attcollation::bigint) END,
                    'notNull', nullif(attnotnull, true), 'generated', attgenerated,
                    'defaultOID', (SELECT oid::bigint FROM pg_attrdef WHERE attgenerated <> '' AND adrelid = attrelid AND adnum = attnum))),
                jsonb_build_object('privileges', slipstream.describe_privileges(attacl),
                    'storage', slipstream.describe_column_storage(attrelid, attnum) || slipstream.describe_rewrite(attrelid, xmin)
                        || jsonb_build_object('file', nullif(file, 0)::bigint))
                    || CASE WHEN atthasdef THEN '{}' ELSE '{"default": null, "defaultOID": null, "defaultVersion": null}' END::jsonb
            -- Temporary tables can bloat pg_attribute to any size, so this reads it through its index.
            -- REASSIGN OWNED writes the columns that have privileges, so replicas need the present file of those to tell it from a conversion.
            FROM (SELECT oid, xmin, relfilenode FROM pg_class WHERE oid >= 16384 AND relkind NOT IN ('i', 'I', 't') AND relpersistence <> 't') r(relation_oid, relation_xmin, file),
                LATERAL (SELECT tableoid, xmin, * FROM pg_attribute WHERE attrelid = relation_oid AND attnum > 0
                    AND (age(xmin) <= maximum_age OR attacl IS NOT NULL AND age(relation_xmin) <= maximum_age) OFFSET 0) a,
                LATERAL (SELECT a.xmin UNION ALL SELECT relation_xmin WHERE attacl IS NOT NULL AND relation_xmin <> a.xmin) w(writer)
        UNION ALL SELECT 'column', tableoid, xmin, adrelid, adnum::bigint, adrelid, (SELECT relnamespace FROM pg_class WHERE oid = adrelid),
                CASE WHEN is_generated THEN version ELSE '{}' END, CASE WHEN NOT is_generated THEN version END
            FROM pg_attrdef, jsonb_build_object('defaultOID', oid::bigint, 'defaultVersion', slipstream.hash_default(adbin)) version,
                LATERAL (SELECT attgenerated <> '' FROM pg_attribute WHERE attrelid = adrelid AND attnum = adnum AND atthasdef OFFSET 0) a(is_generated)
        UNION ALL SELECT 'comment', tableoid, xmin, objoid, objsubid::bigint, objoid,
                (SELECT relnamespace FROM pg_class WHERE oid = objoid AND relkind NOT IN ('i', 'I', 't')), '{}'::jsonb, slipstream.describe_comment(description)
            FROM pg_description WHERE objoid >= 16384 AND classoid = 'pg_class'::regclass AND objsubid >= 0
        UNION ALL SELECT 'index', i.tableoid, writer, indexrelid, 0::bigint, indrelid, relnamespace, jsonb_build_object('name', relname), NULL::jsonb
            FROM pg_index i JOIN pg_class c ON c.oid = indexrelid, LATERAL (SELECT i.xmin UNION ALL SELECT c.xmin WHERE c.xmin <> i.xmin) w(writer)
            WHERE (indisvalid OR relkind = 'I') AND least(age(i.xmin), age(c.xmin)) <= maximum_age
        UNION ALL SELECT 'link', tableoid, xmin, inhrelid, inhparent::bigint, inhparent,
                (SELECT relnamespace FROM pg_class WHERE oid = inhrelid AND relkind NOT IN ('i', 'I')),
                jsonb_build_object('version', slipstream.hash_bound(inhrelid)), NULL::jsonb
            FROM pg_inherits WHERE NOT inhdetachpending
        UNION ALL SELECT 'policy', tableoid, xmin, oid, 0::bigint, polrelid, (SELECT relnamespace FROM pg_class WHERE oid = polrelid),
                jsonb_build_object('version', slipstream.hash_text(pg_policy::text)), NULL::jsonb
            FROM pg_policy
        UNION ALL SELECT 'check', tableoid, xmin, oid, 0::bigint, contypid, (SELECT typnamespace FROM pg_type WHERE oid = contypid),
                jsonb_build_object('name', conname), NULL::jsonb
            FROM pg_constraint WHERE contypid <> 0 AND contype = 'c' AND age(xmin) < upgrade_age
        UNION ALL SELECT 'replication', tableoid, xmin, prrelid, 0::bigint, prrelid, (SELECT relnamespace FROM pg_class WHERE oid = prrelid),
                jsonb_build_object('version', oid::text), NULL::jsonb
            FROM pg_publication_rel WHERE prpubid = ANY (/* publication oids */)
        UNION ALL SELECT 'replication', i.tableoid, i.xmin, indrelid, 0::bigint, indrelid, relnamespace,
                jsonb_build_object('key', (indkey::int2[])[0:indnkeyatts - 1]), NULL::jsonb
            FROM pg_index i JOIN pg_class c ON c.oid = indrelid
            WHERE relkind = 'r' AND indisvalid AND CASE relreplident WHEN 'd' THEN indisprimary WHEN 'i' THEN indisreplident END
        UNION ALL SELECT 'type', tableoid, xmin, oid, 0::bigint, 0::oid, typnamespace, jsonb_strip_nulls(jsonb_build_object('name', typname,
                    'schema', typnamespace::bigint, 'notNull', CASE typtype WHEN 'd' THEN typnotnull END,
                    'type', CASE typtype WHEN 'd' THEN jsonb_build_object('id', typbasetype::bigint, 'modifier', typtypmod) END)),
                jsonb_build_object('owner', typowner::bigint)
                    || CASE typtype WHEN 'd' THEN jsonb_build_object('domainDefault', slipstream.describe_domain_default(typdefault)) ELSE '{}' END
            FROM pg_type WHERE typtype IN ('e', 'd', 'r')
        UNION ALL SELECT 'type', tableoid, xmin, (SELECT rngtypid FROM pg_range WHERE rngmultitypid = oid), 0::bigint, 0::oid,
                (SELECT r.typnamespace FROM pg_range JOIN pg_type r ON r.oid = rngtypid WHERE rngmultitypid = m.oid),
                jsonb_build_object('multirange', jsonb_build_object('name', typname, 'schema', typnamespace::bigint)), NULL::jsonb
            FROM pg_type m WHERE typtype = 'm'
        UNION ALL SELECT 'label', tableoid, xmin, oid, 0::bigint, enumtypid, (SELECT typnamespace FROM pg_type WHERE oid = enumtypid),
                jsonb_build_object('name', enumlabel, 'sequence', enumsortorder), NULL::jsonb
            FROM pg_enum
        -- OIDs 12 and 13 are the languages internal and C.
        UNION ALL SELECT 'function', tableoid, xmin, oid, 0::bigint, 0::oid, pronamespace, jsonb_build_object('name', proname, 'schema', pronamespace::bigint)
                    || CASE WHEN slipstream.is_extension_member('pg_proc', oid) THEN '{}' ELSE jsonb_build_object('version', slipstream.hash_function(pg_proc),
                        'source', CASE WHEN prolang NOT IN (12, 13) AND octet_length(concat(prosrc, proconfig, prosqlbody, proargdefaults)) <= 1 << 20 THEN prosrc END)
                        || slipstream.describe_aggregate_version(oid) END,
                jsonb_build_object('owner', proowner::bigint, 'privileges', slipstream.describe_privileges(proacl))
            FROM pg_proc
        UNION ALL SELECT 'function', 'pg_proc'::regclass::oid, xmin, aggfnoid::oid, 0::bigint, 0::oid, (SELECT pronamespace FROM pg_proc WHERE oid = aggfnoid),
                slipstream.describe_aggregate_version(aggfnoid), NULL::jsonb
            FROM pg_aggregate
        UNION ALL SELECT 'extension', tableoid, xmin, oid, 0::bigint, 0::oid, extnamespace,
                jsonb_build_object('schema', extnamespace::bigint, 'extensionVersion', extversion), NULL::jsonb
            FROM pg_extension WHERE extname <> 'plpgsql'
        UNION ALL SELECT 'cast', tableoid, xmin, oid, 0::bigint, 0::oid,
                coalesce((SELECT min(typnamespace) FROM pg_type WHERE oid IN (castsource, casttarget) AND typnamespace::regnamespace::text ~ '^pg_temp_'), 11),
                jsonb_build_object('kind', castmethod, 'context', castcontext, 'function', castfunc::bigint), NULL::jsonb
            FROM pg_cast
        UNION ALL SELECT slipstream.get_class(catalog), catalog, row_xmin, oid, 0::bigint, 0::oid, nullif(schema_oid, 11),
                jsonb_build_object('name', name, 'schema', schema_oid::bigint) || other_fields, NULL::jsonb
            FROM (SELECT tableoid, xmin, oid, oprname, oprnamespace, '{}'::jsonb FROM pg_operator WHERE oprcode <> 0
                UNION ALL SELECT tableoid, xmin, oid, collname, collnamespace, '{}'::jsonb FROM pg_collation
                UNION ALL SELECT tableoid, xmin, oid, dictname, dictnamespace, jsonb_build_object('parameters', dictinitoption) FROM pg_ts_dict
                UNION ALL SELECT tableoid, xmin, oid, cfgname, cfgnamespace, '{}'::jsonb FROM pg_ts_config) o(catalog, row_xmin, oid, name, schema_oid, other_fields)
    ) o(class, catalog, row_xmin, oid, sub, parent, schema_oid, compared, copied)
    WHERE age(row_xmin) BETWEEN -134217728 AND maximum_age AND (oid >= 16384 OR oid = 2200) AND CASE WHEN age(row_xmin) > maximum_age THEN false
        WHEN row_xmin IN (SELECT slipstream.list_audited_writers(maximum_age)) THEN false
        WHEN class IN ('function', 'type', 'label', 'extension', 'cast') THEN slipstream.is_user_object(oid, schema_oid)
        ELSE slipstream.is_user_schema(schema_oid) END;

    -- A deleted mapping leaves no recent row, so this describes them all.
    RETURN QUERY
    SELECT slipstream.make_entry('observe', 'configuration', oid, 0, 0::oid,
        jsonb_build_object('compared', jsonb_build_object('version', slipstream.hash_mappings(oid))))
    FROM pg_ts_config;
END $$;

-- At least the objects that a store can have, for it to find the deleted ones. A key has the entry's sub in its upper half.
CREATE OR REPLACE FUNCTION slipstream.list_object_keys() RETURNS TABLE (class text, key bigint) LANGUAGE sql STABLE AS $$
    SELECT * FROM (
        SELECT 'relation', oid::bigint FROM pg_class WHERE relkind NOT IN ('i', 'I', 't') AND relpersistence <> 't'
        UNION ALL SELECT 'link', inhrelid::bigint + (inhparent::bigint << 32) FROM pg_inherits JOIN pg_class ON oid = inhrelid
            WHERE relkind NOT IN ('i', 'I') AND relpersistence <> 't' AND NOT inhdetachpending
        UNION ALL SELECT 'replication', prrelid::bigint FROM pg_publication_rel WHERE prpubid = ANY (/* publication oids */)
        UNION ALL SELECT 'replication', ev_class::bigint FROM pg_rewrite WHERE (SELECT relkind = 'm' FROM pg_class WHERE oid = ev_class)
        UNION ALL SELECT 'function', oid::bigint FROM pg_proc WHERE pronamespace NOT IN (SELECT oid FROM pg_namespace WHERE nspname ~ '^pg_temp_')
        UNION ALL SELECT 'schema', oid::bigint FROM pg_namespace WHERE nspname !~ '^pg_(toast_)?temp_'
        UNION ALL SELECT 'type', oid::bigint FROM pg_type WHERE typtype IN ('e', 'd', 'r')
        UNION ALL SELECT 'indexes', oid::bigint FROM pg_class WHERE relkind IN ('i', 'I') AND relpersistence <> 't' AND relnamespace <> 99
        UNION ALL SELECT 'comments', objoid::bigint + (objsubid::bigint << 32) FROM pg_description WHERE objoid >= 16384 AND classoid = 'pg_class'::regclass AND objsubid >= 0
        UNION ALL SELECT 'constraints', relation_oid::bigint + (hash << 32)
            FROM slipstream.hash_constraint_lists(ARRAY(SELECT oid FROM pg_class WHERE oid >= 16384 AND relkind IN ('r', 'p') AND relpersistence <> 't'))
        UNION ALL SELECT 'label', oid::bigint FROM pg_enum
        UNION ALL SELECT 'policy', oid::bigint FROM pg_policy
        UNION ALL SELECT 'check', oid::bigint FROM pg_constraint WHERE contypid <> 0
        UNION ALL SELECT 'extension', oid::bigint FROM pg_extension
        UNION ALL SELECT 'cast', oid::bigint FROM pg_cast
        UNION ALL SELECT 'operator', oid::bigint FROM pg_operator
        UNION ALL SELECT 'collation', oid::bigint FROM pg_collation
        UNION ALL SELECT 'dictionary', oid::bigint FROM pg_ts_dict
        UNION ALL SELECT 'configuration', oid::bigint FROM pg_ts_config) o(class, key)
    WHERE key NOT BETWEEN 0 AND 16383
$$;

-- Without is_exhaustive it sends only the lists of keys that have changed.
CREATE OR REPLACE FUNCTION slipstream.audit_catalogs(is_exhaustive boolean DEFAULT false) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER /* fixed settings */ SET lock_timeout = '100ms' SET max_parallel_workers_per_gather = 0 AS $$
DECLARE
    state_writer xid := (SELECT xmin FROM slipstream.capture_state);
    state slipstream.capture_state := (SELECT s FROM slipstream.capture_state s);
    maximum_age integer := age(state.audited_xid::xid);
    snapshot pg_snapshot;
    recent_rows jsonb[];
    builtins jsonb[];
    hashes jsonb;
    lists jsonb[];
BEGIN
    SELECT pg_current_snapshot(), slipstream.add_unreported_relations(ARRAY(SELECT slipstream.describe_recent_rows(maximum_age)), maximum_age),
        ARRAY(SELECT entry || '{"mode": "observe"}' FROM slipstream.describe_rewritten_builtins(
            ARRAY(SELECT oid FROM pg_proc WHERE oid < 16384 AND age(xmin) BETWEEN -134217728 AND maximum_age), false) entry)
    INTO snapshot, recent_rows, builtins;
    IF EXISTS (SELECT FROM pg_publication_rel r JOIN pg_publication p ON p.oid = prpubid
            WHERE pubname = ANY ('{/* publications */}') AND CASE WHEN age(r.xmin) <= maximum_age THEN jsonb_strip_nulls(to_jsonb(r)) ?| '{prqual,prattrs}' END) THEN
        PERFORM slipstream.report_gap('publication slipstream has a row filter or a column list');
    END IF;
    INSERT INTO slipstream.deferred_table SELECT (entry ->> 'oid')::oid FROM unnest(recent_rows) entry
    WHERE CASE WHEN entry #> '{definition,isManaged}' = 'true' THEN slipstream.is_published_in_snapshot((entry ->> 'oid')::oid) END;
    SELECT jsonb_object_agg(class, hash),
        array_agg(slipstream.make_entry('event', 'inventory', 0::oid, 0, 0::oid, jsonb_build_object('listedClass', class, 'keys', coalesce(keys, '{}'))) ORDER BY n)
            FILTER (WHERE is_exhaustive OR to_jsonb(hash) IS DISTINCT FROM state.audited_hashes -> class)
    INTO hashes, lists
    -- The statistics reveal an object that was created and dropped since the last audit. Temporary objects
    -- move those of pg_class and pg_proc all the time. Labels and replication entries follow their parents.
    FROM unnest('{relation,link,function,schema,type,policy,extension,cast,operator,collation,dictionary,configuration,label,replication,check,indexes,comments,constraints}'::text[],
            '{pg_publication_rel,pg_inherits,NULL,pg_namespace,pg_enum,pg_policy,pg_extension,pg_cast,pg_operator,pg_collation,pg_ts_dict,pg_ts_config,
                pg_enum,pg_publication_rel,NULL,NULL,pg_description,NULL}'::regclass[]) WITH ORDINALITY c(class, counted_catalog, n)
        LEFT JOIN (SELECT class, array_agg(key), sum(hashint8extended(key, key)) FROM slipstream.list_object_keys() GROUP BY class) l(class, keys, keys_hash) USING (class),
        LATERAL (SELECT coalesce(keys_hash, 0) + coalesce(pg_stat_get_tuples_deleted(counted_catalog), 0)
            + CASE class WHEN 'relation' THEN pg_stat_get_tuples_deleted('pg_rewrite'::regclass) ELSE 0 END) h(hash);
    hashes := hashes || jsonb_build_object('rows', (SELECT sum(jsonb_hash_extended(entry, 0)) FROM unnest(recent_rows || builtins) entry),
        'xids', ARRAY(SELECT slipstream.list_audited_writers(maximum_age)::text
            UNION SELECT entry #>> '{definition,xmin}' FROM unnest(recent_rows) entry WHERE entry -> 'definition' ? 'xmin' ORDER BY 1));
    IF hashes -> 'rows' = state.audited_hashes -> 'rows' THEN
        recent_rows := '{}';
    END IF;
    IF hashes = state.audited_hashes AND NOT is_exhaustive AND maximum_age BETWEEN 0 AND 10000000 THEN
        PERFORM slipstream.defer_mismatched_tables();
        RETURN;
    END IF;
    -- Replicas would ignore the rows whose descriptions another capture has changed since the snapshot.
    IF (SELECT xmin FROM slipstream.capture_state FOR UPDATE) <> state_writer THEN
        PERFORM slipstream.audit_catalogs(is_exhaustive);
        RETURN;
    END IF;
    UPDATE slipstream.capture_state SET audited_xid = pg_snapshot_xmin(snapshot), audited_hashes = hashes,
        first_audit_xid = least(first_audit_xid, pg_current_xact_id());
    PERFORM slipstream.emit_payload(snapshot, ARRAY[slipstream.make_entry('event', 'audit', 0::oid, 0, 0::oid, jsonb_build_object('entries', jsonb_agg(entry ORDER BY n)))])
    FROM (SELECT *, sum(pg_column_size(entry)) OVER (ORDER BY n) AS end_offset FROM unnest(recent_rows) WITH ORDINALITY e(entry, n)) sized
    GROUP BY n / 10000, end_offset >> 26 ORDER BY min(n);
    PERFORM slipstream.emit_payload(snapshot, lists || builtins);
    -- A transaction that has granted one of those privileges can also have revoked a membership.
    PERFORM slipstream.emit_access(false) WHERE state.access_rows_hash <> slipstream.hash_access_rows();
    PERFORM slipstream.defer_mismatched_tables();
END $$;

-- Captures what the transactions xids have changed in a scope of uncaptured.go, and tells replicas so.
CREATE OR REPLACE FUNCTION slipstream.capture_commits(scope text, xids xid[]) RETURNS void LANGUAGE plpgsql SECURITY DEFINER /* fixed settings */ AS $$
DECLARE
    start_time timestamptz := clock_timestamp();
BEGIN
    -- A commit record is in the WAL before its transaction is visible.
    WHILE EXISTS (SELECT FROM unnest(xids) x WHERE slipstream.get_xid_status(x) = 'in progress') LOOP
        IF clock_timestamp() > start_time + interval '2 s' THEN
            RAISE 'one of the transactions % has changed a catalog, and its commit still waits for a synchronous standby', xids;
        END IF;
        PERFORM pg_sleep(0.001);
    END LOOP;
    IF scope = 'access' THEN
        PERFORM slipstream.capture_access(false);
    ELSE
        PERFORM slipstream.audit_catalogs(true);
        PERFORM slipstream.emit_payload(pg_current_snapshot(), ARRAY[slipstream.describe_builtin_privileges('observe')]);
    END IF;
    PERFORM slipstream.emit_payload(pg_current_snapshot(), ARRAY[
        slipstream.make_entry('event', 'captured', xids[cardinality(xids)]::text::oid, 0, 0::oid, jsonb_build_object('scope', scope))]);
END $$;
