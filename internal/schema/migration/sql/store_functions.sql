-- The guards that refuse reads, and the functions that the reconciler calls.

-- An exception handler can catch the error. So the gateway fails the statement on the record in the server log (plantrace/collector.go).
-- is_transient means that a newer snapshot can pass. The SET clause keeps the record from the client, whose encoding could reject its context.
CREATE OR REPLACE FUNCTION slipstream.raise_refusal(condition_name text, reason text, is_transient boolean) RETURNS void
LANGUAGE plpgsql STABLE PARALLEL SAFE SET client_min_messages = error AS $$
BEGIN
    RAISE LOG 'slipstream report: refusal % %', is_transient, reason USING ERRCODE = condition_name;
    RAISE USING ERRCODE = condition_name, MESSAGE = reason, SCHEMA = 'slipstream_refusal',
        CONSTRAINT = CASE WHEN is_transient THEN 'slipstream_guard' ELSE '' END;
END $$;

CREATE OR REPLACE FUNCTION slipstream.refuse(reason text) RETURNS boolean LANGUAGE plpgsql IMMUTABLE PARALLEL SAFE AS $$
BEGIN
    PERFORM slipstream.raise_refusal('object_not_in_prerequisite_state', reason, false);
END $$;

-- The ancestors of each partition that lacks its rows for tablestate.CausePartitionViolation. Pruning can skip that partition's own guard.
CREATE OR REPLACE FUNCTION slipstream.list_misrouting_tables() RETURNS TABLE (parent_oid oid, violation text) LANGUAGE sql STABLE AS $$
    SELECT relid::oid, reason FROM slipstream.table_state, pg_partition_ancestors(store_oid)
    WHERE is_leaf AND state <> 'ready' AND cause = 'partition_violation' AND relid <> store_oid
$$;

-- A guard is an extended statistics object on a call of this function. The planner folds the
-- call for every plan that scans the table, and the function reads with the query's snapshot.
-- So it fails unless that snapshot holds the table's rows, of this generation or a later one.
-- A negated generation also admits the snapshots that precede the table, unless its file is from a shadow table, whose rows they may see.
CREATE OR REPLACE FUNCTION slipstream.check_guard(table_oid oid, minimum_generation bigint) RETURNS boolean
LANGUAGE plpgsql IMMUTABLE PARALLEL SAFE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    t slipstream.table_state;
BEGIN
    IF session_user = 'slipstream_store' THEN
        RETURN true;
    END IF;
    PERFORM slipstream.check_deferral(table_oid);
    SELECT * INTO t FROM slipstream.table_state WHERE store_oid = table_oid;
    IF minimum_generation IS NULL THEN
        PERFORM slipstream.raise_refusal('object_not_in_prerequisite_state',
            format('%s is not replicated: an extension''s script created it, and the primary does not have it in that form', table_oid::regclass), false);
    ELSIF NOT FOUND AND minimum_generation < 0 AND coalesce(pg_relation_filenode(table_oid), table_oid) = table_oid THEN
        RETURN true;
    ELSIF NOT FOUND OR t.generation < abs(minimum_generation) THEN
        PERFORM slipstream.raise_refusal('serialization_failure', format('%s was created or replaced after this transaction''s snapshot', table_oid::regclass), true);
    ELSIF t.cause = 'sequence' THEN
        PERFORM slipstream.check_sequence_value(table_oid, false);
    ELSIF t.state <> 'ready' THEN
        PERFORM slipstream.raise_refusal(CASE t.cause WHEN 'refreshed_concurrently' THEN 'object_in_use' ELSE 'object_not_in_prerequisite_state' END,
            format('%s is %s: %s', table_oid::regclass,
            CASE t.state WHEN 'copying' THEN 'being copied to this replica' ELSE 'not replicated' END, t.reason), t.state = 'copying');
    ELSIF NOT t.is_leaf THEN
        PERFORM slipstream.raise_refusal('object_not_in_prerequisite_state', format('%s is not replicated: %s', table_oid::regclass, violation), false)
        FROM slipstream.list_misrouting_tables() WHERE parent_oid = table_oid;
        PERFORM slipstream.check_untrusted_partitions(table_oid);
    ELSIF (SELECT relfilenode FROM pg_class WHERE oid = table_oid) <> pg_relation_filenode(table_oid) THEN -- slipstream.keep_guard relies on the old file.
        PERFORM slipstream.raise_refusal('serialization_failure', format('%s was changed after this transaction''s snapshot', table_oid::regclass), true);
    END IF;
    RETURN true;
END $$;

-- Guards are in pg_catalog so that pg_dump skips them. This alone suffices for a relation that no plan can have yet.
CREATE OR REPLACE FUNCTION slipstream.create_guard(table_oid oid, generation bigint) RETURNS oid LANGUAGE plpgsql AS $$
DECLARE
    guard text := 'slipstream_guard_' || table_oid::text;
    is_sequence boolean := (SELECT relkind = 'S' FROM pg_class WHERE oid = table_oid);
    guard_oid oid;
BEGIN
    EXECUTE format('DROP STATISTICS IF EXISTS pg_catalog.%I', guard);
    EXECUTE format('CREATE STATISTICS pg_catalog.%I ON (slipstream.check_guard(%L, %L)) FROM %s', guard, table_oid, generation,
        CASE WHEN is_sequence THEN 'slipstream.guard_template' ELSE table_oid::regclass::text END);
    EXECUTE format('ALTER STATISTICS pg_catalog.%I SET STATISTICS 0', guard);
    SELECT oid INTO guard_oid FROM pg_statistic_ext WHERE stxname = guard::name AND stxnamespace = 'pg_catalog'::regnamespace;
    IF is_sequence THEN -- CREATE STATISTICS rejects a sequence, but the planner honors the object.
        UPDATE pg_statistic_ext SET stxrelid = table_oid WHERE oid = guard_oid;
        UPDATE pg_depend SET refobjid = table_oid
        WHERE classid = 'pg_statistic_ext'::regclass AND objid = guard_oid AND refclassid = 'pg_class'::regclass;
    END IF;
    RETURN guard_oid;
END $$;

-- Makes the table have a guard, which admits the snapshots that could read it in generation.
CREATE OR REPLACE FUNCTION slipstream.keep_guard(table_oid oid, generation bigint) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    IF NOT EXISTS (SELECT FROM pg_statistic_ext WHERE stxname = ('slipstream_guard_' || table_oid::text)::name AND stxnamespace = 'pg_catalog'::regnamespace) THEN
        PERFORM slipstream.create_guard(table_oid, generation);
    END IF;
END $$;

-- Other sessions learn of invalidate_plans at the commit. Each further call would only make this session plan all its statements again.
CREATE OR REPLACE FUNCTION slipstream.invalidate_plans_at_commit(object_oid oid) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    IF current_setting('slipstream_apply.has_invalidated_plans', true) IS DISTINCT FROM 'on' THEN
        PERFORM slipstream.invalidate_plans(object_oid), set_config('slipstream_apply.has_invalidated_plans', 'on', true);
    END IF;
END $$;

CREATE OR REPLACE FUNCTION slipstream.install_guard(table_oid oid, generation bigint) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    PERFORM slipstream.invalidate_plans_at_commit(slipstream.create_guard(table_oid, generation));
END $$;

-- Inserts the row of a primary key or unique constraint, without dependencies, and returns its OID.
CREATE OR REPLACE FUNCTION slipstream.insert_key_constraint(table_oid oid, index_oid oid, constraint_name name, constraint_type text, key_columns int2[])
RETURNS oid LANGUAGE plpgsql AS $$
DECLARE
    constraint_oid oid := pg_nextoid('pg_constraint', 'oid', 'pg_constraint_oid_index');
BEGIN
    INSERT INTO pg_constraint SELECT * FROM jsonb_populate_record(NULL::pg_constraint, jsonb_build_object(
        'oid', constraint_oid, 'conname', constraint_name, 'connamespace', (SELECT relnamespace FROM pg_class WHERE oid = table_oid), 'contype', constraint_type,
        'conrelid', table_oid, 'conindid', index_oid, 'conkey', key_columns)
        || '{"condeferrable": false, "condeferred": false, "conenforced": true, "convalidated": true, "contypid": 0,
             "conparentid": 0, "confrelid": 0, "confupdtype": " ", "confdeltype": " ", "confmatchtype": " ",
             "conislocal": true, "coninhcount": 0, "connoinherit": true, "conperiod": false}');
    RETURN constraint_oid;
END $$;

-- Sets what an index enforces and which constraint it shows as, without rebuilding it. The
-- primary has already verified the rows. The constraint depends on the index, so it goes with it.
CREATE OR REPLACE FUNCTION slipstream.set_index_role(index_oid oid, is_unique boolean, constraint_type text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    i pg_index;
    c pg_class;
    existing pg_constraint;
    constraint_oid oid;
BEGIN
    SELECT * INTO i FROM pg_index WHERE indexrelid = index_oid;
    SELECT * INTO c FROM pg_class WHERE oid = index_oid;
    SELECT * INTO existing FROM ONLY pg_constraint WHERE conrelid = i.indrelid AND conindid = index_oid AND contype IN ('p', 'u');
    -- An index of a partitioned table is for display only. If it were live, every partition would get a copy.
    UPDATE pg_index SET indisunique = is_unique, indimmediate = true, indisprimary = constraint_type = 'p', indislive = c.relkind = 'i', indisvalid = true
    WHERE indexrelid = index_oid;
    UPDATE pg_class moved SET relnamespace = t.relnamespace FROM pg_class t -- SET SCHEMA moves only live indexes.
    WHERE moved.oid = index_oid AND t.oid = i.indrelid AND moved.relnamespace <> t.relnamespace;
    -- Rewriting the table's row invalidates its cached index list and the plans that use it.
    UPDATE pg_class SET relhasindex = true WHERE oid = i.indrelid;
    IF existing.oid IS NOT NULL AND constraint_type <> '' THEN
        UPDATE pg_constraint SET conname = c.relname, contype = constraint_type::"char" WHERE oid = existing.oid;
    ELSIF existing.oid IS NOT NULL THEN
        DELETE FROM pg_constraint WHERE oid = existing.oid;
        DELETE FROM pg_depend WHERE classid = 'pg_constraint'::regclass AND objid = existing.oid;
        DELETE FROM pg_depend WHERE refclassid = 'pg_constraint'::regclass AND refobjid = existing.oid;
    ELSIF constraint_type <> '' THEN
        constraint_oid := slipstream.insert_key_constraint(i.indrelid, index_oid, c.relname, constraint_type, (i.indkey::int2[])[0:i.indnkeyatts - 1]);
        INSERT INTO pg_depend VALUES ('pg_constraint'::regclass, constraint_oid, 0, 'pg_class'::regclass, index_oid, 0, 'a');
    END IF;
END $$;

CREATE OR REPLACE FUNCTION slipstream.is_user_defined(catalog regclass, object_oid oid) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN object_oid >= 16384 AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = catalog AND objid = object_oid AND deptype IN ('e', 'i'))
        AND (catalog <> 'pg_proc'::regclass OR ( -- Row indexes call these.
            object_oid IN (to_regproc('slipstream.send_record'), to_regproc('slipstream.digest_record'))) IS NOT TRUE);
END $$;

-- The functions and operators that an object calls and that a role of the primary could define.
CREATE OR REPLACE FUNCTION slipstream.list_user_functions(catalog regclass, object_oid oid) RETURNS SETOF pg_depend LANGUAGE sql STABLE AS $$
    SELECT * FROM (SELECT * FROM pg_depend WHERE classid = catalog AND objid = object_oid OFFSET 0) d
    WHERE refclassid IN ('pg_proc'::regclass, 'pg_operator'::regclass) AND slipstream.is_user_defined(refclassid, refobjid) OFFSET 0
$$;

-- The name of one of those, or NULL. Only built-in code and extensions' code may run as the store's superuser.
CREATE OR REPLACE FUNCTION slipstream.find_user_function(catalog regclass, object_oid oid) RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (SELECT slipstream.get_object_name(refclassid, refobjid) FROM slipstream.list_user_functions(catalog, object_oid) LIMIT 1);
END $$;

-- Fails if the expressions would call such a function. A view parses them without evaluating them.
CREATE OR REPLACE FUNCTION slipstream.check_expressions(expressions text, from_clause text, search_path text, allows_pure_functions boolean) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    probe text := 'slipstream.expression_probe_' || pg_backend_pid()::text;
    function_name text;
    redefined_name text;
    callees oid[];
    dependency text;
BEGIN
    BEGIN
        EXECUTE format('SET LOCAL search_path = %s; CREATE VIEW %s AS SELECT ROW(%s) IS NULL FROM %s; SET LOCAL search_path = pg_catalog, pg_temp',
            search_path, probe, expressions, from_clause);
        function_name := (SELECT CASE WHEN allows_pure_functions THEN slipstream.find_impure_function(tableoid, oid)
            ELSE slipstream.find_user_function(tableoid, oid) END FROM pg_rewrite WHERE ev_class = probe::regclass);
        dependency := (SELECT slipstream.find_input_dependency(ev_action::text) FROM pg_rewrite WHERE ev_class = probe::regclass AND allows_pure_functions);
        -- pg_depend omits built-in functions. One that the primary has redefined has this list of privileges.
        callees := ARRAY(SELECT DISTINCT m[1]::oid FROM pg_rewrite, regexp_matches(ev_action::text, ':(?:op)?funcid (\d+)', 'g') m WHERE ev_class = probe::regclass ORDER BY 1);
        redefined_name := (SELECT oid::regprocedure::text FROM pg_proc WHERE oid = ANY (callees) AND proacl = ARRAY[makeaclitem(proowner, proowner, 'EXECUTE', true)] LIMIT 1);
        RAISE SQLSTATE 'SS001';
    EXCEPTION WHEN SQLSTATE 'SS001' THEN
        IF function_name IS NOT NULL THEN
            RAISE feature_not_supported USING MESSAGE = format('it calls %s, and apply runs no user-defined code', function_name);
        ELSIF redefined_name IS NOT NULL THEN
            RAISE feature_not_supported USING MESSAGE = format('it calls %s, which the primary has redefined', redefined_name);
        ELSIF dependency IS NOT NULL THEN
            RAISE feature_not_supported USING MESSAGE = 'it depends on ' || dependency;
        END IF;
    END;
    -- A session's cached plan of a function keeps the names and constants that it has resolved, whatever has changed since.
    IF allows_pure_functions AND EXISTS (SELECT FROM pg_proc WHERE oid = ANY (callees) AND oid >= 16384 AND probin IS NULL) THEN
        PERFORM slipstream.invalidate_plans((4294967295 - pg_backend_pid())::oid);
    END IF;
    PERFORM slipstream.bind_function_body(callee) FROM unnest(callees) callee WHERE callee >= 16384;
END $$;
