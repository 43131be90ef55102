-- The extensions whose library the primary preloads, so that they can have hooks.
WITH passive(names) AS MATERIALIZED (/* passive extensions */),
library(name) AS MATERIALIZED (
    SELECT name FROM passive, regexp_split_to_table(concat_ws(',', CASE WHEN pg_catalog.pg_has_role('pg_read_all_settings', 'USAGE')
            THEN concat_ws(',', current_setting('shared_preload_libraries'), current_setting('session_preload_libraries'))
            -- Other roles see which libraries are loaded only by their parameters.
            ELSE (SELECT string_agg(DISTINCT substring(name FROM '^(.*?)\.'), ',') FROM pg_catalog.pg_settings) END,
            (SELECT string_agg(substring(setting FROM '^session_preload_libraries=(.*)'), ',')
                FROM pg_catalog.pg_db_role_setting, unnest(setconfig) setting)), ',') path,
        regexp_replace(btrim(path, E' \t"'), '^.*/|\.so$', '', 'g') name
    WHERE name <> '' AND name <> ALL (names))
SELECT e.oid, extname FROM pg_catalog.pg_extension e, passive
WHERE EXISTS (TABLE library) AND e.oid >= 16384 AND extname <> ALL (names) AND (extname IN (TABLE library) OR EXISTS (
    SELECT FROM (SELECT * FROM pg_catalog.pg_depend WHERE refclassid = e.tableoid AND refobjid = e.oid OFFSET 0) d
    WHERE classid = 'pg_catalog.pg_proc'::regclass AND deptype = 'e'
      AND (SELECT regexp_replace(probin, '^.*/|\.so$', '', 'g') FROM pg_catalog.pg_proc WHERE oid = objid) IN (TABLE library)))
