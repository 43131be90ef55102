-- These functions keep the time that apply spends on a table's DDL independent of the table's size.

-- The size of the tables that this transaction has read to build the indexes of a kind, which is 'lookup' or 'other'.
CREATE OR REPLACE FUNCTION slipstream.get_indexed_bytes(kind text) RETURNS bigint LANGUAGE sql AS $$
    SELECT coalesce(nullif(current_setting('slipstream_apply.indexed_bytes_' || kind, true), ''), '0')::bigint
$$;

CREATE OR REPLACE FUNCTION slipstream.add_indexed_bytes(kind text, byte_count bigint) RETURNS void LANGUAGE sql AS $$
    SELECT set_config('slipstream_apply.indexed_bytes_' || kind, (slipstream.get_indexed_bytes(kind) + byte_count)::text, true)
$$;

-- The limit falls once the transaction has built many lookup indexes, as for the partitions of one table.
CREATE OR REPLACE FUNCTION slipstream.get_lookup_build_limit() RETURNS integer LANGUAGE sql AS $$
    SELECT CASE WHEN slipstream.get_indexed_bytes('lookup') < 64 << 20 THEN 32 << 20 ELSE 1 << 20 END
$$;

CREATE OR REPLACE FUNCTION slipstream.is_large(relation_oid oid) RETURNS boolean LANGUAGE sql AS $$
    SELECT pg_table_size(relation_oid) > slipstream.get_lookup_build_limit()
$$;

-- Whether this transaction may build an index other than a lookup index. The table's size counts cost_factor times against
-- max_table_bytes, and all such builds together against eight times that.
CREATE OR REPLACE FUNCTION slipstream.reserve_index_build(table_oid oid, cost_factor integer, max_table_bytes bigint) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
    byte_count bigint := CASE WHEN pg_relation_size(table_oid) > 0 THEN pg_table_size(table_oid) * cost_factor ELSE 0 END;
BEGIN
    IF byte_count > least(max_table_bytes, 8 * max_table_bytes - slipstream.get_indexed_bytes('other')) THEN
        RETURN false;
    END IF;
    PERFORM slipstream.add_indexed_bytes('other', byte_count);
    RETURN true;
END $$;

-- Runs a statement while the tables and their partitions have an empty file.
CREATE OR REPLACE FUNCTION slipstream.execute_without_rows(statement text, tables regclass[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    leaves oid[];
    files oid[];
BEGIN
    EXECUTE (SELECT string_agg(format('LOCK %s %s IN SHARE MODE', CASE relkind WHEN 'r' THEN 'ONLY' END, oid::regclass), '; ') FROM pg_class WHERE oid = ANY (tables));
    SELECT array_agg(oid), array_agg(relfilenode) INTO leaves, files FROM (
        SELECT * FROM pg_class WHERE oid = ANY (tables || ARRAY(SELECT relid FROM unnest(tables) root, pg_partition_tree(root))) OFFSET 0) c
    WHERE pg_relation_size(oid) > 0;
    UPDATE pg_class SET relfilenode = pg_relation_filenode('slipstream.guard_template') WHERE oid = ANY (leaves);
    EXECUTE statement;
    UPDATE pg_class SET relfilenode = files[array_position(leaves, oid)] WHERE oid = ANY (leaves);
END $$;

-- Runs an ATTACH PARTITION statement. The primary has verified the rows, and the store can have those of an earlier or a later statement of the transaction.
CREATE OR REPLACE FUNCTION slipstream.attach_without_scan(statement text, parent_oid oid, child_oid oid) RETURNS void LANGUAGE sql AS $$
    SELECT slipstream.execute_without_rows(statement, ARRAY(
        SELECT child_oid::regclass UNION SELECT partdefid::regclass FROM pg_partitioned_table WHERE partrelid = parent_oid AND partdefid <> 0))
$$;

-- Whether apply finds rows through the index.
CREATE OR REPLACE FUNCTION slipstream.is_lookup_index(index_oid oid) RETURNS boolean LANGUAGE sql STABLE AS $$
    SELECT indisunique AND indimmediate OR relname = 'slipstream_row_' || indrelid FROM pg_index JOIN pg_class c ON c.oid = indexrelid WHERE indexrelid = index_oid
$$;

-- Precedes the commit of an index that lacks the entries of its table's rows. A stream's speculative row can make it grow before it is filled.
CREATE OR REPLACE FUNCTION slipstream.record_unfilled_index(index_oid oid) RETURNS void LANGUAGE sql AS $$
    DELETE FROM slipstream.unfilled_index WHERE pg_filenode_relation(0, file) IS NULL;
    INSERT INTO slipstream.unfilled_index VALUES (pg_relation_filenode(index_oid))
$$;

CREATE OR REPLACE FUNCTION slipstream.is_unfilled_index(index_oid oid) RETURNS boolean LANGUAGE sql AS $$
    SELECT pg_relation_filenode(index_oid) = ANY (ARRAY(SELECT file FROM slipstream.unfilled_index))
$$;

CREATE OR REPLACE FUNCTION slipstream.create_lookup_index(statement text, table_oid oid) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    IF slipstream.is_large(table_oid) THEN
        PERFORM slipstream.execute_without_rows(statement, ARRAY[table_oid::regclass]);
        -- An index on fixed-length columns reads no TOAST. After an unfilled index of this transaction, apply may have deferred rows.
        IF pg_relation_size(table_oid) <= slipstream.get_lookup_build_limit()
            AND NOT EXISTS (SELECT FROM slipstream.unfilled_index WHERE age(xmin) <= 0)
            AND NOT EXISTS (SELECT FROM slipstream.list_empty_lookup_indexes(table_oid) index_oid JOIN pg_index ON indexrelid = index_oid
                WHERE indexprs IS NOT NULL OR indpred IS NOT NULL
                    OR EXISTS (SELECT FROM pg_attribute WHERE attrelid = table_oid AND attnum = ANY (indkey) AND attlen < 0))
        THEN
            PERFORM slipstream.fill_lookup_index(table_oid);
            PERFORM slipstream.add_indexed_bytes('lookup', pg_relation_size(table_oid));
        ELSE
            PERFORM slipstream.record_unfilled_index(index_oid) FROM slipstream.list_empty_lookup_indexes(table_oid) index_oid;
        END IF;
    ELSE
        EXECUTE statement;
        PERFORM slipstream.add_indexed_bytes('lookup', pg_table_size(table_oid));
    END IF;
END $$;

CREATE OR REPLACE FUNCTION slipstream.list_empty_lookup_indexes(table_oid oid) RETURNS SETOF regclass LANGUAGE sql AS $$
    SELECT indexrelid::regclass FROM pg_index WHERE indrelid = table_oid
        AND CASE WHEN slipstream.is_lookup_index(indexrelid)
            THEN pg_relation_size(indexrelid) = current_setting('block_size')::integer OR slipstream.is_unfilled_index(indexrelid) END
$$;

CREATE OR REPLACE FUNCTION slipstream.fill_lookup_index(table_oid oid) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    EXECUTE coalesce((SELECT string_agg('REINDEX INDEX ' || name::text, '; ') FROM slipstream.list_empty_lookup_indexes(table_oid) name), '');
END $$;

-- Precedes DROP or TRUNCATE, whose commit would wait for the removal of the files. It moves the large ones to relations that
-- drop_retired_files drops. Those are materialized views without data, because nothing can read such a one.
CREATE OR REPLACE FUNCTION slipstream.retire_files(table_oid oid) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    heaps oid[] := (SELECT ARRAY[oid, reltoastrelid] FROM pg_class WHERE oid = table_oid);
    large_oids oid[] := ARRAY(SELECT oid FROM unnest(heaps || ARRAY(SELECT indexrelid FROM pg_index WHERE indrelid = ANY (heaps))) oid WHERE pg_relation_size(oid) > 32 << 20);
    large_oid oid;
    holder text;
BEGIN
    FOREACH large_oid IN ARRAY large_oids LOOP
        holder := format('pg_slipstream.%I', 'retired_' || gen_random_uuid());
        EXECUTE format('LOCK ONLY %s; CREATE MATERIALIZED VIEW %s WITH (autovacuum_enabled = off) AS SELECT WITH NO DATA', table_oid::regclass, holder);
        UPDATE pg_class c SET relfilenode = other.relfilenode FROM pg_class other
        WHERE c.oid IN (large_oid, to_regclass(holder)) AND other.oid IN (large_oid, to_regclass(holder)) AND other.oid <> c.oid;
    END LOOP;
END $$;

-- TRUNCATE takes about 10 ms even without rows, and a rewrite asks for it six times for each partition.
CREATE OR REPLACE FUNCTION slipstream.truncate_table(table_oid oid) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    EXECUTE 'LOCK ONLY ' || table_oid::regclass::text;
    IF pg_relation_size(table_oid) > 0 THEN
        PERFORM slipstream.retire_files(table_oid);
        EXECUTE 'TRUNCATE ONLY ' || table_oid::regclass::text;
    END IF;
END $$;

CREATE OR REPLACE FUNCTION slipstream.drop_retired_files() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    EXECUTE coalesce((SELECT 'DROP MATERIALIZED VIEW ' || string_agg(oid::regclass::text, ', ') FROM pg_class
        WHERE relname > 'retired_' AND relname < 'retired`' AND relnamespace = 'pg_slipstream'::regnamespace), '');
END $$;
