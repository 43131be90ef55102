-- The row index of a keyless table can hash a column together with its type's OID. Release 4bb018a renumbered the types of an earlier
-- store and kept such indexes, so they missed the older rows. That store got the migration 310 in another transaction than its first.
DO $$
DECLARE
    index_name regclass;
BEGIN
    FOR index_name IN SELECT indexrelid FROM pg_index
        WHERE indisvalid AND indisready AND strpos(indexprs::text, format(' :funcid %s ', 'slipstream.send_record'::regproc::oid)) > 0
            AND indexprs::text ~ ':vartype \d{5,} ' AND EXISTS (SELECT FROM slipstream.migration renumbering, slipstream.migration initial
                WHERE (renumbering.name, initial.name) = ('310_type_oids', '001_catalog') AND age(renumbering.xmin) > 0 AND NOT renumbering.xmin = initial.xmin)
    LOOP
        EXECUTE format('REINDEX INDEX %s', index_name);
    END LOOP;
END $$;
