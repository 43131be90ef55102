-- DROP STATISTICS takes no lock that a planner waits for, and one that has already listed its table's statistics objects
-- fails if it cannot look one up. So a guard first leaves its table, and keeps its row until those transactions have ended.

-- Moves the guard, if it exists, to a relation on which no statement is planned.
CREATE OR REPLACE FUNCTION slipstream.retire_guard(guard_name name) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    guard pg_statistic_ext;
BEGIN
    SELECT * INTO guard FROM pg_statistic_ext WHERE stxname = guard_name AND stxnamespace = 'pg_catalog'::regnamespace;
    IF NOT FOUND THEN
        RETURN;
    END IF;
    EXECUTE format('DROP STATISTICS pg_catalog.%I', guard_name);
    guard.stxname := format('slipstream_retired_%s', guard.oid);
    guard.stxrelid := (SELECT reltoastrelid FROM pg_class WHERE oid = 'slipstream.object'::regclass);
    INSERT INTO pg_statistic_ext SELECT guard.*;
    IF current_setting('server_version_num')::int < 150000 THEN -- Its planner also needs this row.
        INSERT INTO pg_statistic_ext_data (stxoid) VALUES (guard.oid);
    END IF;
END $$;

-- A first call, which follows the commit of retire_guard, appends the time in seconds to the name. A later one deletes the row.
CREATE OR REPLACE FUNCTION slipstream.delete_retired_guards() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    retired oid[] := ARRAY(SELECT oid FROM pg_statistic_ext WHERE stxname >= 'slipstream_retired_' AND stxname < 'slipstream_retired`'
        AND stxnamespace = 'pg_catalog'::regnamespace);
BEGIN
    IF retired = '{}' THEN
        RETURN;
    END IF;
    WITH deleted AS (DELETE FROM pg_statistic_ext WHERE oid = ANY (retired) AND nullif(split_part(stxname, '_', 4), '')::numeric
        < (SELECT extract(epoch FROM coalesce(min(xact_start), now())) FROM pg_stat_get_activity(NULL)) RETURNING oid)
    DELETE FROM pg_statistic_ext_data WHERE stxoid = ANY (ARRAY(TABLE deleted));
    UPDATE pg_statistic_ext SET stxname = format('%s_%s', stxname, extract(epoch FROM clock_timestamp()))
    WHERE oid = ANY (retired) AND split_part(stxname, '_', 4) = '';
END $$;
