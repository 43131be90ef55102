-- The event trigger that emits the descriptions of primary_inspect.sql and updates the publication. It never fails the user's statement,
-- except a command on a publication that would make a table's updates fail.

-- Makes replicas seed again. snapshot and relations are the results of inspect_event, or NULL if that has failed.
CREATE OR REPLACE FUNCTION slipstream.handle_capture_failure(event text, tag text, snapshot pg_snapshot, relations oid[], failure text)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    table_oid oid;
BEGIN
    RAISE LOG 'slipstream could not capture %', failure;
    BEGIN
        BEGIN
            PERFORM slipstream.emit_payload(snapshot, '{}', failure);
        EXCEPTION WHEN OTHERS THEN
            PERFORM slipstream.report_gap('it failed for ' || failure);
        END;
    EXCEPTION WHEN OTHERS THEN
        RAISE LOG 'slipstream could not tell replicas to seed again: %', sqlerrm;
    END;
    -- A table that lost its key must not stay published: UPDATE and DELETE on it would fail.
    BEGIN
        IF snapshot IS NULL THEN -- The first read_catalogs has failed, so this uses the transaction's snapshot.
            relations := ARRAY(SELECT jsonb_array_elements_text(nullif(
                slipstream.evaluate_call(format('slipstream.inspect_event(%L, %L)', event, tag)) -> 'relations', 'null'))::oid);
        END IF;
    EXCEPTION WHEN OTHERS THEN
        RAISE LOG 'slipstream could not find the tables of %: %', tag, sqlerrm;
    END;
    FOREACH table_oid IN ARRAY coalesce(relations, '{}') LOOP
        BEGIN
            IF slipstream.filter_locked_relations(ARRAY[table_oid], slipstream.list_covering_modes('SHARE UPDATE EXCLUSIVE')) <> '{}' THEN
                PERFORM slipstream.defer_table(table_oid);
            ELSE -- The command cannot have removed its key.
                INSERT INTO slipstream.deferred_table VALUES (table_oid);
            END IF;
        EXCEPTION WHEN OTHERS THEN
            RAISE LOG 'slipstream could not unpublish table %: %', table_oid::regclass, sqlerrm;
        END;
    END LOOP;
END $$;

-- add_earlier_version without its locks on the catalogs, which would block their VACUUM FULL until the user's transaction ends.
CREATE OR REPLACE FUNCTION slipstream.complete_entries(entries jsonb[]) RETURNS jsonb[] LANGUAGE plpgsql STABLE AS $$
DECLARE
    versions jsonb;
BEGIN
    SELECT slipstream.evaluate_call(format('slipstream.add_earlier_versions(%L)',
        jsonb_build_object('definition', jsonb_build_object('entries', jsonb_agg(entry - 'definition'))))) #> '{definition,entries}'
    INTO versions FROM unnest(entries) entry HAVING bool_or(entry ->> 'class' IN ('column', 'relation'));
    RETURN ARRAY(SELECT CASE WHEN entry ->> 'class' IN ('column', 'relation') THEN version || entry
            WHEN entry -> 'definition' ? 'isDetach' THEN slipstream.evaluate_call(format('slipstream.add_earlier_versions(%L)', entry)) ELSE entry END
        FROM ROWS FROM (unnest(entries), jsonb_array_elements(versions)) e(entry, version));
END $$;

-- It is STABLE so that complete_entries sees the catalogs as they were before the command. The other functions that it calls must be VOLATILE.
CREATE OR REPLACE FUNCTION slipstream.capture_event() RETURNS event_trigger
LANGUAGE plpgsql STABLE SECURITY DEFINER /* fixed settings */
SET lock_timeout = '700ms' SET client_min_messages = error SET plan_cache_mode = force_generic_plan SET enable_seqscan = off
SET enable_indexscan = on SET enable_nestloop = on SET enable_tidscan = on SET enable_hashjoin = off SET enable_mergejoin = off
AS $$
DECLARE
    snapshot pg_snapshot;
    entries jsonb[];
    relations oid[];
    types oid[];
    -- The relations whose other parts than columns can have changed.
    whole_relations oid[];
    rechecked_tables oid[];
    excluded_tables oid[];
    inspected record;
    refresh_entries jsonb[];
    exclusive_views oid[];
    released_tables oid[];
    busy_table regclass;
BEGIN
    IF tg_event = 'ddl_command_end' THEN
        BEGIN
            PERFORM slipstream.update_nesting_level(-1);
        EXCEPTION WHEN OTHERS THEN
            NULL; -- guard_installation reports the altered function.
        END;
    END IF;
    IF current_setting('slipstream.is_scan', true) = 'on' AND session_user = current_user THEN
        RETURN; -- A scan rolls back its temporary objects.
    END IF;
    IF current_setting('slipstream.identity_command', true) <> '' THEN
        IF slipstream.is_identity_command() THEN
            RETURN; -- The outer command's description follows.
        END IF;
    END IF;
    IF tg_event <> 'table_rewrite' AND current_setting('slipstream.is_own_command', true) IS DISTINCT FROM 'on' THEN
        BEGIN
            PERFORM slipstream.guard_installation(tg_event, tg_tag);
            IF tg_event = 'ddl_command_end' AND tg_tag IN ('CREATE PUBLICATION', 'ALTER PUBLICATION') THEN
                busy_table := slipstream.revisit_published_tables();
            END IF;
        EXCEPTION WHEN OTHERS THEN
            PERFORM slipstream.handle_capture_failure(tg_event, tg_tag, pg_current_snapshot(), '{}', format('%s: %s (SQLSTATE %s)', tg_tag, sqlerrm, sqlstate));
        END;
    END IF;
    IF busy_table IS NOT NULL THEN
        RAISE lock_not_available USING MESSAGE = format('slipstream could not reset the replica identity of table %s', busy_table),
            DETAIL = 'The table is in use, and the publication would reject its updates under REPLICA IDENTITY FULL.',
            HINT = 'Retry, or run LOCK TABLE first in the same transaction.';
    ELSIF tg_tag ~ 'PUBLICATION|SUBSCRIPTION|DEFAULT PRIVILEGES' THEN
        RETURN;
    END IF;
    BEGIN
        IF tg_event = 'ddl_command_end' AND tg_tag IN ('CREATE INDEX', 'REINDEX') THEN
            released_tables := ARRAY(SELECT jsonb_array_elements_text(slipstream.read_catalogs('slipstream.inspect_released_tables()'))::oid);
            IF NOT slipstream.lock_released_tables(released_tables) THEN
                RETURN;
            END IF;
        END IF;
        PERFORM slipstream.publish_first_command(tg_event, tg_tag) WHERE tg_event <> 'table_rewrite';
        SELECT * INTO snapshot, entries, relations, types, rechecked_tables, excluded_tables
        FROM jsonb_to_record(slipstream.read_catalogs(format('slipstream.inspect_event(%L, %L)', tg_event, tg_tag)))
            AS result(snapshot pg_snapshot, entries jsonb[], relations oid[], types oid[], rechecked_tables oid[], excluded_tables oid[]);
        IF tg_event = 'table_rewrite' THEN -- It fires for each partition.
            PERFORM slipstream.emit_payload(snapshot, entries);
            RETURN;
        END IF;
        PERFORM slipstream.set_published(oid, false) FROM unnest(excluded_tables) oid;
        whole_relations := relations;
        IF tg_tag = 'ALTER TABLE' AND cardinality(relations) > 2 THEN
            whole_relations := ARRAY(SELECT unnest(relations) EXCEPT SELECT jsonb_array_elements_text(
                slipstream.read_catalogs(format('slipstream.inspect_partition_parts(%L, %L)', tg_event, relations)))::oid ORDER BY 1);
        END IF;
        IF (relations <> '{}' OR entries <> '{}' AND tg_event = 'ddl_command_end') AND tg_tag !~ 'EXTENSION|GRANT|REVOKE' THEN
            PERFORM slipstream.emit_payload(snapshot, ARRAY(SELECT jsonb_array_elements(
                slipstream.read_catalogs(format('slipstream.inspect_unreported_relations(%L, %L, %L)', tg_event, tg_tag, whole_relations)))));
        END IF;
        IF cardinality(relations) > 0 THEN
            PERFORM slipstream.update_replica_identities(tg_tag, whole_relations);
        END IF;
        IF cardinality(relations || types) > 0 THEN
            SELECT * INTO inspected FROM jsonb_to_record(slipstream.read_catalogs(
                    format('slipstream.inspect_relations(%L, %L, %L)', relations, whole_relations, types)))
                AS result(entries jsonb[], tables oid[], enums oid[], type_users oid[]);
            PERFORM slipstream.schedule_wait_for_type_users(inspected.type_users, inspected.enums);
            entries := entries || inspected.entries;
            rechecked_tables := rechecked_tables || inspected.tables;
        END IF;
        IF cardinality(rechecked_tables) > 0 THEN
            entries := entries || ARRAY(SELECT slipstream.recheck_tables(rechecked_tables, relations));
        END IF;
        IF tg_tag IN ('CREATE MATERIALIZED VIEW', 'REFRESH MATERIALIZED VIEW') THEN
            SELECT * INTO refresh_entries, exclusive_views FROM jsonb_to_record(slipstream.read_catalogs('slipstream.inspect_refresh()'))
                AS result(entries jsonb[], exclusive_views oid[]);
            IF exclusive_views = '{}' THEN -- The WAL source omits this payload.
                PERFORM slipstream.emit_payload(snapshot, refresh_entries);
            ELSE
                entries := refresh_entries || entries;
            END IF;
        END IF;
        PERFORM slipstream.emit_payload(snapshot, slipstream.complete_entries(ARRAY(SELECT entry FROM unnest(entries) entry WHERE entry ->> 'class' <> 'audit')));
        -- These must hold at the commit, so their snapshot includes every transaction.
        PERFORM slipstream.emit_payload('9223372036854775807:9223372036854775807:', slipstream.complete_entries(array_agg(entry)))
        FROM unnest(entries) entry WHERE entry ->> 'class' = 'audit' HAVING count(*) > 0;
        IF exclusive_views <> '{}' THEN
            PERFORM slipstream.log_deleted_rows(exclusive_views[1]);
        END IF;
        IF tg_event = 'ddl_command_end' AND tg_tag = 'DROP INDEX' THEN
            PERFORM slipstream.close_index_drop_cursor();
        END IF;
    EXCEPTION WHEN OTHERS THEN
        IF sqlstate IN ('55P03', '40P01') AND released_tables <> '{}' THEN -- A command that waited for this one has a table by now.
            PERFORM slipstream.defer_indexes(released_tables);
        ELSE
            PERFORM slipstream.handle_capture_failure(tg_event, tg_tag, snapshot, relations, format('%s: %s (SQLSTATE %s)', tg_tag, sqlerrm, sqlstate));
        END IF;
    END;
END $$;
