-- ALTER TABLE recurses to each partition under an exclusive lock, and most of a table's description concerns its other parts than columns:
-- indexes, statistics objects, constraints, links, identity columns, triggers and its publication. This finds the partitions that need none of those.

-- Those of the command's relations that are published partitions, and of which the command has changed only columns that no part uses.
CREATE OR REPLACE FUNCTION slipstream.inspect_partition_parts(event text, relations oid[]) RETURNS oid[] LANGUAGE plpgsql STABLE AS $$
DECLARE
    first_command constant bigint := slipstream.get_first_command();
    named constant oid[] := ARRAY(SELECT objid FROM pg_event_trigger_ddl_commands());
    -- A table in another publication can have to leave it with a column.
    publications constant oid[] := ARRAY(SELECT oid FROM pg_publication
        WHERE pubname = ANY ('{/* publications */}') AND pubname <> ALL ('{/* generated publications */, /* wal publication */}'));
    partitions oid[];
BEGIN
    IF event = 'sql_drop' THEN -- Its description of a dropped part precedes the call for ddl_command_end.
        IF EXISTS (SELECT FROM pg_event_trigger_dropped_objects() WHERE object_type NOT IN ('table column', 'default value')) THEN
            RETURN '{}';
        END IF;
    END IF;
    partitions := ARRAY(SELECT c.oid FROM pg_class c
        WHERE c.oid = ANY (relations) AND c.oid <> ALL (named) AND relispartition AND relkind = 'r' AND relreplident IN ('d', 'i')
          AND EXISTS (SELECT FROM pg_publication_rel WHERE prrelid = c.oid AND prpubid::bigint = ANY (publications::bigint[]) OFFSET 0)
          AND NOT EXISTS (SELECT FROM (
                SELECT xmin, xmax, cmin FROM pg_index WHERE indrelid = c.oid
                UNION ALL SELECT r.* FROM pg_index, LATERAL (SELECT xmin, xmax, cmin FROM pg_class WHERE oid = indexrelid OFFSET 0) r WHERE indrelid = c.oid
                UNION ALL SELECT xmin, xmax, cmin FROM pg_constraint WHERE conrelid = c.oid
                UNION ALL SELECT xmin, xmax, cmin FROM pg_inherits WHERE inhrelid = c.oid
                UNION ALL SELECT xmin, xmax, cmin FROM pg_statistic_ext WHERE stxrelid = c.oid OFFSET 0) part
            WHERE slipstream.is_own_since(xmin, xmax, cmin, first_command))
          -- A reference to the whole row has no dependency on a column.
          AND NOT EXISTS (SELECT FROM pg_index WHERE indrelid = c.oid AND strpos(concat(indexprs, indpred), ':varattno 0 ') > 0 OFFSET 0)
          -- An identity column is NOT NULL, and DROP IDENTITY leaves no other sign.
          AND NOT EXISTS (SELECT FROM pg_attribute a WHERE attrelid = c.oid AND attnum > 0 AND CASE
            WHEN slipstream.is_own_since(a.xmin, a.xmax, a.cmin, first_command) THEN attgenerated <> '' OR attnotnull AND NOT atthasmissing OR attidentity <> ''
                OR EXISTS (SELECT FROM pg_depend WHERE refclassid = 'pg_class'::regclass AND refobjid = c.oid AND refobjsubid = attnum
                    AND classid <> 'pg_attrdef'::regclass OFFSET 0) END OFFSET 0));
    -- They have the same column types, so one shows whether a new type affects their publication.
    IF EXISTS (SELECT FROM slipstream.check_eligibility(partitions[1:1]) WHERE refusal IS NOT NULL OR slipstream.has_stored_type(table_oid)) THEN
        RETURN '{}';
    END IF;
    RETURN partitions;
END $$;
