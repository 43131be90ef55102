-- For each table in $1 whose replica identity is not its owner's choice: the identity that it should have, and why its primary key is
-- of no use. $2 says whether Slipstream may set FULL. This is a plain query, so that it also runs before set-up and in teardown.
SELECT c.oid, c.relreplident AS present, CASE
    -- A publication of the user's rejects updates without an identity, and under FULL it can reject those that a key allows.
    WHEN NOT key.is_valid AND c.relreplident = 'f' AND foreign_publication.has_table THEN 'f'
    WHEN key.is_valid AND foreign_publication.rejects_full THEN 'd'
    WHEN $2 AND c.oid = ANY (ARRAY(
        SELECT oid FROM (/* eligibility under FULL */) e WHERE reason IS NULL OR cause = 'wrong_publication')) THEN
        CASE WHEN under_default.reason IS NULL OR under_default.cause = 'wrong_publication' THEN 'd' ELSE 'f' END
    ELSE 'd' END::"char" AS expected,
    under_default.reason, key.is_valid AS has_key
FROM (/* eligibility under DEFAULT */) under_default
CROSS JOIN LATERAL (SELECT oid, relkind, relreplident FROM pg_catalog.pg_class WHERE oid = under_default.oid OFFSET 0) c
CROSS JOIN LATERAL (SELECT EXISTS (
    SELECT FROM pg_catalog.pg_index WHERE indrelid = c.oid AND indisprimary AND indimmediate AND indisvalid OFFSET 0)) key(is_valid)
CROSS JOIN LATERAL (
    SELECT count(*) > 0 AS has_table, bool_or(member.has_column_list OR EXISTS (
        SELECT FROM pg_catalog.pg_attribute WHERE attrelid = c.oid AND NOT attisdropped
            AND (attgenerated = 'v' OR attgenerated = 's' AND to_jsonb(p) ->> 'pubgencols' <> 's') OFFSET 0)) AS rejects_full
    FROM pg_catalog.pg_publication p,
        LATERAL (SELECT c.oid || ARRAY(SELECT relid::oid FROM pg_catalog.pg_partition_ancestors(c.oid)) OFFSET 0) lineage(oids),
        LATERAL (SELECT count(*) > 0, bool_or(to_jsonb(r) ->> 'prattrs' IS NOT NULL) FROM pg_catalog.pg_publication_rel r
            WHERE prrelid = ANY (lineage.oids) AND prpubid = p.oid) member(is_listed, has_column_list)
    WHERE pubname <> ALL ('{/* publications */}') AND (pubupdate OR pubdelete) AND (puballtables OR member.is_listed OR EXISTS (
        -- Version 14 lacks the catalog, so this reads the dependencies of its rows.
        SELECT FROM pg_catalog.pg_depend d, LATERAL (
            SELECT refobjid FROM pg_catalog.pg_depend WHERE classid = d.classid AND objid = d.objid OFFSET 0) listed(schema_oid)
        WHERE d.refclassid = p.tableoid AND d.refobjid = p.oid AND d.classid = to_regclass('pg_catalog.pg_publication_namespace')
          AND schema_oid = ANY (ARRAY(SELECT relnamespace FROM pg_catalog.pg_class WHERE oid = ANY (lineage.oids)))))) foreign_publication
WHERE c.relkind = 'r' AND (c.relreplident = 'd' OR c.relreplident = 'f' AND EXISTS (
    SELECT FROM pg_catalog.pg_description WHERE objoid = c.oid AND /* is identity marker */ OFFSET 0))
