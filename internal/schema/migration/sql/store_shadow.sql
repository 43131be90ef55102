-- Moves the rows of a shadow table into the table that it stands for. See shadow_install.go.

-- The types and those that they contain, at any depth.
CREATE OR REPLACE FUNCTION slipstream.expand_types(types oid[]) RETURNS TABLE (oid oid, typtype "char") LANGUAGE sql STABLE AS $$
    WITH RECURSIVE contained(oid) AS (
        SELECT unnest(types)
        UNION SELECT unnest(ARRAY[typelem, typbasetype] || ARRAY(SELECT rngsubtype FROM pg_range WHERE t.oid IN (rngtypid, rngmultitypid))
            || ARRAY(SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid))
        FROM contained c, LATERAL (SELECT * FROM pg_type WHERE oid = c.oid OFFSET 0) t)
    SELECT oid, typtype FROM pg_type WHERE oid = ANY (ARRAY(TABLE contained))
$$;

-- expand_types of a table's columns.
CREATE OR REPLACE FUNCTION slipstream.list_contained_types(table_oid oid) RETURNS TABLE (oid oid, typtype "char") LANGUAGE sql STABLE AS $$
    SELECT * FROM slipstream.expand_types(ARRAY(SELECT atttypid FROM pg_attribute WHERE attrelid = table_oid))
$$;

-- Whether a tuple of the shadow table is the same row in the other one. The primary has computed the generated values of a load.
CREATE OR REPLACE FUNCTION slipstream.has_same_columns(table_oid oid, shadow_oid oid) RETURNS boolean LANGUAGE sql STABLE AS $$
    WITH a AS (SELECT attrelid, attnum, attname, atttypid, (
            SELECT concat_ws(' ', pg_get_expr(adbin, adrelid), attgenerated, atttypmod, attcollation) FROM pg_attrdef
            WHERE adrelid = attrelid AND adnum = attnum AND attgenerated <> '') AS generation
        FROM pg_attribute WHERE attrelid IN (table_oid, shadow_oid) AND attnum > 0)
    SELECT NOT EXISTS (SELECT FROM (SELECT * FROM a WHERE attrelid = table_oid) t FULL JOIN (SELECT * FROM a WHERE attrelid = shadow_oid) s USING (attnum)
        WHERE t.atttypid IS DISTINCT FROM s.atttypid OR t.attname <> s.attname OR s.generation <> coalesce(t.generation, ''))
$$;

CREATE OR REPLACE FUNCTION slipstream.insert_shadow_rows(table_oid oid, shadow_oid oid) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    computed_names text := (SELECT string_agg(quote_ident(attname), ', ') FROM pg_attribute WHERE attrelid = table_oid AND NOT attisdropped AND attgenerated = 's');
    has_difference boolean;
BEGIN
    -- The columns of a load have no type modifiers. An insert converts no value of a column that has the same modifier.
    UPDATE pg_attribute s SET atttypmod = t.atttypmod FROM pg_attribute t
    WHERE s.attrelid = shadow_oid AND t.attrelid = table_oid AND s.attnum = t.attnum AND t.attgenerated = '' AND s.atttypmod <> t.atttypmod;
    EXECUTE (SELECT format('INSERT INTO %s %s OVERRIDING SYSTEM VALUE SELECT %s FROM %s', table_oid::regclass, '(' || names || ')', names, shadow_oid::regclass) FROM (
        SELECT string_agg(quote_ident(attname), ', ') FROM pg_attribute WHERE attrelid = table_oid AND attnum > 0 AND NOT attisdropped AND attgenerated = '') c(names));
    IF computed_names IS NOT NULL THEN
        EXECUTE format('SELECT EXISTS (SELECT ROW(%1$s)::text COLLATE "C" FROM %2$s EXCEPT ALL SELECT ROW(%1$s)::text COLLATE "C" FROM ONLY %3$s)',
            computed_names, shadow_oid::regclass, table_oid::regclass) INTO has_difference;
    END IF;
    IF has_difference THEN
        RAISE 'the store computes other values of the columns % than the primary has', computed_names;
    END IF;
END $$;

-- Equal for two indexes that have the same entries for the same tuples.
CREATE OR REPLACE FUNCTION slipstream.describe_index_entries(i pg_index) RETURNS text LANGUAGE sql STABLE AS $$
    SELECT concat_ws(' ', slipstream.get_index_body(i.indexrelid, i.indrelid), i.indkey, i.indclass, i.indcollation,
        ARRAY(SELECT regexp_matches(concat(i.indexprs, i.indpred), ':(?:varattno|varcollid) \d+', 'g')))
$$;

CREATE OR REPLACE FUNCTION slipstream.exchange_files(first_oid oid, second_oid oid) RETURNS void LANGUAGE sql AS $$
    UPDATE pg_class c SET (relfilenode, reltoastrelid, relfrozenxid, relminmxid, relpages, reltuples, relallvisible)
        = (other.relfilenode, other.reltoastrelid, other.relfrozenxid, other.relminmxid, 0, -1, 0)
    FROM pg_class other WHERE c.oid IN (first_oid, second_oid) AND other.oid IN (first_oid, second_oid) AND other.oid <> c.oid
$$;

-- Exchanges the files of two locked tables and of their equal indexes, and returns the table's other indexes, which are left empty.
-- Under wal_level = minimal, later writes of a transaction that has created the table's earlier files would be neither logged nor synced.
CREATE OR REPLACE FUNCTION slipstream.install_shadow_files(table_oid oid, shadow_oid oid) RETURNS SETOF oid LANGUAGE plpgsql AS $$
DECLARE
    shadow_indexes oid[];
    descriptions text[];
    match_index integer;
    table_index pg_index;
    suffix text;
BEGIN
    PERFORM slipstream.truncate_table(table_oid); -- A small table is emptied by DELETE, which leaves its index entries.
    SELECT array_agg(indexrelid), array_agg(slipstream.describe_index_entries(i)) INTO shadow_indexes, descriptions FROM pg_index i WHERE indrelid = shadow_oid AND indisvalid;
    FOR table_index IN SELECT * FROM pg_index WHERE indrelid = table_oid ORDER BY indisunique AND indimmediate DESC LOOP
        match_index := array_position(descriptions, slipstream.describe_index_entries(table_index));
        IF match_index IS NOT NULL AND table_index.indisvalid THEN
            PERFORM slipstream.exchange_files(table_index.indexrelid, shadow_indexes[match_index]);
            descriptions[match_index] := NULL;
        ELSE
            PERFORM slipstream.record_unfilled_index(table_index.indexrelid);
            RETURN NEXT table_index.indexrelid;
        END IF;
    END LOOP;
    -- A tuple names its TOAST table by OID, so those change their owners and keep their files.
    PERFORM slipstream.exchange_files(table_oid, shadow_oid);
    UPDATE pg_depend SET refobjid = c.oid FROM pg_class c
    WHERE c.oid IN (table_oid, shadow_oid) AND classid = 'pg_class'::regclass AND objid = reltoastrelid AND deptype = 'i';
    FOREACH suffix IN ARRAY ARRAY['_exchanged', ''] LOOP
        UPDATE pg_class t SET relowner = c.relowner, relname = concat('pg_toast_', c.oid, CASE t.relkind WHEN 'i' THEN '_index' END, suffix) FROM pg_class c
        WHERE c.oid IN (table_oid, shadow_oid) AND t.oid = ANY (c.reltoastrelid || ARRAY(SELECT indexrelid FROM pg_index WHERE indrelid = c.reltoastrelid));
    END LOOP;
    PERFORM slipstream.guard_change(table_oid);
    INSERT INTO slipstream.installed_table (store_oid) VALUES (table_oid);
END $$;
