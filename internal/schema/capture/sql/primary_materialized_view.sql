-- A publication cannot have a materialized view. So each REFRESH tells replicas to copy the view, and the WAL source
-- makes that unnecessary by logging its rows (journal/decisions/definitions/materialized-views.md).

CREATE OR REPLACE FUNCTION slipstream.is_materialized_view(relation_oid oid) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN EXISTS (SELECT FROM pg_class WHERE oid = relation_oid AND relkind = 'm');
END $$;

-- The entries that follow a CREATE or REFRESH, also in an extension's script. They precede the view's other entries. The views
-- in exclusive_views are locked against readers, which is how any other refresh differs from a concurrent one.
CREATE OR REPLACE FUNCTION slipstream.inspect_refresh(OUT entries jsonb[], OUT exclusive_views oid[]) LANGUAGE plpgsql STABLE AS $$
DECLARE
    views oid[] := slipstream.filter_relations(ARRAY(SELECT objid FROM pg_event_trigger_ddl_commands() WHERE classid = 'pg_class'::regclass), 'm');
BEGIN
    exclusive_views := slipstream.filter_locked_relations(views, '{AccessExclusiveLock}');
    entries := ARRAY(
        SELECT slipstream.make_entry('patch', 'replication', oid, 0, oid, '{}') || jsonb_build_object('isConcurrentRefresh', oid <> ALL (exclusive_views))
            FROM unnest(views) oid
        UNION ALL SELECT slipstream.make_entry('event', 'empty', oid, 0, 0::oid, '{}') FROM unnest(exclusive_views) oid WHERE pg_relation_size(oid) = 0);
END $$;

-- Makes concurrent refreshes write the rows that they delete to the WAL. It does not wait for its lock. The event trigger describes the result.
CREATE OR REPLACE FUNCTION slipstream.log_deleted_rows(view_oid oid) RETURNS void LANGUAGE plpgsql SET lock_timeout = '1ms' AS $$
BEGIN
    PERFORM slipstream.execute_without_triggers(format('ALTER MATERIALIZED VIEW %s REPLICA IDENTITY FULL', view_oid::regclass))
    WHERE CASE WHEN EXISTS (SELECT FROM pg_class WHERE oid = view_oid AND relkind = 'm' AND relreplident = 'd') THEN slipstream.try_exclude_grants(view_oid) END;
EXCEPTION WHEN OTHERS THEN
    NULL; -- defer_mismatched_tables finds the view again.
END $$;
