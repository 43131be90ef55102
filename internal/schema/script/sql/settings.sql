-- Which parameters of the primary's server configuration a replica follows. The primary and the store both have these functions.

-- These are followed even at their default values, which depend on the version and on the configuration of the store.
CREATE OR REPLACE FUNCTION slipstream.is_result_setting(name text) RETURNS boolean LANGUAGE sql IMMUTABLE AS $$
    SELECT lower(name) = ANY ('{/* result settings */}'::text[])
$$;

-- Whether a reader's session can have the primary's value. context is NULL for a parameter that pg_settings lacks.
CREATE OR REPLACE FUNCTION slipstream.is_reader_setting(name text, context text) RETURNS boolean LANGUAGE sql IMMUTABLE AS $$
    SELECT CASE WHEN context IS NULL
        -- A library that is not loaded yet would run programs or open files because of these, and the first two are the gateway's.
        THEN name LIKE '%.%' AND name !~* '^(slipstream_(store|gateway)\.|plperl\.on_|pltclu?\.start_proc|postgis\.(enable_outdb|gdal))'
        ELSE (context = 'user' OR lower(name) IN ('plpgsql.variable_conflict', 'event_triggers'))
            AND name !~* '^(default_transaction_\w*|transaction_(isolation|read_only|deferrable)|\w*(tablespace|preload)\w*)$' END
$$;

-- The other parameters describe the primary's machine, its writes or its log.
CREATE OR REPLACE FUNCTION slipstream.is_followed_server_setting(name text, context text, category text) RETURNS boolean LANGUAGE sql IMMUTABLE AS $$
    SELECT slipstream.is_reader_setting(name, context) AND (slipstream.is_result_setting(name) OR name LIKE '%.%'
        OR category LIKE 'Query Tuning%' AND name <> 'effective_cache_size'
        OR name IN ('work_mem', 'hash_mem_multiplier', 'max_parallel_workers_per_gather', 'parallel_leader_participation',
            'statement_timeout', 'lock_timeout', 'transaction_timeout', 'idle_in_transaction_session_timeout', 'idle_session_timeout',
            'client_encoding', 'client_min_messages', 'event_triggers'))
$$;

-- The library versions of the database's collation and of the others that definitions use, by name.
CREATE OR REPLACE FUNCTION slipstream.list_collation_versions() RETURNS jsonb LANGUAGE plpgsql STABLE /* fixed settings */ AS $$
BEGIN
    RETURN (WITH RECURSIVE used(oid) AS (SELECT 0::oid UNION ALL
            SELECT (SELECT min(refobjid) FROM pg_depend WHERE refclassid = 'pg_collation'::regclass AND refobjid > used.oid) FROM used WHERE oid IS NOT NULL)
        SELECT jsonb_strip_nulls(jsonb_object_agg(name, version)) FROM (
            SELECT oid::regcollation::text, collversion FROM used JOIN pg_collation USING (oid)
            UNION ALL SELECT '"default"', to_jsonb(d) ->> 'datcollversion' FROM pg_database d WHERE datname = current_database()) c(name, version));
END $$;
