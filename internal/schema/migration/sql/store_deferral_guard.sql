-- A snapshot of a deferral (package apply) can lack changes of the tables in slipstream.deferral_scope. These invariants keep readers from them:
--
--  1. The row of a table commits with the first deferred change that concerns it, and is_applied is set before the first snapshot after the deferral.
--  2. While any snapshot has that row, the table has a guard that calls slipstream.check_deferral. An existing table gets a deferral guard
--     together with the row. One that the deferred queue creates keeps the guard of slipstream.check_guard.
--  3. The row's lock orders the creation of a deferral guard and its removal (deferral_guard.go).

-- It reads with the query's snapshot. The gateway recognizes the SQLSTATE, and waits for the end of the deferral.
CREATE OR REPLACE FUNCTION slipstream.check_deferral(table_oid oid) RETURNS void LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
BEGIN
    IF EXISTS (SELECT FROM slipstream.deferral_scope WHERE id = (SELECT id FROM slipstream.table_state WHERE store_oid = table_oid) AND NOT is_applied) THEN
        PERFORM slipstream.raise_refusal('lock_not_available', format('the replica is still applying a large schema change to %s', table_oid::regclass), true);
    END IF;
END $$;

CREATE OR REPLACE FUNCTION slipstream.check_deferral_guard(table_oid_digits text) RETURNS boolean
LANGUAGE plpgsql IMMUTABLE PARALLEL SAFE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF session_user <> 'slipstream_store' THEN
        PERFORM slipstream.check_deferral(table_oid_digits::oid);
    END IF;
    RETURN true;
END $$;

-- Its proargdefaults has the format of pg_statistic_ext.stxexprs. A tree shows a constant as decimal bytes, and those of a text have no byte order.
CREATE OR REPLACE FUNCTION slipstream.deferral_guard_template(expression boolean DEFAULT slipstream.check_deferral_guard('0000000000')) RETURNS boolean
RETURN expression;

CREATE OR REPLACE FUNCTION slipstream.convert_guard_tree(text) RETURNS pg_node_tree LANGUAGE internal IMMUTABLE STRICT AS 'byteasend';
REVOKE ALL ON FUNCTION slipstream.convert_guard_tree FROM PUBLIC;

-- Adds relations to the deferral. The leader runs it while all tables wait, so it writes the catalog directly:
-- CREATE STATISTICS takes several times as long, and waits for the table's vacuum or index build.
CREATE OR REPLACE FUNCTION slipstream.guard_deferred_tables(ids oid[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    template text := (SELECT proargdefaults FROM pg_proc WHERE oid = 'slipstream.deferral_guard_template(boolean)'::regprocedure);
    table_oids oid[];
    guard_oids oid[];
BEGIN
    WITH marked AS (INSERT INTO slipstream.deferral_scope
        SELECT added.id, (SELECT c.oid FROM slipstream.table_state t JOIN pg_class c ON c.oid = store_oid WHERE t.id = added.id AND relkind IN ('r', 'p')), false
        FROM (SELECT DISTINCT unnest(ids)) added(id)
        ON CONFLICT (id) DO UPDATE SET guarded_oid = excluded.guarded_oid, is_applied = false RETURNING guarded_oid)
    SELECT array_agg(guarded_oid) INTO table_oids FROM marked WHERE guarded_oid IS NOT NULL;

    WITH guard AS (INSERT INTO pg_statistic_ext (oid, stxrelid, stxname, stxnamespace, stxowner, stxstattarget, stxkeys, stxkind, stxexprs)
        SELECT pg_nextoid('pg_statistic_ext', 'oid', 'pg_statistic_ext_oid_index'), table_oid, guard_name, 'pg_catalog'::regnamespace, 10, 0, '', '{e}',
            slipstream.convert_guard_tree(replace(template, repeat(' 48', 10) || ' ]', (
                SELECT string_agg(' ' || ascii(digit)::text, '' ORDER BY n) || ' ]'
                FROM string_to_table(lpad(table_oid::text, 10, '0'), NULL) WITH ORDINALITY digits(digit, n))))
        FROM unnest(table_oids) table_oid, CAST('slipstream_deferral_' || table_oid::text AS name) guard_name
        WHERE NOT EXISTS (SELECT FROM pg_statistic_ext WHERE stxname = guard_name AND stxnamespace = 'pg_catalog'::regnamespace OFFSET 0)
        RETURNING oid, stxrelid),
    dependency AS (INSERT INTO pg_depend SELECT 'pg_statistic_ext'::regclass, oid, 0, 'pg_class'::regclass, stxrelid, 0, 'a' FROM guard)
    SELECT array_agg(oid), array_agg(stxrelid) INTO guard_oids, table_oids FROM guard;
    IF current_setting('server_version_num')::int < 150000 THEN -- Its planner also needs this row.
        INSERT INTO pg_statistic_ext_data (stxoid) SELECT unnest(guard_oids);
    END IF;

    -- A backend caches a table's list of statistics objects. A write of pg_attribute invalidates that, and needs no row that another session can update.
    INSERT INTO pg_attribute SELECT copied.* FROM pg_attribute a, unnest(table_oids) table_oid,
        jsonb_populate_record(a, jsonb_build_object('attrelid', table_oid, 'attnum', -100, 'attname', (SELECT gen_random_uuid()))) copied
    WHERE a.attrelid = 'pg_class'::regclass AND a.attnum = 1;
    DELETE FROM pg_attribute WHERE attrelid = ANY (table_oids) AND attnum = -100;
END $$;
