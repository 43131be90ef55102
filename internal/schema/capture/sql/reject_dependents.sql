-- A PL/pgSQL block that fails if a CASCADE from set-up's tables and functions would drop a user's object or column.
DECLARE
    dependent_names text;
BEGIN
    WITH RECURSIVE own(classid, objid) AS (
        SELECT 'pg_catalog.pg_class'::pg_catalog.regclass::pg_catalog.oid, pg_catalog.to_regclass(name)::pg_catalog.oid
            FROM pg_catalog.unnest('{/* installed tables */, information_schema.slipstream_host_rules}'::pg_catalog.text[]) name
        UNION SELECT tableoid, oid FROM pg_catalog.pg_proc
            WHERE pronamespace = pg_catalog.to_regnamespace('slipstream') AND proname = ANY ('{/* installed functions */, /* earlier functions */}')
        -- A table of set-up that a user has renamed or moved stays, and loses only what guarded it.
        UNION SELECT t.tableoid, t.oid FROM pg_catalog.pg_trigger t JOIN pg_catalog.pg_proc p ON p.oid = tgfoid
            WHERE pronamespace = pg_catalog.to_regnamespace('slipstream') AND proname = ANY ('{/* installed functions */}')
        UNION SELECT tableoid, oid FROM pg_catalog.pg_constraint WHERE conname = 'snapshot_cascade_id_fkey' OR oid IN (
            SELECT objid FROM pg_catalog.pg_depend WHERE (refclassid, refobjid) = ('pg_catalog.pg_proc'::pg_catalog.regclass, pg_catalog.to_regproc('slipstream.require_capture_role')))
        -- These are parts of those objects: row types, indexes, constraints, defaults and triggers.
        UNION SELECT d.classid, d.objid FROM own JOIN pg_catalog.pg_depend d ON (d.refclassid, d.refobjid) = (own.classid, own.objid) AND d.deptype IN ('a', 'i'))
    SELECT pg_catalog.string_agg(DISTINCT name, ', ' ORDER BY name) INTO dependent_names
    FROM own JOIN pg_catalog.pg_depend d ON (d.refclassid, d.refobjid) = (own.classid, own.objid),
        coalesce((SELECT pg_catalog.pg_describe_object('pg_catalog.pg_class'::pg_catalog.regclass, ev_class, 0) FROM pg_catalog.pg_rewrite r
            WHERE (r.tableoid, r.oid) = (d.classid, d.objid) AND rulename = '_RETURN'), pg_catalog.pg_describe_object(d.classid, d.objid, d.objsubid)) name
    WHERE (d.classid, d.objid) NOT IN (SELECT * FROM own WHERE objid IS NOT NULL) AND d.classid <> 'pg_catalog.pg_event_trigger'::pg_catalog.regclass;
    IF dependent_names IS NOT NULL THEN
        RAISE dependent_objects_still_exist USING
            MESSAGE = 'Slipstream''s tables and functions cannot be dropped, because these objects depend on them: ' || dependent_names || '; drop or change those first';
    END IF;
END;
