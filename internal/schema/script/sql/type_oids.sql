-- The OIDs of the type t and of its array type, followed for a range by those of its multirange type. They are fixed from its creation.
(ARRAY[t.oid, t.typarray] || CASE t.typtype WHEN 'r' THEN (
    SELECT ARRAY[rngmultitypid, (SELECT typarray FROM pg_catalog.pg_type WHERE oid = rngmultitypid)] FROM pg_catalog.pg_range WHERE rngtypid = t.oid) END)
