-- Capture must not make a user's statement the victim of a deadlock. PostgreSQL fails the backend that finds a cycle
-- of lock waits, and a backend looks twice: when it joins a lock's queue, for a waiter in that queue that it blocks, and
-- deadlock_timeout later, for any cycle. So capture is in no queue at a time when either check could find it.

CREATE OR REPLACE FUNCTION slipstream.get_deadlock_timeout() RETURNS interval LANGUAGE sql STABLE AS $$
    SELECT current_setting('deadlock_timeout')::interval
$$;

-- Whether a waiting backend can run its deadlock check within a quarter of deadlock_timeout. The bounds allow for late timers.
CREATE OR REPLACE FUNCTION slipstream.is_deadlock_check_due() RETURNS boolean LANGUAGE sql STABLE AS $$
    SELECT EXISTS (SELECT FROM pg_locks
        WHERE clock_timestamp() - waitstart BETWEEN slipstream.get_deadlock_timeout() / 2 AND slipstream.get_deadlock_timeout() * 2)
$$;

-- The relations that this transaction has created, or has locked in one of the modes. NULL stands for all modes.
CREATE OR REPLACE FUNCTION slipstream.filter_locked_relations(oids oid[], modes text[]) RETURNS oid[] LANGUAGE plpgsql STABLE AS $$
DECLARE
    created oid[] := ARRAY(SELECT attrelid FROM pg_attribute WHERE attrelid = ANY (oids) AND attnum = -1 AND slipstream.is_own(xmin));
BEGIN
    IF oids <@ created THEN -- Reading pg_locks takes long in a transaction that creates many tables.
        RETURN created;
    END IF;
    RETURN ARRAY(SELECT unnest(created) UNION SELECT relation FROM pg_locks
        WHERE pid = pg_backend_pid() AND locktype = 'relation' AND relation = ANY (oids) AND (modes IS NULL OR mode = ANY (modes)));
END $$;

-- LOCK TABLE, which raises lock_not_available after timeout. It polls while waiting in the queue is unsafe.
CREATE OR REPLACE FUNCTION slipstream.lock_table(table_oid oid, mode text, timeout interval) RETURNS void
LANGUAGE plpgsql SET lock_timeout = '700ms' AS $$
DECLARE
    deadline timestamptz := clock_timestamp() + timeout;
    can_queue boolean := false;
BEGIN
    LOOP
        BEGIN
            PERFORM set_config('lock_timeout', greatest(1, CASE WHEN can_queue THEN 1000 * extract(epoch FROM
                least(deadline - clock_timestamp(), slipstream.get_deadlock_timeout() / 4)) END)::integer::text, true);
            EXECUTE format('LOCK TABLE ONLY %s IN %s MODE %s', table_oid::regclass, mode, CASE WHEN NOT can_queue THEN 'NOWAIT' END);
            RETURN;
        EXCEPTION WHEN lock_not_available OR deadlock_detected THEN
            IF clock_timestamp() >= deadline THEN
                RAISE;
            END IF;
        END;
        can_queue := slipstream.filter_locked_relations(ARRAY[table_oid], NULL) = '{}' AND NOT slipstream.is_deadlock_check_due();
        IF NOT can_queue THEN
            PERFORM pg_sleep(0.005);
        END IF;
    END LOOP;
END $$;
