-- Capture must not make a user's statement the victim of a deadlock (journal/decisions/capture/concurrent-ddl.md). PostgreSQL fails the backend
-- that finds a cycle of lock waits, and a backend looks twice: when it joins a lock's queue, for a waiter in that queue that
-- it blocks, and deadlock_timeout later, for any cycle. A backend that polls is in no queue, and so in no cycle.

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

-- The modes of pg_locks that block all that the given mode of LOCK TABLE does. NULL stands for all modes.
CREATE OR REPLACE FUNCTION slipstream.list_covering_modes(mode text) RETURNS text[] LANGUAGE sql IMMUTABLE AS $$
    SELECT CASE WHEN mode <> 'ACCESS SHARE' THEN '{ShareRowExclusiveLock,ExclusiveLock,AccessExclusiveLock}'::text[]
        || CASE mode WHEN 'SHARE' THEN '{ShareLock}'::text[] WHEN 'SHARE UPDATE EXCLUSIVE' THEN '{ShareUpdateExclusiveLock}' END END
$$;

-- LOCK TABLE, which waits in the lock's queue for at most queue_timeout. Returns whether the transaction has the lock.
CREATE OR REPLACE FUNCTION slipstream.try_lock_table(table_oid oid, mode text, queue_timeout interval) RETURNS boolean
LANGUAGE plpgsql SET lock_timeout = '700ms' AS $$
BEGIN
    PERFORM set_config('lock_timeout', greatest(1, 1000 * extract(epoch FROM queue_timeout))::integer::text, true);
    EXECUTE format('LOCK TABLE ONLY %s IN %s MODE %s', table_oid::regclass, mode, CASE WHEN queue_timeout <= '0' THEN 'NOWAIT' END);
    RETURN true;
EXCEPTION WHEN lock_not_available OR deadlock_detected THEN
    -- Before version 17, NOWAIT also fails because of a waiter that this transaction blocks.
    RETURN slipstream.filter_locked_relations(ARRAY[table_oid], slipstream.list_covering_modes(mode)) <> '{}';
END $$;

-- The shortest deadlock_timeout that a new session of this database can have.
CREATE OR REPLACE FUNCTION slipstream.get_deadlock_timeout() RETURNS interval LANGUAGE sql STABLE AS $$
    SELECT min((value || CASE WHEN value ~ '[0-9.]\s*$' THEN 'ms' ELSE '' END)::interval) FROM (
        SELECT reset_val FROM pg_settings WHERE name = 'deadlock_timeout'
        UNION ALL SELECT split_part(setting, '=', 2) FROM pg_db_role_setting, unnest(setconfig) setting
            WHERE setting LIKE 'deadlock\_timeout=%' AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))) s(value)
$$;

-- For how long this transaction can wait in the table's queue before another backend can run its deadlock check. That is
-- unknown for a backend that has already waited for some time, because its session can have any deadlock_timeout.
CREATE OR REPLACE FUNCTION slipstream.get_safe_queue_timeout(table_oid oid) RETURNS interval LANGUAGE plpgsql STABLE AS $$
DECLARE
    timeout interval := slipstream.get_deadlock_timeout() / 4;
    database_oid oid := (SELECT oid FROM pg_database WHERE datname = current_database());
BEGIN
    RETURN CASE WHEN EXISTS (SELECT FROM pg_locks GROUP BY pid
        HAVING bool_or(pid = pg_backend_pid() AND relation = table_oid AND locktype = 'relation')
            -- A backend that only waits for an advisory lock, as in a leader election, blocks no other.
            OR min(waitstart) < clock_timestamp() - least(timeout, '20 ms') AND bool_or(database = database_oid AND (granted OR locktype <> 'advisory')))
        THEN interval '0' ELSE timeout END;
END $$;

-- LOCK TABLE, which raises lock_not_available after timeout. Only the queue gets a lock on a table that always has a writer.
-- wait_method is one of these:
--   'poll'            never joins the queue.
--   'queue'           is for a transaction that holds no lock that a user needs. PostgreSQL resolves a cycle through it by reordering the queue.
--   'queue if safe'   polls while get_safe_queue_timeout is zero.
CREATE OR REPLACE FUNCTION slipstream.lock_table(table_oid oid, mode text, timeout interval, wait_method text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    deadline timestamptz := clock_timestamp() + timeout;
    queue_timeout interval := '0';
BEGIN
    WHILE NOT slipstream.try_lock_table(table_oid, mode, least(queue_timeout, deadline - clock_timestamp())) LOOP
        IF clock_timestamp() >= deadline THEN
            RAISE lock_not_available USING MESSAGE = format('another transaction kept table %s locked for %s', table_oid::regclass, timeout);
        END IF;
        queue_timeout := CASE wait_method WHEN 'poll' THEN interval '0' WHEN 'queue' THEN timeout
            WHEN 'queue if safe' THEN slipstream.get_safe_queue_timeout(table_oid) END;
        IF queue_timeout = '0' THEN
            PERFORM pg_sleep(0.002);
        END IF;
    END LOOP;
END $$;

-- Deparsing locks relations, and has no NOWAIT. This takes its locks first, or raises lock_not_available.
CREATE OR REPLACE FUNCTION slipstream.lock_for_deparsing(oids oid[]) RETURNS void LANGUAGE plpgsql STABLE AS $$
DECLARE
    relation_oid oid;
    kind "char";
    is_available boolean;
BEGIN
    FOR relation_oid, kind IN SELECT oid, relkind FROM pg_class WHERE oid = ANY (oids) LOOP
        BEGIN
            -- LOCK TABLE rejects the other kinds, or would also lock the tables of a view.
            is_available := CASE WHEN kind IN ('r', 'p') THEN slipstream.try_lock_table(relation_oid, 'ACCESS SHARE', '0') END;
        EXCEPTION WHEN insufficient_privilege OR undefined_table OR invalid_schema_name OR syntax_error THEN
            is_available := NULL; -- A table that has just been dropped has its OID as its name, which is the syntax error.
        END;
        IF is_available IS NULL THEN
            SELECT bool_or(pid = pg_backend_pid()) OR NOT bool_or(mode = 'AccessExclusiveLock') INTO is_available FROM pg_locks
            WHERE locktype = 'relation' AND relation = relation_oid AND database = (SELECT oid FROM pg_database WHERE datname = current_database());
        END IF;
        IF NOT is_available THEN
            RAISE lock_not_available USING MESSAGE = format('another transaction has locked relation %s', relation_oid::regclass);
        END IF;
    END LOOP;
END $$;
