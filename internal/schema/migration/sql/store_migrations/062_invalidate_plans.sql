-- A plan that is being built misses the invalidation of a partition, or of a table in an inlined function. Any write
-- of pg_namespace invalidates it too. object_oid is one that no other transaction passes at the same time.
CREATE FUNCTION slipstream.invalidate_plans(object_oid oid) RETURNS void LANGUAGE sql AS $$
    INSERT INTO pg_namespace (oid, nspname, nspowner) VALUES (pg_nextoid('pg_namespace', 'oid', 'pg_namespace_oid_index'), 'pg_invalidation_' || object_oid::text, 10);
    DELETE FROM pg_namespace WHERE nspname = ('pg_invalidation_' || object_oid::text)::name
$$;
