-- DDL works on the latest catalogs at every isolation level, but a query above READ COMMITTED reads them with its
-- transaction's snapshot: it misses rows, and sees two versions of others. read_catalogs gives capture the latest ones.
--
-- SQL has one way to a new snapshot in such a transaction. A cascading delete must find rows that were committed after the
-- transaction's snapshot, so it takes one, and a STABLE trigger function of the delete uses its statement's snapshot.
-- A VOLATILE function returns to the transaction's snapshot, so read_catalogs must reach STABLE functions only.

-- Neither table ever has a committed row.
CREATE UNLOGGED TABLE IF NOT EXISTS slipstream.snapshot_request (id bigint PRIMARY KEY CHECK (slipstream.require_capture_role()));
CREATE UNLOGGED TABLE IF NOT EXISTS slipstream.snapshot_cascade (
    id bigint REFERENCES slipstream.snapshot_request ON DELETE CASCADE CHECK (slipstream.require_capture_role()));

-- Retries function_call until it gets its locks, and releases them. lock_for_deparsing takes them without a wait. The 1 ms timeout
-- is for those that it cannot take, and for catalogs, which VACUUM FULL locks. The code between two attempts has no handler for it.
CREATE OR REPLACE FUNCTION slipstream.evaluate_call(function_call text) RETURNS jsonb LANGUAGE plpgsql STABLE SET lock_timeout = '700ms' AS $$
DECLARE
    deadline timestamptz;
    result jsonb;
BEGIN
    LOOP
        BEGIN
            PERFORM set_config('lock_timeout', '1ms', true);
            EXECUTE format('SELECT to_jsonb(result) FROM %s result', function_call) INTO result;
            RAISE SQLSTATE 'SS001'; -- Rolling back releases the locks.
        EXCEPTION WHEN SQLSTATE 'SS001' THEN
            RETURN result;
        WHEN lock_not_available OR deadlock_detected THEN
            deadline := coalesce(deadline, clock_timestamp() + interval '700 ms');
            IF clock_timestamp() >= deadline THEN
                RAISE;
            END IF;
        END;
        PERFORM pg_sleep(0.01);
    END LOOP;
END $$;

-- A STABLE function cannot write to a table, so settings carry the call and its result.
CREATE OR REPLACE FUNCTION slipstream.evaluate_requested_call() RETURNS trigger LANGUAGE plpgsql STABLE AS $$
BEGIN
    PERFORM set_config('slipstream.call_result', slipstream.evaluate_call(current_setting('slipstream.requested_call'))::text, true);
    RETURN NULL;
END $$;

-- Runs function_call, the SQL text of a call that returns one row, with a new snapshot.
CREATE OR REPLACE FUNCTION slipstream.read_catalogs(function_call text) RETURNS jsonb
LANGUAGE plpgsql SET enable_seqscan = off SET enable_tidscan = on AS $$
DECLARE
    is_replica_session boolean := current_setting('session_replication_role') = 'replica';
    inserted tid;
    result text;
BEGIN
    IF current_setting('transaction_isolation') IN ('read committed', 'read uncommitted') THEN
        RETURN slipstream.evaluate_call(function_call);
    END IF;
    PERFORM set_config('slipstream.requested_call', function_call, true), set_config('slipstream.call_result', '', true);
    IF is_replica_session THEN -- It disables foreign keys.
        PERFORM set_config('session_replication_role', 'origin', true);
    END IF;
    INSERT INTO slipstream.snapshot_request VALUES (pg_current_xact_id()::text::bigint) RETURNING ctid INTO inserted;
    DELETE FROM slipstream.snapshot_request WHERE ctid = inserted;
    IF is_replica_session THEN
        PERFORM set_config('session_replication_role', 'replica', true);
    END IF;
    result := current_setting('slipstream.call_result');
    IF result = '' THEN
        RAISE 'a trigger of table slipstream.snapshot_request or slipstream.snapshot_cascade is disabled';
    END IF;
    PERFORM set_config('slipstream.requested_call', '', true), set_config('slipstream.call_result', '', true);
    RETURN result::jsonb;
END $$;

DO $$
BEGIN
    IF NOT EXISTS (SELECT FROM pg_catalog.pg_trigger WHERE tgrelid = 'slipstream.snapshot_cascade'::pg_catalog.regclass AND tgname = 'evaluate_requested_call') THEN
        CREATE TRIGGER evaluate_requested_call BEFORE DELETE ON slipstream.snapshot_cascade
            FOR EACH STATEMENT EXECUTE FUNCTION slipstream.evaluate_requested_call();
    END IF;
END $$;
