-- Precedes a request for the exclusive locks of Slipstream's tables. While that waited, a worker of pg_dump --jobs would fail on its NOWAIT.
-- Only a dump reads commit_call.
IF EXISTS (SELECT FROM pg_catalog.pg_locks WHERE locktype = 'relation' AND mode = 'AccessShareLock' AND pid <> pg_catalog.pg_backend_pid()
    AND relation = (SELECT c.oid FROM pg_catalog.pg_class c WHERE relname = 'commit_call' AND relnamespace = pg_catalog.to_regnamespace('slipstream'))
    AND database = (SELECT oid FROM pg_catalog.pg_database WHERE datname = pg_catalog.current_database()))
THEN
    RAISE lock_not_available USING MESSAGE = 'a dump has locked the tables of schema slipstream; retry when it has ended';
END IF;
