-- EXPLAIN ANALYZE and extensions create a table or a materialized view without an event trigger, and the next audit describes it.
-- A command that alters or uses it earlier describes it first. Replicas that have the relation ignore that.

-- The command's relations and those that its objects refer to, except the ones that it has created.
CREATE OR REPLACE FUNCTION slipstream.list_used_relations(event text, relations oid[]) RETURNS oid[] LANGUAGE plpgsql STABLE AS $$
BEGIN
    IF event <> 'ddl_command_end' THEN
        RETURN relations;
    END IF;
    RETURN ARRAY(
        WITH command AS (SELECT classid, objid, command_tag FROM pg_event_trigger_ddl_commands() WHERE NOT in_extension),
        dependent(catalog, object_oid) AS (SELECT classid, objid FROM command
            UNION SELECT tableoid, oid FROM pg_rewrite WHERE ev_class = ANY (relations))
        SELECT unnest(relations)
        UNION SELECT objid FROM command WHERE classid = 'pg_class'::regclass
        UNION SELECT CASE refclassid WHEN 'pg_class'::regclass THEN refobjid WHEN 'pg_type'::regclass THEN (
                SELECT typrelid FROM pg_type WHERE oid = (SELECT coalesce(nullif(typelem, 0), oid) FROM pg_type WHERE oid = refobjid)) END
            FROM dependent, LATERAL (SELECT * FROM pg_depend WHERE classid = catalog AND objid = object_oid OFFSET 0) d
        EXCEPT SELECT objid FROM command WHERE command_tag ~ '^(CREATE|SELECT) ');
END $$;

-- Entries of class audit (audit.go) that create those of list_used_relations that replicas may lack. Such a relation is newer than
-- the last audit, and nothing shows that an earlier command has described it.
CREATE OR REPLACE FUNCTION slipstream.inspect_unreported_relations(event text, tag text, relations oid[]) RETURNS jsonb[] LANGUAGE plpgsql STABLE AS $$
DECLARE
    first_command bigint := slipstream.get_first_command();
    candidates oid[] := slipstream.filter_relations(slipstream.list_used_relations(event, relations), 'rm');
BEGIN
    IF candidates = '{}' THEN
        RETURN '{}';
    END IF;
    candidates := ARRAY(
        SELECT c.oid FROM pg_class c, LATERAL (SELECT xmin, cmin FROM pg_attribute WHERE attrelid = c.oid AND attnum = -1 OFFSET 0) creation
        WHERE c.oid = ANY (candidates) AND CASE
            WHEN slipstream.is_published_in_snapshot(c.oid) OR relkind = 'm' AND relreplident <> 'd' AND tag NOT LIKE 'ALTER %' THEN false
            WHEN age(creation.xmin) > (SELECT max(age(audited_xid::xid)) FROM slipstream.capture_state) THEN false
            WHEN slipstream.is_extension_member('pg_class', c.oid) THEN false
            WHEN NOT slipstream.is_own(creation.xmin) OR EXISTS (SELECT FROM slipstream.list_managed_relations(ARRAY[c.oid])) THEN true
            ELSE NOT EXISTS (SELECT FROM (
                    SELECT xmin, xmax, cmin FROM pg_index WHERE indrelid = c.oid AND indisvalid
                    UNION ALL SELECT xmin, xmax, cmin FROM pg_policy WHERE polrelid = c.oid
                    UNION ALL SELECT xmin, xmax, cmin FROM pg_inherits WHERE inhrelid = c.oid
                    UNION ALL SELECT xmin, xmax, cmin FROM pg_attribute a WHERE attrelid = c.oid AND attnum > 0
                        AND slipstream.get_first_column_command() > 0 -- GRANT and REVOKE leave such rows too, so they count only in a long series of commands.
                        AND (attnotnull OR atthasdef OR attacl IS NULL AND NOT (a.xmin = creation.xmin AND a.cmin = creation.cmin)) OFFSET 0) part
                WHERE NOT (array_position(relations, c.oid) IS NOT NULL OR tag = 'CREATE POLICY')
                    OR NOT slipstream.is_own_since(part.xmin, part.xmax, part.cmin, first_command)) END);
    -- A new default can use a new sequence.
    RETURN ARRAY(SELECT slipstream.make_entry('event', 'audit', 0::oid, 0, 0::oid, jsonb_build_object('entries', ARRAY[
            slipstream.make_entry('observe', 'relation', oid, 0, 0::oid, jsonb_build_object('compared', jsonb_build_object('kind', relkind), 'isRequired', true,
                'creation', ARRAY(SELECT slipstream.describe_relations(oid || slipstream.filter_relations(relations, 'S'), false)
                    UNION ALL SELECT slipstream.describe_replication(ARRAY[oid]))))]))
        FROM pg_class WHERE oid = ANY (candidates));
END $$;
