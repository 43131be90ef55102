-- The catalog rows of what set-up has created: (name, catalog, oid, row_xmin, definition). Rows with one name belong to one object.
-- A definition covers all that capture depends on, and ignores what GRANT, VACUUM FULL and the like change. That of an event trigger
-- or of the publication has the row version too, because a change of them that was undone since can have lost commits.
-- This is a plain query, so that replacing a function cannot alter it. It reads no row of a user's object.
SELECT 'schema slipstream' AS name, tableoid AS catalog, oid, xmin AS row_xmin, oid::text AS definition FROM pg_namespace WHERE nspname = 'slipstream'
UNION ALL
SELECT format('event trigger %I', evtname), tableoid, oid, xmin, concat_ws(' ', oid, xmin) FROM pg_event_trigger WHERE starts_with(evtname, '0_slipstream_')
UNION ALL
SELECT 'publication slipstream', tableoid, oid, xmin, concat_ws(' ', oid, xmin) FROM pg_publication WHERE pubname = 'slipstream'
UNION ALL
-- Relays of earlier releases compare their own result with the recorded one, so intact staging publications add no row.
SELECT 'publication slipstream', tableoid, tableoid, '1', 'staging' FROM slipstream.capture_state s WHERE to_jsonb(s) ->> 'staging_versions' <> (/* staging versions */)
UNION ALL
SELECT 'publication slipstream', tableoid, tableoid, '2', 'wal' FROM pg_proc
WHERE proname = 'create_wal_publication' AND pronamespace = to_regnamespace('slipstream')
  AND NOT EXISTS (SELECT FROM pg_publication WHERE pubname = '/* wal publication */')
UNION ALL
SELECT 'the publication of table ' || prrelid::regclass, tableoid, oid, xmin, concat_ws(' ', oid, xmin) FROM pg_publication_rel
WHERE prrelid IN ('slipstream.heartbeat'::regclass, 'slipstream.schema_change'::regclass)
  AND prpubid = (SELECT oid FROM pg_publication WHERE pubname = 'slipstream')
UNION ALL
SELECT 'function ' || p.oid::regprocedure, tableoid, p.oid, xmin, encode(sha256(textsend(ROW(p.oid, prosrc, prolang, prosecdef, proconfig, provolatile,
    proisstrict, (SELECT oid FROM pg_roles WHERE oid = proowner AND NOT rolsuper), has_function_privilege(proowner, p.oid, 'EXECUTE'))::text)), 'base64')
FROM pg_proc p WHERE p.oid = ANY (ARRAY(SELECT objid FROM pg_depend
    WHERE refclassid = 'pg_namespace'::regclass AND refobjid = to_regnamespace('slipstream') OFFSET 0)) AND pronamespace = to_regnamespace('slipstream')
UNION ALL
SELECT 'table ' || c.oid::regclass, tableoid, c.oid, xmin, encode(sha256(textsend(ROW(c.oid, relkind, relpersistence, relreplident, relrowsecurity,
    relispartition, (SELECT oid FROM pg_roles WHERE oid = relowner AND NOT rolsuper),
    ARRAY(SELECT has_table_privilege(relowner, c.oid, privilege) FROM unnest('{SELECT,INSERT,UPDATE,DELETE}'::text[]) privilege),
    ARRAY(SELECT ROW(attname, atttypid, atttypmod, attnotnull, atthasdef) FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 ORDER BY attnum),
    ARRAY(SELECT conname FROM pg_constraint WHERE conrelid = c.oid ORDER BY 1),
    ARRAY(SELECT rulename FROM pg_rewrite WHERE ev_class = c.oid ORDER BY 1))::text)), 'base64')
FROM pg_class c WHERE c.oid = ANY ('{/* installed tables */}'::regclass[]::oid[])
UNION ALL
SELECT 'table ' || tgrelid::regclass, tableoid, oid, xmin, concat_ws(' ', oid, tgname, tgenabled, tgfoid, tgtype, tgdeferrable) FROM pg_trigger
WHERE tgrelid = ANY ('{/* installed tables */}'::regclass[]::oid[])
  AND (tgname, tgtype) <> ('repack_trigger', 29) -- pg_repack adds this AFTER trigger for a while, which can change no row.
UNION ALL
SELECT 'table slipstream.capture_state', tableoid, tableoid, '0', 'one row' FROM slipstream.capture_state
