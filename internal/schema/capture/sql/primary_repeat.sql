-- Emits the SQL text and the bindings of objects again, at the request of a replica (unchecked.go). It holds
-- the locks of deparsing until it commits, so that no column is renamed in between, and it does not wait for them.
CREATE OR REPLACE FUNCTION slipstream.repeat_descriptions(relations oid[], functions oid[], policies oid[]) RETURNS void
LANGUAGE sql /* fixed settings */ SET lock_timeout = '1ms' AS $$
    SELECT slipstream.lock_for_deparsing(slipstream.filter_relations(relations || ARRAY(SELECT polrelid FROM pg_policy WHERE oid = ANY (policies)), 'rp'));
    SELECT slipstream.emit_payload(pg_current_snapshot(), ARRAY(
        SELECT entry || jsonb_build_object('mode', 'refresh', 'isRepeated', true, 'definition', (
            SELECT jsonb_object_agg(key, value) FROM jsonb_each(entry -> 'definition')
            WHERE key IN ('bindings', 'query', 'create', 'parameters', 'using', 'check', 'default', 'defaultVersion', 'partitionKey', 'expressions')))
        FROM (SELECT slipstream.describe_relations(relations, false)
            UNION ALL SELECT slipstream.describe_objects('function', functions, false)
            UNION ALL SELECT slipstream.describe_objects('policy', policies, false)) e(entry)
        WHERE entry -> 'definition' ->> 'bindings' IS NOT NULL
        UNION ALL SELECT slipstream.make_entry('refresh', 'relation', oid, 0, 0::oid, slipstream.describe_owning_column(oid)) || '{"isRepeated": true}'
        FROM unnest(slipstream.filter_relations(relations, 'S')) oid));
$$;

-- Emits all indexes of tables again, at the request of a replica (audit_indexes.go). It locks as repeat_descriptions does.
CREATE OR REPLACE FUNCTION slipstream.repeat_indexes(tables oid[]) RETURNS void LANGUAGE sql /* fixed settings */ SET lock_timeout = '1ms' AS $$
    SELECT slipstream.lock_for_deparsing(slipstream.filter_relations(tables, 'rpm'));
    SELECT slipstream.emit_payload(pg_current_snapshot(), ARRAY(SELECT slipstream.describe_indexes(slipstream.filter_relations(tables, 'rpm'))));
$$;

-- Emits default operator classes at the request of a replica that lacks them (unchecked.go). Release 4bb018a described only those that replace a built-in one.
CREATE OR REPLACE FUNCTION slipstream.repeat_operator_classes(classes oid[]) RETURNS void LANGUAGE sql /* fixed settings */ SET lock_timeout = '1ms' AS $$
    SELECT slipstream.emit_payload(pg_current_snapshot(), ARRAY(SELECT entry || '{"mode": "observe"}' FROM slipstream.describe_objects('opclass', classes, false) entry));
$$;

-- Emits what release d656498 did not describe: the constraints of domains, and the members and policies of extensions.
CREATE OR REPLACE FUNCTION slipstream.complete_descriptions(domains oid[], extensions oid[]) RETURNS void
LANGUAGE sql /* fixed settings */ SET lock_timeout = '1ms' AS $$
    WITH member AS (SELECT classid, objid FROM pg_depend WHERE refclassid = 'pg_extension'::regclass AND refobjid = ANY (extensions) AND deptype = 'e')
    SELECT slipstream.emit_payload(pg_current_snapshot(), ARRAY(
        SELECT entry || jsonb_build_object('mode', CASE WHEN entry ->> 'class' = 'type' AND (entry ->> 'oid')::oid = ANY (domains) THEN 'refresh' ELSE 'observe' END)
        FROM (SELECT slipstream.describe_objects('type', domains || ARRAY(
                SELECT oid FROM member JOIN pg_type t ON (t.tableoid, t.oid) = (classid, objid) WHERE typtype = 'd'), false)
            UNION ALL SELECT slipstream.describe_objects('policy', ARRAY(
                SELECT oid FROM member JOIN pg_policy ON classid = 'pg_class'::regclass AND polrelid = objid), false)) e(entry)
        UNION ALL SELECT slipstream.refresh_extension_members(ARRAY[tableoid], ARRAY[oid]) FROM pg_extension WHERE oid = ANY (extensions)));
$$;
