-- Whether the row n of pg_namespace has objects of set-up, as after a restore of a dump of a primary. Any role can fake that.
(EXISTS (SELECT FROM pg_catalog.pg_proc WHERE pronamespace = n.oid AND proname = 'require_capture_role')
    AND EXISTS (SELECT FROM pg_catalog.pg_class WHERE relnamespace = n.oid AND relname = 'schema_change'))
