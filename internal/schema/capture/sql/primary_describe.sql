-- Describes objects as entries. With own_only, a catalog row is described only if this
-- transaction wrote it. Here and in the triggers, OFFSET 0 keeps a subquery an index lookup, where
-- the planner could choose to read the whole catalog once.

CREATE OR REPLACE FUNCTION slipstream.describe_privileges(acl aclitem[]) RETURNS jsonb LANGUAGE plpgsql STABLE STRICT AS $$
BEGIN
    IF cardinality(acl) = 0 THEN
        RETURN '[]';
    END IF;
    RETURN (SELECT coalesce(jsonb_agg(jsonb_build_object('role', grantee::bigint, 'privilege', privilege_type,
        'grantable', is_grantable)), '[]') FROM aclexplode(acl));
END $$;

-- Whether a type's values can be converted to the binary format without a failure and without users' code.
CREATE OR REPLACE FUNCTION slipstream.has_builtin_send(type_oid oid) RETURNS boolean LANGUAGE plpgsql STABLE STRICT AS $$
BEGIN
    IF type_oid = 0 THEN
        RETURN true;
    END IF;
    RETURN (SELECT typsend::oid BETWEEN 1 AND 16383 AND typtype NOT IN ('r', 'm')
        AND slipstream.has_builtin_send(typbasetype) AND slipstream.has_builtin_send(typelem)
        AND false NOT IN (SELECT slipstream.has_builtin_send(atttypid) FROM pg_attribute WHERE attrelid = typrelid) FROM pg_type WHERE oid = type_oid);
END $$;

-- The missingValue of a column, or NULL unless its text lacks parentheses of a tsquery.
CREATE OR REPLACE FUNCTION slipstream.describe_missing_tsquery(table_oid oid, attribute_number integer) RETURNS text LANGUAGE plpgsql STABLE AS $$
DECLARE
    printed text;
    type_oid oid;
    sent bytea;
BEGIN
    SELECT attmissingval::text, atttypid INTO printed, type_oid FROM pg_attribute WHERE attrelid = table_oid AND attnum = attribute_number;
    IF printed !~ ' & .* & | [|] .* [|] ' OR NOT slipstream.holds_type(type_oid, '{tsquery,tsquery[]}') THEN
        RETURN NULL;
    ELSIF NOT slipstream.has_builtin_send(type_oid) THEN
        RETURN 'inexact';
    END IF;
    BEGIN
        SELECT anyarray_send(attmissingval) INTO sent FROM pg_attribute WHERE attrelid = table_oid AND attnum = attribute_number;
        IF encode(sent, 'hex') !~ '^(..)*(02020202|02030203)' THEN
            RETURN NULL;
        END IF;
        sent := substr(sent, 29); -- After the array's header, the element's length and the count of items.
        IF (SELECT typoutput FROM pg_type WHERE oid = type_oid) = 'tsqueryout'::regproc THEN
            IF ARRAY[slipstream.format_tsquery(sent, pg_client_encoding(), false)]::text = printed THEN
                RETURN ARRAY[slipstream.format_tsquery(sent, pg_client_encoding(), true)]::text;
            END IF;
        END IF;
    EXCEPTION WHEN untranslatable_character OR character_not_in_repertoire THEN -- The binary format is in the client's encoding.
    END;
    RETURN 'inexact';
END $$;

-- A reference to a type. The store resolves it by OID if it has that object, and else by name.
CREATE OR REPLACE FUNCTION slipstream.refer_to_type(type_oid oid, modifier integer) RETURNS jsonb LANGUAGE plpgsql STABLE STRICT AS $$
DECLARE
    reference jsonb := jsonb_build_object('sql', format_type(type_oid, modifier), 'id', type_oid::bigint, 'modifier', modifier);
BEGIN
    IF type_oid < 16384 THEN
        RETURN reference;
    END IF;
    RETURN reference || coalesce((
        SELECT jsonb_build_object('class', CASE e.typrelid WHEN 0 THEN 'type' ELSE 'relation' END,
            'oid', coalesce(nullif(e.typrelid, 0), e.oid)::bigint, 'array', e.oid <> t.oid)
        FROM pg_type t JOIN pg_type e ON e.oid = CASE WHEN t.typtype = 'b' AND t.typelem <> 0 AND t.typlen = -1 THEN t.typelem ELSE t.oid END
        WHERE t.oid = type_oid), '{}');
END $$;

CREATE OR REPLACE FUNCTION slipstream.refer_to_collation(collation_oid oid) RETURNS jsonb LANGUAGE sql STABLE AS $$
    SELECT CASE WHEN collation_oid <> 0 THEN jsonb_build_object('class', 'collation', 'oid', collation_oid::bigint,
        'id', collation_oid::bigint, 'sql', collation_oid::regcollation::text) END
$$;

CREATE OR REPLACE FUNCTION slipstream.describe_name(object_name name, schema_oid oid, owner_oid oid) RETURNS jsonb LANGUAGE sql STABLE AS $$
    SELECT jsonb_build_object('name', object_name, 'schema', schema_oid::bigint, 'owner', owner_oid::bigint)
$$;

CREATE OR REPLACE FUNCTION slipstream.describe_bindings(catalog regclass, object_oid oid, attribute_number integer) RETURNS jsonb LANGUAGE sql STABLE AS $$
    SELECT jsonb_build_object('bindings', slipstream.list_bindings(catalog, object_oid, attribute_number),
        'majorVersion', current_setting('server_version_num')::integer / 10000)
$$;

CREATE OR REPLACE FUNCTION slipstream.describe_view_query(view_oid oid, own_only boolean) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
    -- pg_get_viewdef fails for a view that was dropped after a seed's snapshot.
    RETURN (SELECT jsonb_build_object('query', CASE WHEN xmax = '0' OR slipstream.get_object_name('pg_class', view_oid) IS NOT NULL
                THEN slipstream.deparse_view(view_oid) END, 'version', slipstream.hash_text(ev_action))
            || slipstream.describe_bindings('pg_class', view_oid, 0)
        FROM pg_rewrite WHERE ev_class = view_oid AND rulename = '_RETURN' AND (NOT own_only OR slipstream.is_own(xmin)));
END $$;

-- ownedBy is empty, or has the table and the number of the column whose serial or identity sequence this is.
CREATE OR REPLACE FUNCTION slipstream.describe_owning_column(sequence_oid oid) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN jsonb_build_object('ownedBy', coalesce((SELECT ARRAY[refobjid::bigint, refobjsubid]
        FROM (SELECT * FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = sequence_oid OFFSET 0) d
        WHERE refclassid = classid AND refobjsubid > 0 AND deptype IN ('a', 'i') LIMIT 1), '{}'));
END $$;

CREATE OR REPLACE FUNCTION slipstream.describe_system_columns(table_oid oid) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN jsonb_build_object('systemColumns', (SELECT jsonb_agg(jsonb_build_object('name', attname, 'privileges', slipstream.describe_privileges(attacl)) ORDER BY attnum)
        FROM pg_attribute WHERE attrelid = table_oid AND attnum < 0 AND attacl IS NOT NULL));
END $$;

-- Relations with their columns and inheritance links.
CREATE OR REPLACE FUNCTION slipstream.describe_relations(oids oid[], own_only boolean) RETURNS SETOF jsonb LANGUAGE plpgsql STABLE AS $$
DECLARE
    first_command bigint := slipstream.get_first_command();
BEGIN
    -- A relation in a system schema was not described, and validating NOT NULL writes only the constraint.
    IF first_command > 0 AND EXISTS (SELECT FROM (
            SELECT xmin, xmax, cmin FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = ANY (oids) AND objsubid = 0
            UNION ALL SELECT xmin, xmax, cmin FROM pg_constraint k WHERE conrelid = ANY (oids) AND contype = 'n'
                AND CASE WHEN slipstream.is_own_since(xmin, xmax, cmin, first_command) THEN NOT (SELECT slipstream.is_own_since(xmin, xmax, cmin, first_command)
                    FROM pg_attribute WHERE attrelid = conrelid AND attnum = conkey[1]) END OFFSET 0) written
        WHERE slipstream.is_own_since(xmin, xmax, cmin, first_command))
    THEN
        first_command := 0;
    END IF;

    RETURN QUERY
    SELECT slipstream.make_entry('set', 'relation', c.oid, 0, 0::oid, slipstream.describe_name(relname, relnamespace, relowner)
        || jsonb_build_object('kind', relkind, 'privileges', slipstream.describe_privileges(relacl),
            'member', CASE relkind WHEN 'c' THEN slipstream.is_extension_member('pg_type', reltype) ELSE slipstream.is_extension_member('pg_class', c.oid) END,
            'isPreexisting', own_only AND EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND attnum = -1 AND NOT slipstream.is_own(xmin) OFFSET 0),
            'rowSecurity', relrowsecurity, 'forceRowSecurity', relforcerowsecurity, 'isUnlogged', relpersistence = 'u',
            'typeOIDs', (SELECT /* type oids */::bigint[] FROM pg_type t WHERE t.oid = reltype),
            'ofType', CASE WHEN reloftype <> 0 THEN (SELECT typrelid::bigint FROM pg_type WHERE oid = reloftype) END)
        || slipstream.describe_system_columns(c.oid) || CASE relkind
        WHEN 'v' THEN jsonb_build_object('options', reloptions) || coalesce(slipstream.describe_view_query(c.oid, own_only), '{}')
        WHEN 'p' THEN (
            SELECT slipstream.describe_bindings('pg_class', c.oid, 0) || jsonb_build_object(
                'partitionKey', slipstream.deparse_partition_key(c.oid), 'expressions', slipstream.deparse_expression(partexprs, c.oid),
                'hashesOIDs', partstrat = 'h' AND EXISTS (
                    SELECT FROM pg_opclass WHERE oid = ANY (partclass::oid[]) AND opcname = 'enum_ops'))
            FROM pg_partitioned_table WHERE partrelid = c.oid)
        WHEN 'm' THEN jsonb_build_object('rowWriter', c.xmin::text::bigint, 'isUnpopulated', NOT relispopulated)
        WHEN 'S' THEN slipstream.describe_owning_column(c.oid) || (
            SELECT jsonb_build_object('parameters', format('AS %s INCREMENT %s MINVALUE %s MAXVALUE %s START %s CACHE %s %sCYCLE',
                seqtypid::regtype, seqincrement, seqmin, seqmax, seqstart, seqcache, CASE WHEN NOT seqcycle THEN 'NO ' END))
            FROM pg_sequence s WHERE seqrelid = c.oid)
        ELSE '{}' END)
    FROM pg_class c WHERE c.oid = ANY (oids) AND (NOT own_only OR slipstream.is_own(c.xmin));

    RETURN QUERY -- OWNED BY writes only pg_sequence and pg_depend.
    SELECT slipstream.make_entry('patch', 'relation', seqrelid, 0, 0::oid, slipstream.describe_owning_column(seqrelid)) FROM pg_sequence
    WHERE own_only AND seqrelid = ANY (oids) AND slipstream.is_own(xmin) AND (SELECT NOT slipstream.is_own(xmin) FROM pg_class WHERE oid = seqrelid);

    RETURN QUERY -- CREATE OR REPLACE RULE "_RETURN" writes only pg_rewrite.
    SELECT slipstream.make_entry('patch', 'relation', c.oid, 0, 0::oid, definition) FROM pg_class c, slipstream.describe_view_query(c.oid, true) definition
    WHERE own_only AND c.oid = ANY (oids) AND relkind = 'v' AND NOT slipstream.is_own(c.xmin) AND definition IS NOT NULL;

    RETURN QUERY
    SELECT slipstream.make_entry('set', 'column', attrelid, attnum, attrelid, jsonb_build_object(
        'name', attname, 'type', slipstream.refer_to_type(atttypid, atttypmod),
        'collation', slipstream.refer_to_collation(attcollation),
        -- From version 18, attnotnull is also set by a constraint that is NOT VALID.
        'notNull', attnotnull AND NOT EXISTS (
            SELECT FROM pg_constraint WHERE conrelid = attrelid AND contype = 'n' AND conkey = ARRAY[attnum] AND NOT convalidated OFFSET 0),
        'compression', attcompression, 'generated', attgenerated, 'defaultOID', d.oid::bigint,
        'default', slipstream.deparse_expression(d.adbin, -- See describe_unreported_relation.
            CASE WHEN attgenerated = '' AND current_setting('slipstream.is_deparsing_unlocked', true) = 'on' THEN 0 ELSE attrelid END),
        'defaultVersion', slipstream.hash_default(d.adbin),
        -- A store copies the table if this is no valid array.
        'missingValue', CASE WHEN own_only AND atthasmissing THEN CASE WHEN slipstream.holds_type(atttypid, '{xml,xml[],jsonpath,jsonpath[]}') THEN 'inexact'
            -- PostGIS prints a point with NaN coordinates like POINT EMPTY (internal/postgis). An array of one empty point has at most 40 bytes.
            WHEN atttypid >= 16384 AND pg_column_size(attmissingval) > 40
                AND attmissingval::text ~ '01010000[0-9A-F]0([0-9A-F]{8})?([0-9A-F]{12}F[0-9A-F][7F]F){2}' THEN 'inexact'
            WHEN atttypid >= 16384 AND attmissingval::text ~ '01(03|07|0F|10|11)0000[8ACE]0' THEN 'inexact' -- It does not print a solid's flag.
            -- An array with a dimension of length 0 is printed like an empty one, an array of which has at most 40 bytes.
            WHEN strpos(attmissingval::text, '{}') > 0 AND (SELECT CASE WHEN attmissingval::text = '{"{}"}'
                THEN typcategory = 'A' AND pg_column_size(attmissingval) > 40
                ELSE atttypid >= 16384 AND typcategory IN ('A', 'C', 'R') END FROM pg_type WHERE oid = atttypid) THEN 'inexact'
            WHEN slipstream.describe_missing_tsquery(attrelid, attnum) IS NOT NULL THEN slipstream.describe_missing_tsquery(attrelid, attnum)
            -- The text of a floating-point NaN lacks its sign and its payload. Any user's type but a string or a number can hold one.
            WHEN attmissingval::text LIKE '%NaN%' AND (slipstream.holds_type(atttypid, slipstream.list_float_types())
                    OR atttypid >= 16384 AND (SELECT typcategory NOT IN ('E', 'N', 'S') FROM pg_type WHERE oid = atttypid)) THEN CASE
                WHEN attmissingval::text <> '{NaN}' OR NOT slipstream.has_builtin_send(atttypid) THEN 'inexact'
                WHEN encode(anyarray_send(attmissingval), 'hex') ~ '^.{40}(000000087ff8000000000000|000000047fc00000)$' THEN '{NaN}'
                WHEN encode(anyarray_send(attmissingval), 'hex') ~ '^.{40}(00000008fff8000000000000|00000004ffc00000)$' THEN '{-NaN}'
                ELSE 'inexact' END
            ELSE attmissingval::text END END,
        'bindings', CASE WHEN attgenerated <> '' OR NOT starts_with(d.adbin::text, '{CONST ') OR atttypid >= 16384
            THEN slipstream.list_bindings('pg_class', attrelid, attnum) END,
        'statisticsTarget', nullif(attstattarget, -1)::text,
        'options', (SELECT array_agg(o) FROM unnest(attoptions) o WHERE starts_with(o, 'n_distinct')),
        'storage', slipstream.describe_column_storage(attrelid, attnum),
        'privileges', slipstream.describe_privileges(attacl)))
    FROM pg_attribute a LEFT JOIN LATERAL (
        SELECT oid, adbin FROM pg_attrdef WHERE atthasdef AND adrelid = attrelid AND adnum = attnum OFFSET 0) d ON true
    WHERE attrelid = ANY (oids) AND attnum > 0 AND NOT attisdropped
      AND (NOT own_only OR slipstream.is_own_since(a.xmin, a.xmax, a.cmin, (SELECT least(first_command, slipstream.get_first_column_command()))));

    RETURN QUERY
    SELECT slipstream.make_entry('set', 'link', inhrelid, inhparent::bigint, inhparent, jsonb_build_object('sequence', inhseqno,
        'version', slipstream.hash_bound(inhrelid),
        'bound', (SELECT slipstream.deparse_bound(relpartbound, c.oid) FROM pg_class c WHERE c.oid = inhrelid)))
    FROM pg_inherits h WHERE inhrelid = ANY (oids) AND NOT inhdetachpending AND (NOT own_only OR slipstream.is_own(h.xmin));
END $$;

-- The names of a relation and its columns, and the numbers of those, as the catalog cache has them.
CREATE OR REPLACE FUNCTION slipstream.describe_cached_names(relation_oid oid) RETURNS SETOF jsonb LANGUAGE sql STABLE AS $$
    WITH RECURSIVE part(number, names) AS (
        SELECT 0, (pg_identify_object_as_address('pg_class'::regclass, relation_oid, 0)).object_names
        UNION ALL SELECT number + 1, (pg_identify_object_as_address('pg_class'::regclass, relation_oid, number + 1)).object_names
            FROM part WHERE names IS NOT NULL),
    live_column AS (SELECT number, names[3] AS name FROM part WHERE names[3] NOT LIKE '........pg.dropped.%')
    SELECT slipstream.make_entry('observe', 'relation', relation_oid, 0, 0::oid, jsonb_build_object('name', names[2],
        'schema', to_regnamespace(quote_ident(names[1]))::oid::bigint, 'columnNumbers', ARRAY(SELECT number FROM live_column ORDER BY 1)))
    FROM part WHERE number = 0
    UNION ALL SELECT slipstream.make_entry('observe', 'column', relation_oid, number, 0::oid, jsonb_build_object('name', name)) FROM live_column
$$;

CREATE OR REPLACE FUNCTION slipstream.deparse_statistics(statistics_oid oid) RETURNS text
LANGUAGE plpgsql STABLE SET quote_all_identifiers = on AS 'BEGIN RETURN pg_get_statisticsobjdef_columns(statistics_oid); END';

-- What ALTER STATISTICS can change. It does not lock the table, which deparsing needs.
CREATE OR REPLACE FUNCTION slipstream.describe_statistics_row(s pg_statistic_ext) RETURNS jsonb LANGUAGE sql STABLE AS $$
    SELECT jsonb_build_object('name', s.stxname, 'schema', s.stxnamespace::bigint, 'statisticsTarget', nullif(s.stxstattarget, -1)::text)
$$;

-- All indexes, statistics objects and constraints of tables, and the list that lets the store find indexes and links that are gone.
-- PostgreSQL replaces indexes and removes links without reporting them to an event trigger.
CREATE OR REPLACE FUNCTION slipstream.describe_indexes(oids oid[]) RETURNS SETOF jsonb LANGUAGE plpgsql STABLE AS $$
DECLARE
    described_indexes oid[] := slipstream.list_described_indexes(oids);
BEGIN
    RETURN QUERY
    SELECT slipstream.make_entry('observe', 'members', t.oid, 0, 0::oid, jsonb_build_object(
        'indexes', ARRAY(SELECT indexrelid::bigint FROM pg_index WHERE indrelid = t.oid AND (indisvalid OR (SELECT relkind FROM pg_class WHERE oid = indexrelid) = 'I')
            UNION ALL SELECT oid::bigint FROM pg_statistic_ext WHERE stxrelid = t.oid),
        'parents', ARRAY(SELECT inhparent::bigint FROM pg_inherits WHERE inhrelid = t.oid),
        'children', ARRAY(SELECT inhrelid::bigint FROM pg_inherits WHERE inhparent = t.oid)))
    FROM unnest(oids) t(oid);

    RETURN QUERY SELECT slipstream.describe_constraint_lists(oids);

    RETURN QUERY
    SELECT slipstream.make_entry(CASE WHEN slipstream.is_own(c.xmin) THEN 'set' ELSE 'observe' END, 'index', c.oid, 0, indrelid,
        jsonb_build_object('name', relname, 'body', slipstream.get_index_body(c.oid, indrelid),
            'expressions', slipstream.get_index_expressions(i),
            'bindings', CASE WHEN indexprs IS NOT NULL OR indpred IS NOT NULL THEN slipstream.list_bindings('pg_class', c.oid, 0) END,
            'key', CASE WHEN indisunique AND indimmediate AND indexprs IS NULL AND indpred IS NULL AND NOT indisexclusion
                THEN (indkey::int2[])[0:indnkeyatts - 1] END,
            'identity', indisreplident,
            'constraint', (SELECT contype FROM pg_constraint WHERE conrelid = indrelid AND conindid = c.oid
                AND contype IN ('p', 'u') AND NOT indisexclusion)) || slipstream.describe_uniqueness(i))
    FROM pg_index i JOIN pg_class c ON c.oid = indexrelid
    WHERE indrelid = ANY (oids) AND indexrelid <> ALL (described_indexes) AND (indisvalid OR relkind = 'I');

    RETURN QUERY
    SELECT slipstream.make_entry(CASE WHEN slipstream.is_own(xmin) THEN 'set' ELSE 'observe' END, 'statistics', oid, 0, stxrelid,
        slipstream.describe_statistics_row(s) || jsonb_build_object('kind', array_to_string(stxkind, ''), 'expressions', slipstream.deparse_statistics(oid)))
    FROM pg_statistic_ext s WHERE stxrelid = ANY (oids);
END $$;

CREATE OR REPLACE FUNCTION slipstream.describe_comment(content text) RETURNS jsonb LANGUAGE sql STABLE AS $$
    SELECT jsonb_build_object('text', CASE WHEN slipstream.is_oversized(content, NULL) THEN 'This comment is not replicated: it exceeds 32 MiB.' ELSE content END)
$$;

CREATE OR REPLACE FUNCTION slipstream.describe_comments(oids oid[], only_attnum integer) RETURNS SETOF jsonb LANGUAGE sql STABLE AS $$
    SELECT slipstream.make_entry('set', 'comment', objoid, objsubid, objoid, slipstream.describe_comment(description))
    FROM pg_description WHERE objoid = ANY (oids) AND classoid = 'pg_class'::regclass AND NOT (/* is identity marker */)
      AND (only_attnum IS NULL OR objsubid = only_attnum AND slipstream.is_own(xmin))
$$;

CREATE OR REPLACE FUNCTION slipstream.describe_domain_default(expression text) RETURNS text LANGUAGE sql STABLE AS $$
    SELECT CASE WHEN slipstream.is_oversized(expression, NULL) OR NOT slipstream.is_valid_text(expression) THEN 'This default is not replicated.'
        ELSE concat(expression) END
$$;

-- Objects of any class but relations.
CREATE OR REPLACE FUNCTION slipstream.describe_objects(class text, oids oid[], own_only boolean) RETURNS SETOF jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
    CASE class
    WHEN 'schema' THEN RETURN QUERY
        SELECT slipstream.make_entry('set', class, oid, 0, 0::oid, slipstream.describe_name(nspname, 0::oid, nspowner)
            || jsonb_build_object('privileges', slipstream.describe_privileges(nspacl), 'member', slipstream.is_extension_member('pg_namespace', oid)))
        FROM pg_namespace WHERE oid = ANY (oids) AND slipstream.is_user_schema(oid) AND (NOT own_only OR slipstream.is_own(xmin));
    WHEN 'extension' THEN RETURN QUERY
        SELECT slipstream.make_entry('set', class, oid, 0, 0::oid, slipstream.describe_name(extname, extnamespace, 0::oid)
            || jsonb_build_object('extensionVersion', extversion) || slipstream.describe_extension_members(oid))
        FROM pg_extension WHERE oid = ANY (oids) AND extname <> 'plpgsql' AND (NOT own_only OR slipstream.is_own(xmin));
    WHEN 'type' THEN RETURN QUERY
        SELECT slipstream.make_entry('set', class, t.oid, 0, 0::oid, slipstream.describe_name(typname, typnamespace, typowner)
            || slipstream.describe_bindings('pg_type', t.oid, 0)
            || jsonb_build_object('kind', typtype, 'member', slipstream.is_extension_member('pg_type', t.oid), 'typeOIDs', /* type oids */::bigint[]) || CASE typtype
            WHEN 'd' THEN jsonb_build_object('type', slipstream.refer_to_type(typbasetype, typtypmod),
                'collation', slipstream.refer_to_collation(typcollation), 'notNull', typnotnull, 'domainDefault', slipstream.describe_domain_default(typdefault))
            WHEN 'r' THEN (SELECT jsonb_build_object('type', slipstream.refer_to_type(rngsubtype, -1),
                'collation', slipstream.refer_to_collation(rngcollation), 'parameters', slipstream.get_range_parameters(t.oid))
                    || slipstream.describe_range_parts(t.oid, own_only)
                FROM pg_range WHERE rngtypid = t.oid)
            ELSE '{}' END)
        FROM pg_type t WHERE t.oid = ANY (oids) AND typtype IN ('e', 'd', 'r') AND slipstream.is_user_object(t.oid, typnamespace)
          AND (NOT own_only OR slipstream.is_own(t.xmin))
        UNION ALL
        SELECT slipstream.make_entry('set', 'label', oid, 0, enumtypid, jsonb_build_object('name', enumlabel, 'sequence', enumsortorder))
        FROM pg_enum WHERE enumtypid = ANY (oids) AND (NOT own_only OR slipstream.is_own_since(xmin, xmax, cmin, (SELECT slipstream.get_first_command())))
        UNION ALL
        SELECT slipstream.describe_domain_checks(ARRAY(SELECT oid FROM pg_constraint WHERE contypid = ANY (oids)), own_only);
    WHEN 'statistics' THEN RETURN QUERY
        SELECT slipstream.make_entry('patch', class, oid, 0, stxrelid, slipstream.describe_statistics_row(s)) FROM pg_statistic_ext s WHERE oid = ANY (oids);
    WHEN 'check' THEN RETURN QUERY SELECT slipstream.describe_domain_checks(oids, own_only);
    WHEN 'function' THEN RETURN QUERY
        -- A function of an extension's script is described only to carry privileges that differ from the default, or the owner that it runs as.
        SELECT slipstream.make_entry('set', class, p.oid, 0, 0::oid, slipstream.describe_name(proname, pronamespace, proowner)
            || slipstream.describe_bindings('pg_proc', p.oid, 0) || slipstream.describe_aggregate_version(p.oid)
            || jsonb_build_object('privileges', slipstream.describe_privileges(proacl), 'member', is_member,
                'signature', p.oid::regprocedure::text, 'create', slipstream.get_create_statement(class, p.oid),
                'kind', prokind, 'version', slipstream.hash_function(p),
                'parameters', '(' || pg_get_function_arguments(p.oid) || ')' || coalesce(' RETURNS ' || pg_get_function_result(p.oid), '')))
        FROM pg_proc p, slipstream.is_extension_member('pg_proc', p.oid) is_member
        WHERE p.oid = ANY (oids) AND slipstream.is_user_object(p.oid, pronamespace) AND (NOT own_only OR slipstream.is_own(p.xmin))
          AND (NOT is_member OR (proacl IS NOT NULL OR prosecdef OR slipstream.may_be_user_function(p.oid)) AND pronamespace <> 11)
          AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_proc'::regclass AND objid = p.oid AND deptype = 'i' OFFSET 0);
    WHEN 'cast' THEN RETURN QUERY
        SELECT slipstream.make_entry('set', class, k.oid, 0, 0::oid, jsonb_build_object(
            'name', format('%s AS %s', castsource::regtype, casttarget::regtype), 'kind', castmethod, 'context', castcontext,
            'type', slipstream.refer_to_type(castsource, -1), 'target', slipstream.refer_to_type(casttarget, -1),
            'function', castfunc::bigint, 'signature', castfunc::regprocedure::text, 'member', slipstream.is_extension_member('pg_cast', k.oid)))
        FROM pg_cast k WHERE k.oid = ANY (oids) AND (NOT own_only OR slipstream.is_own(k.xmin))
          -- A script records the membership with the cast, and ALTER EXTENSION ADD does not.
          AND NOT EXISTS (SELECT FROM pg_depend d WHERE classid = 'pg_cast'::regclass AND objid = k.oid
            AND (deptype = 'i' OR deptype = 'e' AND d.xmin = k.xmin AND d.cmin = k.cmin) OFFSET 0)
          AND NOT EXISTS (SELECT FROM pg_type WHERE oid = ANY (ARRAY[castsource, casttarget]) AND typnamespace::regnamespace::text ~ '^pg_temp_' OFFSET 0);
    WHEN 'opclass' THEN RETURN QUERY
        SELECT slipstream.make_entry('set', class, c.oid, 0, 0::oid, jsonb_build_object('name', opcname, 'kind', amname, 'type', slipstream.refer_to_type(opcintype, -1)))
        FROM pg_opclass c JOIN pg_am m ON m.oid = opcmethod JOIN pg_type t ON t.oid = opcintype
        WHERE c.oid = ANY (oids) AND opcdefault
          -- A hash class decides equality only for a type that no B-tree class sorts.
          AND (amname = 'btree' OR amname = 'hash' AND typtype = 'b' AND NOT (typelem <> 0 AND typlen = -1) AND t.oid NOT IN ('varchar'::regtype, 'cidr'::regtype)
            AND NOT EXISTS (SELECT FROM pg_opclass WHERE opcmethod = 403 AND opcdefault AND opcintype = t.oid AND oid < 16384))
          AND (t.oid < 16384 OR slipstream.is_user_object(t.oid, typnamespace)) AND c.oid >= 16384
          AND NOT slipstream.is_extension_member('pg_opclass', c.oid) AND (NOT own_only OR slipstream.is_own(c.xmin));
    WHEN 'policy' THEN RETURN QUERY
        SELECT slipstream.make_entry('set', class, oid, 0, polrelid, jsonb_build_object('name', polname, 'kind', polcmd,
            'permissive', polpermissive, 'roles', polroles::bigint[], 'version', slipstream.hash_text(pg_policy::text),
            'using', slipstream.deparse_expression(polqual, polrelid), 'check', slipstream.deparse_expression(polwithcheck, polrelid))
            || slipstream.describe_bindings('pg_policy', oid, 0))
        FROM pg_policy WHERE oid = ANY (oids) AND (NOT own_only OR slipstream.is_own(xmin));
    ELSE RETURN QUERY
        -- A superuser can alter the text search objects of initdb and of extensions, so those are described too.
        -- A collation in pg_catalog can have been imported from the operating system, on the store as well.
        SELECT slipstream.make_entry('set', class, o.oid, 0, 0::oid, slipstream.describe_name(o.name, o.schema_oid, o.owner_oid)
            || slipstream.describe_bindings(catalog, o.oid, 0)
            || jsonb_build_object('create', slipstream.get_create_statement(class, o.oid),
                'version', CASE class WHEN 'configuration' THEN slipstream.hash_mappings(o.oid) END,
                'signature', CASE class WHEN 'operator' THEN o.oid::regoperator::text END,
                'member', is_member OR class = 'collation' AND schema_oid = 11, 'parameters', CASE class
                WHEN 'operator' THEN (SELECT format('(%s) RETURNS %s', concat_ws(', ', nullif(oprleft, 0)::regtype, oprright::regtype), oprresult::regtype)
                    FROM pg_operator WHERE oid = o.oid)
                WHEN 'configuration' THEN slipstream.get_mapping_statements(o.oid)
                WHEN 'dictionary' THEN (SELECT dictinitoption FROM pg_ts_dict WHERE oid = o.oid) END))
        FROM (SELECT tableoid, xmin, oid, oprname, oprnamespace, oprowner FROM pg_operator WHERE class = 'operator' AND oprcode <> 0
            UNION ALL SELECT tableoid, xmin, oid, collname, collnamespace, collowner FROM pg_collation WHERE class = 'collation'
            UNION ALL SELECT tableoid, xmin, oid, dictname, dictnamespace, dictowner FROM pg_ts_dict WHERE class = 'dictionary'
            UNION ALL SELECT tableoid, xmin, oid, cfgname, cfgnamespace, cfgowner FROM pg_ts_config WHERE class = 'configuration'
        ) o(catalog, row_xmin, oid, name, schema_oid, owner_oid), LATERAL (SELECT o.oid < 16384 OR slipstream.is_extension_member(catalog, o.oid)) m(is_member)
        WHERE o.oid = ANY (oids) AND (schema_oid = 11 OR slipstream.is_user_schema(schema_oid))
          AND (NOT own_only OR class = 'configuration' OR slipstream.is_own(row_xmin)) AND (NOT is_member OR class IN ('dictionary', 'configuration')
            OR class = 'operator' AND schema_oid <> 11 AND slipstream.may_be_user_function((SELECT oprcode FROM pg_operator WHERE oid = o.oid)));
    END CASE;
END $$;

-- Those of the functions that are built in or an extension's, and whose rows were written after initdb or the extension's
-- script. That includes a GRANT, so the store compares each with its own. initdb creates plpgsql last.
CREATE OR REPLACE FUNCTION slipstream.describe_rewritten_builtins(oids oid[], own_only boolean) RETURNS SETOF jsonb LANGUAGE plpgsql STABLE AS $$
DECLARE
    initdb_xid bigint := (SELECT max(d.xmin::text::bigint) FROM pg_extension e, LATERAL (
        SELECT xmin FROM pg_depend WHERE refclassid = 'pg_extension'::regclass AND refobjid = e.oid OFFSET 0) d WHERE extname = 'plpgsql' AND e.oid < 16384);
BEGIN
    RETURN QUERY
    SELECT slipstream.make_entry('set', 'builtin', p.oid, 0, 0::oid, jsonb_build_object('name', proname, 'signature', p.oid::regprocedure::text,
        'extensionVersion', extversion, 'behavior', /* function behavior */,
        'plannerProperties', jsonb_build_object('provolatile', provolatile, 'proleakproof', proleakproof, 'proparallel', proparallel, 'procost', procost, 'prorows', prorows)))
    FROM pg_proc p LEFT JOIN LATERAL (
        SELECT extversion, p.xmin IN (d.xmin, e.xmin) AS is_from_script FROM pg_depend d JOIN pg_extension e ON e.oid = refobjid
        WHERE classid = 'pg_proc'::regclass AND objid = p.oid AND deptype = 'e' OFFSET 0) e ON true
    WHERE p.oid = ANY (oids) AND (p.oid < 16384 OR extversion IS NOT NULL) AND CASE WHEN own_only THEN slipstream.is_own(p.xmin)
        WHEN p.oid < 16384 THEN p.xmin::text::bigint > coalesce(initdb_xid, 2)
        ELSE NOT is_from_script END;

    -- Likewise system views. A command reports the view or its rule, and a seed needs all.
    RETURN QUERY
    SELECT slipstream.make_entry('set', 'builtin', ev_class, 1, 0::oid, jsonb_build_object('kind', 'v', 'name', ev_class::regclass::text,
        'signature', slipstream.get_object_name('pg_class', ev_class), 'behavior', slipstream.deparse_view(ev_class)))
    FROM pg_rewrite WHERE ev_class < 16384 AND rulename = '_RETURN' AND CASE WHEN NOT own_only THEN xmin::text::bigint > initdb_xid
        WHEN ARRAY[oid, ev_class] && oids THEN slipstream.is_own(xmin) END;
END $$;

-- Owners and privileges of the objects whose rows are at most maximum_age transactions old.
-- PostgreSQL does not say which objects GRANT, REVOKE, DROP OWNED or REASSIGN OWNED changed,
-- so this scans the catalogs of the given classes. Mode "patch" describes own rows only.
CREATE OR REPLACE FUNCTION slipstream.describe_access_changes(mode text, classes text[], maximum_age integer) RETURNS SETOF jsonb
LANGUAGE sql STABLE SET enable_seqscan = on AS $$
    WITH written AS (SELECT *
    FROM (SELECT 'relation', xmin, xmax, cmin, oid, 0, relowner, relacl FROM pg_class
            WHERE 'relation' = ANY (classes) AND relkind NOT IN ('i', 'I', 't') AND relpersistence <> 't'
        UNION ALL SELECT 'column', xmin, xmax, cmin, attrelid, attnum, 0, attacl FROM pg_attribute
            WHERE 'column' = ANY (classes) AND (mode = 'patch' OR attacl IS NOT NULL)
        UNION ALL SELECT 'function', xmin, xmax, cmin, oid, 0, proowner, proacl FROM pg_proc WHERE 'function' = ANY (classes)
        UNION ALL SELECT 'schema', xmin, xmax, cmin, oid, 0, nspowner, nspacl FROM pg_namespace WHERE 'schema' = ANY (classes)
        UNION ALL SELECT 'type', xmin, xmax, cmin, oid, 0, typowner, NULL FROM pg_type WHERE 'type' = ANY (classes) AND typtype IN ('e', 'd', 'r')
    ) o(class, row_xmin, row_xmax, row_cmin, oid, sub, owner_oid, acl)
    WHERE age(row_xmin) <= maximum_age AND (oid >= 16384 OR oid = 2200)
      AND (mode <> 'patch' OR slipstream.is_own_since(row_xmin, row_xmax, row_cmin, (SELECT slipstream.get_first_command()))))
    SELECT slipstream.make_entry(mode, class, oid, sub, 0::oid,
        jsonb_build_object('owner', owner_oid::bigint, 'privileges', slipstream.describe_privileges(acl))
            || CASE WHEN mode = 'patch' AND class = 'column' THEN jsonb_build_object('storage', slipstream.describe_column_storage(oid, sub)) ELSE '{}' END)
    FROM written WHERE sub >= 0
    UNION ALL SELECT slipstream.make_entry(mode, 'relation', oid, 0, 0::oid, slipstream.describe_system_columns(oid)) FROM written WHERE sub < 0 GROUP BY oid
    UNION ALL SELECT slipstream.capture_builtin_privileges(classes) WHERE mode = 'patch'
$$;

CREATE OR REPLACE FUNCTION slipstream.filter_relations(oids oid[], kinds text) RETURNS oid[] LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN ARRAY(SELECT DISTINCT oid FROM pg_class
        WHERE oid = ANY (oids) AND strpos(kinds, relkind::text) > 0 AND relpersistence <> 't' AND slipstream.is_user_schema(relnamespace));
END $$;
