-- The temporary functions of RenumberTypes. A map is a JSON object from old OIDs of types to new ones.

CREATE FUNCTION pg_temp.map_oid(value oid, map jsonb) RETURNS oid LANGUAGE sql IMMUTABLE AS $$ SELECT coalesce((map ->> value::text)::oid, value) $$;

-- byteasend returns a copy of any value of variable length, without its length word.
CREATE FUNCTION pg_temp.get_array_bytes(anyarray) RETURNS bytea LANGUAGE internal STRICT AS 'byteasend';
CREATE FUNCTION pg_temp.make_array(bytea, anyarray) RETURNS anyarray LANGUAGE internal STRICT AS 'byteasend';
CREATE FUNCTION pg_temp.make_node_tree(text) RETURNS pg_node_tree LANGUAGE internal STRICT AS 'byteasend';

-- The types whose OIDs are in a stored value of one of the types: the elements of arrays, and row, range and multirange types.
CREATE FUNCTION pg_temp.list_embedded_types(types oid[]) RETURNS text[] LANGUAGE sql STABLE AS $$
    SELECT ARRAY(SELECT CASE WHEN typelem <> 0 THEN typelem ELSE oid END::text FROM slipstream.expand_types(types) JOIN pg_type t USING (oid)
        WHERE typelem <> 0 OR t.typtype IN ('c', 'r', 'm'))
$$;

-- The little-endian OID at byte_offset.
CREATE FUNCTION pg_temp.read_oid(bytes bytea, byte_offset integer) RETURNS oid LANGUAGE sql IMMUTABLE STRICT AS $$
    SELECT sum(get_byte(bytes, byte_offset + n)::bigint << 8 * n)::bigint::oid FROM generate_series(0, 3) n
$$;

-- Replaces the OID at byte_offset, which must be expected_oid unless that is NULL.
CREATE FUNCTION pg_temp.map_oid_bytes(bytes bytea, byte_offset integer, expected_oid oid, map jsonb) RETURNS bytea LANGUAGE plpgsql AS $$
DECLARE
    old_oid oid := pg_temp.read_oid(bytes, byte_offset);
BEGIN
    IF old_oid <> expected_oid THEN
        RAISE 'a value has the OID % in place of that of type %', old_oid, expected_oid::regtype;
    END IF;
    FOR n IN 0 .. 3 LOOP
        bytes := set_byte(bytes, byte_offset + n, (pg_temp.map_oid(old_oid, map)::bigint >> 8 * n & 255)::integer);
    END LOOP;
    RETURN bytes;
END $$;

-- Maps an array of OIDs with its length word. Its header has the number of dimensions, and the offset of the elements if one is NULL.
CREATE FUNCTION pg_temp.map_array_elements(bytes bytea, map jsonb) RETURNS bytea LANGUAGE plpgsql AS $$
BEGIN
    FOR byte_offset IN coalesce(nullif(pg_temp.read_oid(bytes, 8)::integer, 0), 16 + 8 * pg_temp.read_oid(bytes, 4)::integer) .. length(bytes) - 4 BY 4 LOOP
        bytes := pg_temp.map_oid_bytes(bytes, byte_offset, NULL, map);
    END LOOP;
    RETURN bytes;
END $$;

-- Maps the OID in the header of a constant. field is "constvalue LENGTH [ BYTES ]", perhaps followed by closing brackets.
CREATE FUNCTION pg_temp.map_constant(field text, type_oid oid, map jsonb) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    parts text[] := regexp_match(field, '^(constvalue \d+ \[ )([^]]*)( \].*)$');
    t pg_type := (SELECT p FROM pg_type p WHERE oid = type_oid);
    inner_types oid[] := t.typelem || ARRAY(SELECT rngsubtype FROM pg_range WHERE type_oid IN (rngtypid, rngmultitypid)
        UNION ALL SELECT atttypid FROM pg_attribute WHERE attrelid = t.typrelid);
    bytes bytea;
BEGIN
    IF t.typtype = 'd' THEN
        RETURN pg_temp.map_constant(field, t.typbasetype, map);
    ELSIF parts IS NULL THEN -- It is NULL.
        RETURN field;
    ELSIF type_oid = 'regtype[]'::regtype THEN
        NULL; -- Its elements are plain OIDs.
    ELSIF NOT (t.typelem <> 0 AND parts[2] ~ '^(\S+ ){4}0 0 0 0 ') -- An array without dimensions has only its header.
        AND (map ?| pg_temp.list_embedded_types(inner_types) OR 'regtype'::regtype IN (SELECT oid FROM slipstream.expand_types(inner_types)))
    THEN
        RAISE 'an expression has a constant of type %, which nests the OIDs of types', type_oid::regtype;
    ELSIF type_oid <> 'regtype'::regtype AND NOT map ?| pg_temp.list_embedded_types(ARRAY[type_oid]) THEN
        RETURN field;
    END IF;
    bytes := decode((SELECT string_agg(lpad(to_hex(byte::integer & 255), 2, '0'), '') FROM string_to_table(parts[2], ' ') byte), 'hex');
    bytes := CASE WHEN type_oid = 'regtype'::regtype THEN pg_temp.map_oid_bytes(bytes, 0, NULL, map)
        WHEN type_oid = 'regtype[]'::regtype THEN pg_temp.map_array_elements(bytes, map)
        WHEN t.typelem <> 0 THEN pg_temp.map_oid_bytes(bytes, 12, t.typelem, map)
        ELSE pg_temp.map_oid_bytes(bytes, CASE t.typtype WHEN 'c' THEN 8 ELSE 4 END, type_oid, map) END;
    RETURN parts[1] || (SELECT string_agg(get_byte(bytes, n)::text, ' ') FROM generate_series(0, length(bytes) - 1) n) || parts[3];
END $$;

-- A space within a name has a backslash, so only a field can match the patterns. An unknown field with a mapped number is an error.
CREATE FUNCTION pg_temp.map_tree(tree text, map jsonb) RETURNS pg_node_tree LANGUAGE plpgsql AS $$
DECLARE
    fields text[] := string_to_array(tree, ' :');
    parts text[];
    constant_type oid;
BEGIN
    FOR n IN 1 .. cardinality(fields) LOOP
        IF starts_with(fields[n], 'consttype ') THEN
            constant_type := substr(fields[n], 11)::oid;
        ELSIF starts_with(fields[n], 'constvalue ') THEN
            CONTINUE WHEN constant_type < 16384 AND constant_type NOT IN ('regtype'::regtype, 'regtype[]'::regtype);
            fields[n] := pg_temp.map_constant(fields[n], constant_type, map);
            CONTINUE;
        END IF;
        CONTINUE WHEN fields[n] !~ '\d{5}';
        parts := regexp_match(fields[n], '^(\w+) (\(o )?([\d ]*\d)(.*)$');
        CONTINUE WHEN parts IS NULL OR NOT map ?| string_to_array(parts[3], ' ') OR parts[1] ~* 'mods?$|location|^stmt_len$|^list_(start|end)$';
        IF parts[1] !~* 'type?(s|id)?$' THEN
            RAISE 'the field % of an expression may have the OID of a type', parts[1];
        END IF;
        fields[n] := concat(parts[1], ' ', parts[2],
            (SELECT string_agg(pg_temp.map_oid(value::oid, map)::text, ' ') FROM string_to_table(parts[3], ' ') value), parts[4]);
    END LOOP;
    RETURN pg_temp.make_node_tree(array_to_string(fields, ' :'));
END $$;

-- The relations whose files can have a mapped OID, or whose indexes' files can.
-- An index column has the storage type of its operator class, such as anyrange, so the types within its expression count too.
CREATE FUNCTION pg_temp.list_outdated_tables(map jsonb) RETURNS SETOF oid LANGUAGE sql AS $$
    SELECT DISTINCT table_oid FROM (
        SELECT coalesce(indrelid, c.oid), atttypid FROM pg_class c JOIN pg_attribute ON attrelid = c.oid LEFT JOIN pg_index ON indexrelid = c.oid
        WHERE relkind IN ('r', 'm', 'i')
        UNION SELECT indrelid, number[1]::oid FROM pg_index, regexp_matches(indexprs::text, ':\w*typ(?:e|eid|eId) (\d{5,})', 'g') number) used(table_oid, type_oid)
    WHERE CASE WHEN map ? type_oid::text THEN pg_relation_size(table_oid) > 0 AND map ?| pg_temp.list_embedded_types(ARRAY[type_oid]) END
    -- The row index of a keyless table hashes the result of send_record, which has the OID of a column's own type.
    UNION SELECT indrelid FROM pg_index, regexp_matches(indexprs::text, ':vartype (\d{5,})', 'g') number
    WHERE strpos(indexprs::text, format(' :funcid %s ', 'slipstream.send_record'::regproc::oid)) > 0 AND map ? number[1] AND pg_relation_size(indrelid) > 0
$$;

-- Maps the OIDs inside the values of the catalogs. It follows the truncation of list_outdated_tables, and precedes map_references.
CREATE FUNCTION pg_temp.map_catalog_values(map jsonb) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    tree record;
BEGIN
    -- Only the header of an array names the type of its values: those of an index are its expression's, whatever the index stores.
    FOR slot IN 1 .. 5 LOOP
        EXECUTE format('DELETE FROM pg_statistic WHERE CASE WHEN $1 ? %1$s::text THEN $1 ?| pg_temp.list_embedded_types(ARRAY[%1$s]) END',
            format('pg_temp.read_oid(pg_temp.get_array_bytes(stavalues%s), 8)', slot)) USING map;
        EXECUTE format('UPDATE pg_statistic SET %1$I = pg_temp.make_array(pg_temp.map_oid_bytes(pg_temp.get_array_bytes(%1$I), 8, NULL, $1), %1$I)
            WHERE $1 ? pg_temp.read_oid(pg_temp.get_array_bytes(%1$I), 8)::text', 'stavalues' || slot) USING map;
    END LOOP;
    UPDATE pg_statistic_ext_data SET stxdmcv = NULL, stxdexpr = NULL FROM pg_statistic_ext s WHERE s.oid = stxoid
        AND (stxexprs IS NOT NULL OR EXISTS (SELECT FROM pg_attribute WHERE attrelid = stxrelid AND attnum = ANY (stxkeys) AND map ? atttypid::text));
    UPDATE pg_attribute SET atthasmissing = false, attmissingval = NULL
    WHERE CASE WHEN atthasmissing THEN map ?| pg_temp.list_embedded_types(ARRAY[atttypid]) END;
    UPDATE pg_attribute SET attmissingval = pg_temp.make_array(pg_temp.map_oid_bytes(pg_temp.get_array_bytes(attmissingval), 8, NULL, map), attmissingval)
    WHERE atthasmissing AND map ? atttypid::text;
    FOR tree IN SELECT attrelid::regclass AS catalog, attname FROM pg_attribute JOIN pg_class c ON c.oid = attrelid
        WHERE attrelid < 16384 AND relkind = 'r' AND NOT relisshared AND atttypid = 'pg_node_tree'::regtype
    LOOP
        EXECUTE format($sql$UPDATE %1$s SET %2$I = pg_temp.map_tree(%2$I::text, $1) WHERE %2$I::text ~ ':consttype (2206|2211) '
            OR EXISTS (SELECT FROM regexp_matches(%2$I::text, ' (\d{5,})', 'g') number WHERE $1 ? number[1])$sql$, tree.catalog, tree.attname) USING map;
    END LOOP;
END $$;

-- Maps the columns of the catalogs that refer to types. No new OID of map may be in use.
CREATE FUNCTION pg_temp.map_references(map jsonb) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    statement text;
BEGIN
    FOREACH statement IN ARRAY ARRAY(
        SELECT format(CASE WHEN is_array THEN 'UPDATE %1$s SET %2$I = (SELECT %3$s FROM unnest(%2$I::oid[]) value) WHERE $1 ?| %2$I::oid[]::text[]'
                ELSE 'UPDATE %1$s SET %2$I = pg_temp.map_oid(%2$I, $1) WHERE $1 ? %2$I::text' END, fktable, fkcols[1],
            CASE fkcols[1] WHEN 'proargtypes' THEN 'string_agg(pg_temp.map_oid(value, $1)::text, '' '')::oidvector' ELSE 'array_agg(pg_temp.map_oid(value, $1))' END)
        FROM (SELECT fktable, fkcols, is_array FROM pg_get_catalog_foreign_keys() WHERE pktable = 'pg_type'::regclass
            UNION ALL SELECT 'pg_type', '{oid}', false) reference
        UNION ALL SELECT format('UPDATE %1$s SET %3$I = pg_temp.map_oid(%3$I, $1) WHERE %2$I = ''pg_type''::regclass AND $1 ? %3$I::text', catalog, class, object)
        FROM (VALUES ('pg_depend', 'classid', 'objid'), ('pg_depend', 'refclassid', 'refobjid'), ('pg_description', 'classoid', 'objoid'),
            ('pg_init_privs', 'classoid', 'objoid'), ('pg_seclabel', 'classoid', 'objoid')) reference(catalog, class, object))
    LOOP
        EXECUTE statement USING map;
    END LOOP;
    UPDATE pg_shdepend SET objid = pg_temp.map_oid(objid, map)
    WHERE dbid = (SELECT oid FROM pg_database WHERE datname = current_database()) AND classid = 'pg_type'::regclass;
END $$;

-- The map to the primary's OIDs. primary_rows are the result of listTypeOIDsSQL.
CREATE FUNCTION pg_temp.build_primary_map(primary_rows jsonb) RETURNS jsonb LANGUAGE sql AS $$
    WITH described AS (SELECT * FROM jsonb_to_recordset(primary_rows) r(class text, oid oid, oids jsonb) JOIN slipstream.object USING (class, oid) WHERE sub = 0),
    pair(actual_oids, expected_oids) AS (
        SELECT /* type oids */, ARRAY(SELECT jsonb_array_elements_text(oids)::oid) FROM described
        JOIN pg_type t ON t.oid = CASE class WHEN 'type' THEN store_oid WHEN 'relation' THEN (SELECT reltype FROM pg_class WHERE oid = store_oid) END
        UNION ALL SELECT actual.oids, (SELECT oids FROM jsonb_to_recordset(members) m(name name, schema text, oids oid[])
            WHERE name = actual.name ORDER BY schema = actual.schema DESC LIMIT 1)
        FROM (SELECT e.oid, oids FROM described JOIN pg_extension e ON class = 'extension' AND extname = definition ->> 'name') e(extension_oid, members),
            jsonb_to_recordset(/* member types */) actual(name name, schema text, oids oid[]))
    SELECT coalesce(jsonb_object_agg(actual::text, expected::bigint), '{}') FROM pair, unnest(actual_oids, expected_oids) part(actual, expected)
    WHERE actual >= 16384 AND expected <> 0
$$;

-- The map that moves every type that lacks the primary's OID into the store's own range.
CREATE FUNCTION pg_temp.build_eviction_map(primary_map jsonb) RETURNS jsonb LANGUAGE sql AS $$
    SELECT jsonb_object_agg(oid::text, pg_nextoid('pg_type', 'oid', 'pg_type_oid_index')::bigint) FROM pg_type
    WHERE oid >= 16384 AND primary_map ->> oid::text IS DISTINCT FROM oid::text
$$;

-- Gives each type of eviction_map the primary's OID, or else that of eviction_map.
CREATE FUNCTION pg_temp.renumber_types(primary_map jsonb, eviction_map jsonb) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    map jsonb := (SELECT jsonb_object_agg(key, coalesce(primary_map -> key, value)) FROM jsonb_each(eviction_map));
    received_domains oid[] := ARRAY(SELECT oid FROM pg_type WHERE typreceive::text ~ '^slipstream\.receive_domain_');
    domain_oid oid;
BEGIN
    -- These objects have a type's OID in their names. Apply creates the domains again.
    FOR domain_oid IN SELECT oid FROM pg_type WHERE typnamespace = 'slipstream'::regnamespace AND typname ~ '^array_\d+$' LOOP
        EXECUTE format('DROP DOMAIN %s', domain_oid::regtype);
    END LOOP;
    FOREACH domain_oid IN ARRAY received_domains LOOP
        UPDATE pg_type SET typreceive = 'domain_recv'::regproc WHERE oid = domain_oid;
        EXECUTE format('DROP FUNCTION slipstream.receive_domain_%1$s, slipstream.receive_checked_%1$s', domain_oid);
    END LOOP;
    UPDATE slipstream.object SET store_oid = pg_temp.map_oid(store_oid, map) WHERE class = 'type';
    UPDATE slipstream.member_placeholder SET store_oid = pg_temp.map_oid(store_oid, map) WHERE class = 'type';
    UPDATE slipstream.original_acl SET object_oid = pg_temp.map_oid(object_oid, map) WHERE class = 'type';
    DELETE FROM slipstream.local_type;
    INSERT INTO slipstream.local_type SELECT pg_temp.map_oid(oid, map) FROM pg_type
    WHERE map ? oid::text AND NOT primary_map ? oid::text AND typarray <> 0 AND typnamespace::regnamespace::text !~ '^(slipstream$|pg_)';
    PERFORM pg_temp.map_catalog_values(map);
    PERFORM pg_temp.map_references(eviction_map);
    PERFORM pg_temp.map_references((SELECT jsonb_object_agg(value, map -> key) FROM jsonb_each_text(eviction_map) WHERE primary_map ? key));
    PERFORM slipstream.install_domain_receiver(pg_temp.map_oid(oid, map)) FROM unnest(received_domains) oid;
    UPDATE slipstream.catalog_version SET version = version + 1;
END $$;
