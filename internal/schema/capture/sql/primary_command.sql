-- Tells the catalog rows that the present command has written from those of the transaction's earlier commands, by their command IDs.
-- Describing the earlier ones again would make a loop of commands take quadratic time, here and on replicas.

-- Whether this transaction wrote a visible row with a command ID of at least first_command. With an xmax, cmin can be a combo command ID.
CREATE OR REPLACE FUNCTION slipstream.is_own_since(row_xmin xid, row_xmax xid, row_cmin cid, first_command bigint) RETURNS boolean LANGUAGE sql STABLE AS $$
    SELECT CASE WHEN age(row_xmin) > 0 OR row_xmax = '0' AND row_cmin::text::bigint < first_command THEN false ELSE slipstream.is_own(row_xmin) END
$$;

-- The result of publish_first_command. Any role can forge it, so only functions below capture_event may use it.
CREATE OR REPLACE FUNCTION slipstream.get_first_command() RETURNS bigint LANGUAGE sql STABLE AS $$
    SELECT coalesce(substring(current_setting('slipstream.first_command', true) FROM '^[0-9]{1,10}$')::bigint, 0)
$$;

-- get_first_command, or 0 early in a transaction, so that a command also describes the columns that earlier ones wrote without an event trigger.
CREATE OR REPLACE FUNCTION slipstream.get_first_column_command() RETURNS bigint LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN CASE WHEN pg_stat_get_xact_tuples_inserted('slipstream.schema_change'::regclass) < 32 AND current_setting('track_counts')::boolean
        THEN 0 ELSE slipstream.get_first_command() END;
END $$;

-- A number that is larger for a command that runs inside another one.
CREATE OR REPLACE FUNCTION slipstream.measure_call_depth() RETURNS integer LANGUAGE plpgsql STABLE AS $$
DECLARE
    context text;
BEGIN
    GET DIAGNOSTICS context = PG_CONTEXT;
    RETURN cardinality(string_to_array(context, chr(10)));
END $$;

-- Adds difference to the number of commands that have started and not ended, and returns the earlier number.
CREATE OR REPLACE FUNCTION slipstream.update_nesting_level(difference integer) RETURNS integer LANGUAGE plpgsql AS $$
DECLARE
    nesting_level integer := coalesce(substring(current_setting('slipstream.nesting_level', true) FROM '^[0-9]{1,9}$')::integer, 0);
BEGIN
    PERFORM set_config('slipstream.nesting_level', (nesting_level + difference)::text, true);
    RETURN nesting_level;
END $$;

-- Tells the WAL decoder, by a row with the OID 0, that the next description explains no earlier catalog write (internal/source/wal/uncaptured.go).
-- Such a write needs a superuser, so other sessions avoid the cost.
CREATE OR REPLACE FUNCTION slipstream.log_command_start() RETURNS void
LANGUAGE plpgsql /* fixed settings */ SET enable_seqscan = off SET enable_tidscan = on AS $$
DECLARE
    user_lock_timeout text := current_setting('lock_timeout');
    inserted tid;
BEGIN
    IF slipstream.update_nesting_level(1) > 0 OR pg_current_xact_id_if_assigned() IS NULL OR current_setting('transaction_read_only')::boolean
            OR 'on' IN (current_setting('slipstream.is_own_command', true), current_setting('slipstream.is_scan', true))
            OR NOT has_table_privilege(session_user, 'pg_class', 'UPDATE') THEN
        RETURN;
    END IF;
    SET LOCAL lock_timeout = '100ms';
    INSERT INTO slipstream.deferred_table VALUES (0) RETURNING ctid INTO inserted;
    DELETE FROM slipstream.deferred_table WHERE ctid = inserted;
    PERFORM set_config('lock_timeout', user_lock_timeout, true);
EXCEPTION WHEN OTHERS THEN
    RAISE LOG 'slipstream could not log the start of a command: %', sqlerrm;
END $$;

-- Writes a marker row at ddl_command_start, whose command ID precedes those of the command. A function that the command
-- runs could forge a setting, so that has only the row's address. The row has the call depth, which is no OID of a user's table.
-- There is no marker until the transaction has emitted min_payload_count payloads.
CREATE OR REPLACE FUNCTION slipstream.mark_command_start(min_payload_count integer) RETURNS void LANGUAGE plpgsql /* fixed settings */ SET lock_timeout = '100ms' AS $$
DECLARE
    call_depth integer;
    marker tid;
BEGIN
    -- Without a transaction ID there is no earlier command. The only command that commits in between is always the first.
    IF pg_current_xact_id_if_assigned() IS NOT NULL AND pg_stat_get_xact_tuples_inserted('slipstream.schema_change'::regclass) >= min_payload_count THEN
        call_depth := slipstream.measure_call_depth();
        INSERT INTO slipstream.deferred_table SELECT call_depth WHERE call_depth < 16384 RETURNING ctid INTO marker;
    END IF;
    PERFORM set_config('slipstream.command_marker', coalesce(marker::text, ''), true);
EXCEPTION WHEN OTHERS THEN
    RAISE LOG 'slipstream could not mark the start of a command: %', sqlerrm;
END $$;

-- Sets the result of get_first_command: a command ID that is not above that of any column, index, label or privilege that the event's command has written.
CREATE OR REPLACE FUNCTION slipstream.publish_first_command(event text, tag text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    marker text := current_setting('slipstream.command_marker', true);
    call_depth integer;
    first_command bigint;
BEGIN
    IF tag IN ('ALTER TABLE', 'ALTER TYPE', 'GRANT', 'REVOKE') AND marker <> '' THEN
        call_depth := slipstream.measure_call_depth();
        SELECT cmin::text::bigint INTO first_command FROM slipstream.deferred_table
        WHERE ctid = marker::tid AND oid = call_depth::oid AND xmax = '0' AND slipstream.is_own(xmin);
        IF FOUND AND event = 'ddl_command_end' THEN -- update_deferred_tables removes a marker whose address is lost.
            DELETE FROM slipstream.deferred_table WHERE ctid = marker::tid;
            PERFORM set_config('slipstream.command_marker', '', true);
        END IF;
    ELSIF tag = 'CREATE INDEX' AND event = 'ddl_command_end' THEN
        SELECT min(cmin::text::bigint) INTO first_command FROM pg_attribute
        WHERE attrelid = ANY (ARRAY(SELECT objid FROM pg_event_trigger_ddl_commands())) AND xmax = '0' AND slipstream.is_own(xmin);
    END IF;
    -- Such an event trigger can run a command while the rows of an outer one are still undescribed.
    IF first_command IS NOT NULL AND EXISTS (SELECT FROM pg_event_trigger WHERE evtenabled <> 'D' AND NOT starts_with(evtname, '0_slipstream_')
        AND (evtevent IN ('sql_drop', 'table_rewrite') OR evtevent = 'ddl_command_end' AND evtname < '0_slipstream_'))
    THEN
        first_command := 0;
    END IF;
    PERFORM set_config('slipstream.first_command', coalesce(first_command, 0)::text, true);
EXCEPTION WHEN OTHERS THEN -- The setting is no address, or the command has altered deferred_table.
    PERFORM set_config('slipstream.first_command', '0', true);
END $$;

-- The indexes of the tables that this transaction's earlier commands have described, and whose descriptions the present one has not changed.
CREATE OR REPLACE FUNCTION slipstream.list_described_indexes(tables oid[]) RETURNS oid[] LANGUAGE plpgsql STABLE AS $$
DECLARE
    first_command bigint := slipstream.get_first_command();
BEGIN
    IF first_command = 0 THEN
        RETURN '{}';
    END IF;
    RETURN ARRAY(
        SELECT indexrelid FROM pg_index i, LATERAL (SELECT xmin, xmax, cmin FROM pg_class WHERE oid = indexrelid OFFSET 0) c
        WHERE indrelid = ANY (tables) AND slipstream.is_own(i.xmin) AND NOT slipstream.is_own_since(i.xmin, i.xmax, i.cmin, first_command)
          AND NOT slipstream.is_own_since(c.xmin, c.xmax, c.cmin, first_command)
          -- An index can become a constraint without a write of its rows, and a reference to the whole row has no dependency on a column.
          AND indexrelid <> ALL (ARRAY(SELECT conindid FROM pg_constraint WHERE conrelid = ANY (tables)))
          AND NOT indisreplident AND strpos(concat(indexprs, indpred), ':varattno 0 ') = 0
        EXCEPT
        SELECT objid FROM pg_attribute a, LATERAL (
            SELECT objid FROM pg_depend WHERE refclassid = 'pg_class'::regclass AND refobjid = attrelid AND refobjsubid = attnum OFFSET 0) d
        WHERE attrelid = ANY (tables) AND slipstream.is_own_since(a.xmin, a.xmax, a.cmin, first_command));
END $$;
