-- Commands with CONCURRENTLY commit a first transaction, long before ddl_command_end fires.

-- The first transaction of DETACH PARTITION CONCURRENTLY hides the partition from its parent.
CREATE OR REPLACE FUNCTION slipstream.prepare_detach() RETURNS void LANGUAGE plpgsql /* fixed settings */ AS $$
BEGIN
    IF current_query() ~* 'DETACH.*CONCURRENTLY' AND current_setting('transaction_read_only') = 'off' THEN
        PERFORM slipstream.schedule_commit_call('slipstream.capture_pending_detaches()', 0);
    END IF;
END $$;

CREATE OR REPLACE FUNCTION slipstream.capture_pending_detaches() RETURNS void LANGUAGE sql AS $$
    SELECT slipstream.emit_payload(pg_current_snapshot(), ARRAY(
        SELECT slipstream.make_entry('drop', 'link', inhrelid, inhparent::bigint, inhparent, '{}')
        FROM pg_inherits WHERE inhdetachpending AND slipstream.is_own(xmin)))
$$;

-- The first transaction of DROP INDEX CONCURRENTLY can remove a table's replica identity, and from
-- then on UPDATE and DELETE fail while the table is published. The command must be the first to
-- write in its transaction, so its trigger cannot unpublish the table. It asks a relay to do so,
-- with shared advisory locks on (this class, the table's OID) and, as a flag, on (this class, 0).
CREATE OR REPLACE FUNCTION slipstream.get_request_lock_class() RETURNS integer LANGUAGE sql IMMUTABLE AS 'SELECT 1936484721';

CREATE OR REPLACE FUNCTION slipstream.prepare_index_drop(user_search_path text) RETURNS void LANGUAGE plpgsql /* fixed settings */ AS $$
DECLARE
    deadline timestamptz := clock_timestamp() + interval '10 s';
    table_oid oid;
BEGIN
    IF current_query() !~* 'CONCURRENTLY' THEN
        RETURN;
    END IF;
    BEGIN
        SELECT c.oid INTO table_oid
        FROM regexp_replace(current_query(), '("[^"]*")|--[^\n]*|/\*(?:[^*]|\*+[^*/])*\*+/', ' \1', 'g') statement,
            regexp_match(statement, '^[\s;]*DROP\s+INDEX\s+CONCURRENTLY\s+(?:IF\s+EXISTS\s+)?(.*[^\s;])', 'i') parts,
            -- Removing comments puts a space before each quoted part, also between two adjacent quotes.
            slipstream.resolve_relation(replace(regexp_replace(parts[1], '\s+RESTRICT$', '', 'i'), '" "', '""'), user_search_path) index_oid,
            pg_index JOIN pg_class c ON c.oid = indrelid
        WHERE indexrelid = index_oid AND indisreplident AND relreplident = 'i' AND pg_has_role(session_user, relowner, 'MEMBER')
          AND NOT EXISTS (SELECT FROM pg_constraint WHERE conindid = index_oid); -- PostgreSQL would reject the command.
    EXCEPTION WHEN OTHERS THEN
        RAISE LOG 'slipstream could not prepare for DROP INDEX: %', sqlerrm;
    END;
    IF table_oid IS NULL THEN
        RETURN;
    END IF;
    PERFORM pg_advisory_xact_lock_shared(slipstream.get_request_lock_class(), table_oid::integer);
    PERFORM pg_advisory_xact_lock_shared(slipstream.get_request_lock_class(), 0);
    LOOP
        BEGIN
            EXIT WHEN NOT slipstream.is_published(table_oid);
            RAISE SQLSTATE 'SS001'; -- Rolling back releases the check's lock, which would block the relay.
        EXCEPTION WHEN SQLSTATE 'SS001' THEN
            PERFORM pg_sleep(0.02);
        END;
        IF clock_timestamp() > deadline THEN
            RAISE object_not_in_prerequisite_state USING
                MESSAGE = format('no Slipstream relay unpublished table %s within 10 s', table_oid::regclass),
                DETAIL = 'Dropping its replica identity index concurrently would make UPDATE and DELETE on it fail.',
                HINT = 'Start a relay, change the table''s REPLICA IDENTITY first, or omit CONCURRENTLY.';
        END IF;
    END LOOP;
END $$;

-- The published tables that a session of their owner asks to have unpublished.
CREATE OR REPLACE FUNCTION slipstream.list_unpublish_requests() RETURNS oid[] LANGUAGE plpgsql AS $$
BEGIN
    IF pg_try_advisory_xact_lock(slipstream.get_request_lock_class(), 0) THEN
        RETURN '{}';
    END IF;
    RETURN ARRAY(SELECT DISTINCT c.oid FROM pg_locks l JOIN pg_stat_activity a USING (pid) JOIN pg_class c ON c.oid = l.objid
        WHERE locktype = 'advisory' AND classid = slipstream.get_request_lock_class()::oid AND objsubid = 2 AND mode = 'ShareLock'
          AND datname = current_database() AND relreplident = 'i' AND pg_has_role(usesysid, relowner, 'MEMBER') AND slipstream.is_published(c.oid));
END $$;

-- The timeout exceeds the default deadlock_timeout, after which a blocking autovacuum is canceled.
-- So the transaction must hold no lock that a user needs, and from its second table on it does not wait.
CREATE OR REPLACE FUNCTION slipstream.unpublish_requested_tables(oids oid[]) RETURNS SETOF jsonb LANGUAGE plpgsql AS $$
DECLARE
    timeout interval := '1500 ms';
    table_oid oid;
BEGIN
    FOREACH table_oid IN ARRAY oids LOOP
        BEGIN
            PERFORM slipstream.lock_table(table_oid, 'SHARE UPDATE EXCLUSIVE', timeout, 'queue');
            RETURN NEXT slipstream.defer_table(table_oid);
            timeout := '0';
        EXCEPTION WHEN lock_not_available OR deadlock_detected OR insufficient_privilege THEN
            NULL;
        END;
    END LOOP;
END $$;
