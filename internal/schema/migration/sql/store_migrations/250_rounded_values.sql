-- Earlier releases took the values of these types from their text, which omits digits or a flag. Their tables are copied again.
DO $$
DECLARE
    copied record;
BEGIN
    FOR copied IN UPDATE slipstream.table_state
        SET state = 'copying', reason = 'an earlier release has rounded its values', generation = generation + 1
        WHERE is_leaf AND state = 'ready' AND store_oid IN (SELECT attrelid FROM pg_attribute JOIN pg_type t ON t.oid = atttypid
            WHERE attgenerated = '' AND t.typsend::oid = 0 AND t.typoutput::oid IN (
                SELECT typoutput::oid FROM pg_type WHERE typname = ANY ('{box2d,box3d,spheroid,seg,issn,upc}') AND typtype = 'b'))
        RETURNING store_oid, generation
    LOOP
        PERFORM slipstream.install_guard(copied.store_oid, copied.generation);
    END LOOP;
END $$;
