-- What a seed calls in its snapshot.

-- Describes objects of one class, and keeps none of the locks that deparsing takes. A wait for one lock while it holds another could make a
-- migration the victim of a deadlock, so it releases all and polls for each object, for at most timeout. A timeout of 0 means no limit.
CREATE OR REPLACE FUNCTION slipstream.describe_batch(class text, oids oid[], timeout interval) RETURNS SETOF jsonb
LANGUAGE plpgsql SET lock_timeout = '1ms' AS $$
DECLARE
    deadline timestamptz := clock_timestamp() + nullif(timeout, '0');
    entries jsonb[];
BEGIN
    LOOP
        BEGIN
            IF class = 'relation' THEN
                entries := ARRAY(SELECT slipstream.describe_relations(oids, false)
                    UNION ALL SELECT slipstream.describe_indexes(slipstream.filter_relations(oids, 'rpfm')));
            ELSE
                entries := ARRAY(SELECT slipstream.describe_objects(class, oids, false));
            END IF;
            RAISE SQLSTATE 'SS001'; -- Rolling back releases the locks.
        EXCEPTION WHEN SQLSTATE 'SS001' THEN
            RETURN QUERY SELECT unnest(entries);
            RETURN;
        WHEN lock_not_available THEN
            IF cardinality(oids) > 1 THEN
                RETURN QUERY SELECT slipstream.describe_batch(class, ARRAY[oid], timeout) FROM unnest(oids) oid;
                RETURN;
            ELSIF clock_timestamp() > deadline THEN
                RAISE;
            END IF;
        END;
        PERFORM pg_sleep(0.01);
    END LOOP;
END $$;

CREATE OR REPLACE FUNCTION slipstream.describe_database() RETURNS SETOF jsonb LANGUAGE plpgsql /* fixed settings */ AS $$
DECLARE
    relations oid[] := slipstream.filter_relations(ARRAY(SELECT oid FROM pg_class WHERE oid >= 16384), 'rpvmfSc');
    timeout interval := current_setting('lock_timeout');
BEGIN
    RETURN NEXT slipstream.make_entry('event', 'seed', 0::oid, 0, 0::oid, jsonb_build_object('snapshot', pg_current_snapshot()::text));
    RETURN QUERY SELECT slipstream.describe_access();
    RETURN QUERY SELECT slipstream.describe_secrets();
    RETURN QUERY SELECT slipstream.describe_replication(relations);
    RETURN QUERY SELECT slipstream.describe_comments(relations, NULL);
    RETURN QUERY SELECT slipstream.describe_constraint_lists(slipstream.list_views_with_triggers());
    RETURN QUERY SELECT slipstream.describe_batch(slipstream.get_class(tableoid), array_agg(oid), timeout)
    FROM (SELECT tableoid, oid FROM pg_namespace UNION ALL SELECT tableoid, oid FROM pg_extension UNION ALL SELECT tableoid, oid FROM pg_type
        UNION ALL SELECT tableoid, oid FROM pg_proc UNION ALL SELECT tableoid, oid FROM pg_policy UNION ALL SELECT tableoid, oid FROM pg_operator
        UNION ALL SELECT tableoid, oid FROM pg_collation UNION ALL SELECT tableoid, oid FROM pg_ts_dict
        UNION ALL SELECT tableoid, oid FROM pg_ts_config UNION ALL SELECT tableoid, oid FROM pg_cast UNION ALL SELECT tableoid, oid FROM pg_opclass) o
    WHERE oid >= 16384 OR oid = 2200 OR tableoid IN ('pg_ts_dict'::regclass, 'pg_ts_config'::regclass)
    GROUP BY tableoid, CASE WHEN tableoid IN ('pg_proc'::regclass, 'pg_policy'::regclass) THEN oid::bigint / 256 END;
    RETURN QUERY SELECT slipstream.describe_rewritten_builtins(ARRAY(SELECT oid FROM pg_proc), false);
    RETURN QUERY SELECT slipstream.describe_batch('relation', array_agg(oid), timeout) FROM unnest(relations) WITH ORDINALITY r(oid, n) GROUP BY n / 100;
    RETURN QUERY SELECT slipstream.make_entry('patch', 'relation', c.oid, 0, 0::oid, jsonb_build_object('minAttributeCount', relnatts))
    FROM unnest(relations) r(oid) JOIN pg_class c USING (oid) WHERE (SELECT attisdropped FROM pg_attribute WHERE attrelid = c.oid AND attnum = relnatts);
END $$;

-- An object that was renamed after the transaction's snapshot, or NULL. Deparsing ignores the
-- snapshot, so it would have used the new name. Other later changes reach the store from the log.
CREATE OR REPLACE FUNCTION slipstream.find_renamed_object() RETURNS text LANGUAGE sql /* fixed settings */ AS $$
    SELECT array_to_string(names, '.') FROM (
        SELECT tableoid, oid, 0, xmax, ARRAY[relnamespace::regnamespace::text, quote_ident(relname)] FROM pg_class
            WHERE relpersistence <> 't' AND relkind NOT IN ('i', 'I', 't')
        UNION ALL SELECT 'pg_class'::regclass, attrelid, attnum, a.xmax, ARRAY[relnamespace::regnamespace::text, quote_ident(relname), quote_ident(attname)]
            FROM pg_attribute a JOIN pg_class c ON c.oid = attrelid WHERE relpersistence <> 't' AND relkind NOT IN ('i', 'I', 't') AND attnum > 0
        UNION ALL SELECT tableoid, oid, 0, xmax, ARRAY[pronamespace::regnamespace::text, quote_ident(proname)] FROM pg_proc
        UNION ALL SELECT tableoid, oid, 0, xmax, ARRAY[oprnamespace::regnamespace::text, quote_ident(oprname)] FROM pg_operator
        UNION ALL SELECT tableoid, oid, 0, xmax, ARRAY[collnamespace::regnamespace::text, quote_ident(collname)] FROM pg_collation
        UNION ALL SELECT tableoid, oid, 0, xmax, ARRAY[cfgnamespace::regnamespace::text, quote_ident(cfgname)] FROM pg_ts_config
        UNION ALL SELECT tableoid, oid, 0, xmax, ARRAY[dictnamespace::regnamespace::text, quote_ident(dictname)] FROM pg_ts_dict
        UNION ALL SELECT tableoid, oid, 0, xmax, ARRAY[prsnamespace::regnamespace::text, quote_ident(prsname)] FROM pg_ts_parser
        UNION ALL SELECT tableoid, oid, 0, xmax, ARRAY[tmplnamespace::regnamespace::text, quote_ident(tmplname)] FROM pg_ts_template
        UNION ALL SELECT c.tableoid, c.oid, 0, c.xmax, ARRAY[quote_ident(amname), opcnamespace::regnamespace::text, quote_ident(opcname)]
            FROM pg_opclass c JOIN pg_am m ON m.oid = opcmethod
        UNION ALL SELECT tableoid, oid, 0, xmax, ARRAY[quote_ident(nspname)] FROM pg_namespace
    ) o(catalog, oid, sub, row_xmax, names)
    WHERE CASE WHEN slipstream.is_superseded(row_xmax) THEN (
        SELECT array_agg(quote_ident(part)) <> names AND NOT bool_or(part LIKE '........pg.dropped.%')
        FROM unnest((pg_identify_object_as_address(catalog, oid, sub)).object_names) part) END
    UNION ALL
    SELECT enumlabel FROM pg_enum WHERE CASE WHEN slipstream.is_superseded(xmax) THEN format_type(enumtypid, NULL) <> '???' END
    UNION ALL
    SELECT typname FROM pg_type WHERE oid >= 16384 AND typrelid = 0 AND typelem = 0 AND CASE WHEN slipstream.is_superseded(xmax)
        THEN format_type(oid, NULL) NOT IN ('???', format('%s.%I', typnamespace::regnamespace, typname)) END
    LIMIT 1
$$;
