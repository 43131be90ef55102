-- Commands with CONCURRENTLY commit a first transaction, long before ddl_command_end fires.

-- The first transaction of DETACH PARTITION CONCURRENTLY hides the partition from its parent.
CREATE OR REPLACE FUNCTION slipstream.prepare_detach() RETURNS void LANGUAGE plpgsql /* fixed settings */ AS $$
BEGIN
    IF slipstream.matches_query('detach', 'DETACH.*CONCURRENTLY') AND current_setting('transaction_read_only') = 'off'
            AND (current_setting('slipstream.is_own_command', true) = 'on' AND session_user = current_user) IS NOT TRUE THEN
        PERFORM slipstream.schedule_commit_call('slipstream.capture_pending_detaches()', 0);
    END IF;
END $$;

CREATE OR REPLACE FUNCTION slipstream.capture_pending_detaches() RETURNS void LANGUAGE sql AS $$
    SELECT slipstream.emit_payload(pg_current_snapshot(), ARRAY(
        SELECT slipstream.make_entry('drop', 'link', inhrelid, inhparent::bigint, inhparent, '{"isConcurrent": true}')
        FROM pg_inherits WHERE inhdetachpending AND slipstream.is_own(xmin)));
    -- The event trigger of the second transaction has no snapshot from before the command.
    SELECT slipstream.emit_payload(pg_current_snapshot(), ARRAY(SELECT slipstream.add_earlier_versions(audit) FROM slipstream.describe_detached_columns(
        slipstream.filter_relations(ARRAY(SELECT inhrelid FROM pg_inherits WHERE inhdetachpending AND slipstream.is_own(xmin)), 'r')) audit));
$$;

-- The first transaction of DROP INDEX CONCURRENTLY can remove a table's replica identity, and from then on UPDATE and DELETE fail while
-- the table is published. The command must be the first to write in its transaction, which rules out schedule_commit_call.
-- Declaring a holdable cursor writes nothing, and the commit runs its query.
CREATE OR REPLACE FUNCTION slipstream.prepare_index_drop() RETURNS void LANGUAGE plpgsql /* fixed settings */ AS $$
BEGIN
    IF slipstream.matches_query('concurrently', '') THEN
        PERFORM slipstream.close_index_drop_cursor(); -- A canceled command leaves it open.
        EXECUTE 'DECLARE slipstream_index_drop NO SCROLL CURSOR WITH HOLD FOR SELECT slipstream.capture_invalidated_indexes()';
    END IF;
END $$;

CREATE OR REPLACE FUNCTION slipstream.close_index_drop_cursor() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    IF EXISTS (SELECT FROM pg_cursors WHERE name = 'slipstream_index_drop') THEN
        EXECUTE 'CLOSE slipstream_index_drop';
    END IF;
END $$;

CREATE OR REPLACE FUNCTION slipstream.capture_invalidated_indexes() RETURNS void LANGUAGE plpgsql SECURITY DEFINER /* fixed settings */ AS $$
DECLARE
    tables oid[] := slipstream.filter_relations(ARRAY(SELECT indrelid FROM pg_index WHERE NOT indisvalid AND slipstream.is_own(xmin)), 'r');
BEGIN
    PERFORM slipstream.emit_payload(pg_current_snapshot(), ARRAY(SELECT slipstream.update_publication(tables)));
EXCEPTION WHEN lock_not_available OR deadlock_detected THEN -- The command then has no effect, and the table's updates keep working.
    RAISE;
WHEN OTHERS THEN
    PERFORM slipstream.handle_capture_failure('ddl_command_start', 'DROP INDEX', pg_current_snapshot(), tables, 'DROP INDEX: ' || sqlerrm);
END $$;

-- CREATE INDEX CONCURRENTLY, and a REINDEX that is concurrent or covers several tables, release their locks before ddl_command_end fires.
-- These are the tables of such a command, which has written its indexes in earlier transactions.
CREATE OR REPLACE FUNCTION slipstream.inspect_released_tables() RETURNS oid[] LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN slipstream.filter_relations(ARRAY(SELECT (SELECT indrelid FROM pg_index WHERE indexrelid = objid) FROM pg_event_trigger_ddl_commands()
        WHERE classid = 'pg_class'::regclass AND NOT (SELECT slipstream.is_own(xmin) FROM pg_class WHERE oid = objid)), 'rm');
END $$;

-- Keeps the names in the tables' descriptions valid until the commit, or raises lock_not_available. Returns false for so many tables that
-- they could fill the server's lock table. Only REINDEX has those, which needs no description: before version 17 it fires no event trigger.
CREATE OR REPLACE FUNCTION slipstream.lock_released_tables(tables oid[]) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
    max_table_count constant integer := 100;
BEGIN
    IF cardinality(tables) > max_table_count THEN
        RETURN false;
    END IF;
    PERFORM slipstream.lock_for_deparsing(tables);
    RETURN true;
END $$;

-- Has a relay describe the indexes of the tables, as soon as it can lock them.
CREATE OR REPLACE FUNCTION slipstream.defer_indexes(tables oid[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO slipstream.deferred_table SELECT unnest(tables);
EXCEPTION WHEN OTHERS THEN
    RAISE LOG 'slipstream could not defer the indexes of tables %: %', tables::regclass[], sqlerrm;
END $$;

DROP FUNCTION IF EXISTS slipstream.get_request_lock_class(), slipstream.prepare_index_drop(text), slipstream.list_unpublish_requests(),
    slipstream.unpublish_requested_tables(oid[]);
