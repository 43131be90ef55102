-- Runs a function at the end of the user's transaction, after the user's deferred triggers, so that the transaction
-- waits for nothing while it holds the function's locks. A deferred trigger alone does not achieve that: it fires in the order
-- of its event, and SET CONSTRAINTS ALL IMMEDIATE fires it early. So the trigger queues its event again for several rounds.

-- It never has a committed row.
CREATE UNLOGGED TABLE IF NOT EXISTS slipstream.commit_call (
    function_call text NOT NULL CHECK (slipstream.require_capture_role()),
    round integer NOT NULL,
    trigger_depth integer NOT NULL
);

-- function_call is the SQL text of a call. Other scripts pass round 0.
CREATE OR REPLACE FUNCTION slipstream.schedule_commit_call(function_call text, round integer) RETURNS void
LANGUAGE plpgsql SET enable_seqscan = off SET enable_tidscan = on AS $$
DECLARE
    inserted tid;
BEGIN
    INSERT INTO slipstream.commit_call VALUES (function_call, round, pg_trigger_depth()) RETURNING ctid INTO inserted;
    DELETE FROM slipstream.commit_call WHERE ctid = inserted;
END $$;

-- Whether a scheduled call may be running for PREPARE TRANSACTION, which keeps the call's locks for any time.
CREATE OR REPLACE FUNCTION slipstream.is_being_prepared() RETURNS boolean LANGUAGE sql AS $$
    SELECT slipstream.matches_query('prepare', '\mPREPARE(\s|/\*.*\*/|--[^\n]*\n)+TRANSACTION\M')
$$;

CREATE OR REPLACE FUNCTION slipstream.run_commit_call() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER /* fixed settings */ AS $$
DECLARE
    -- Each round lets one more generation of triggers go first: those that an earlier deferred trigger has queued.
    last_round constant integer := 16;
BEGIN
    IF current_setting('transaction_read_only')::boolean THEN -- It cannot queue an event.
        EXECUTE 'SELECT ' || OLD.function_call;
    ELSIF OLD.round > 0 AND pg_trigger_depth() > OLD.trigger_depth THEN -- It fired inside the previous round, so it is not deferred.
        SET CONSTRAINTS slipstream.run_commit_call DEFERRED;
        PERFORM slipstream.schedule_commit_call(OLD.function_call, 0);
    ELSIF OLD.round < last_round THEN
        PERFORM slipstream.schedule_commit_call(OLD.function_call, OLD.round + 1);
    ELSE
        EXECUTE 'SELECT ' || OLD.function_call;
    END IF;
    RETURN NULL;
END $$;

DO $$
BEGIN
    IF NOT EXISTS (SELECT FROM pg_catalog.pg_trigger WHERE tgrelid = 'slipstream.commit_call'::pg_catalog.regclass AND tgname = 'run_commit_call') THEN
        CREATE CONSTRAINT TRIGGER run_commit_call AFTER DELETE ON slipstream.commit_call
            DEFERRABLE INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION slipstream.run_commit_call();
    END IF;
END $$;
