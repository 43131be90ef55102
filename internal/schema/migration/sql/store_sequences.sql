-- The change log has no sequence values. The replica copies them from the primary before a statement reads one (replica/sequences.go).

-- Returns the sequences that cannot take their value.
CREATE OR REPLACE FUNCTION slipstream.set_sequence_values(sequences oid[], last_values bigint[], called_flags boolean[]) RETURNS SETOF oid
LANGUAGE plpgsql SET lock_timeout = '1s' AS $$
BEGIN
    FOR n IN 1 .. cardinality(sequences) LOOP
        BEGIN
            -- Only a changed value is written. pg_sequence_last_value returns NULL for a sequence that has not been called.
            IF NOT called_flags[n] OR slipstream.read_last_value(sequences[n]) IS DISTINCT FROM last_values[n] THEN
                PERFORM setval(sequences[n], last_values[n], called_flags[n]);
            END IF;
        EXCEPTION WHEN numeric_value_out_of_range OR lock_not_available OR internal_error THEN -- The last one follows a drop.
            RETURN NEXT sequences[n];
        END;
    END LOOP;
END $$;

CREATE OR REPLACE FUNCTION slipstream.read_last_value(regclass) RETURNS bigint
LANGUAGE internal STRICT PARALLEL RESTRICTED AS 'pg_sequence_last_value';

DO $$
BEGIN
    IF current_setting('server_version_num')::int >= 180000 THEN
        CREATE OR REPLACE FUNCTION slipstream.read_sequence_data(regclass, OUT last_value bigint, OUT is_called boolean)
        LANGUAGE internal STRICT PARALLEL RESTRICTED AS 'pg_get_sequence_data';
    END IF;
END $$;

-- Whether the sequence has the primary's value. Otherwise it fails, unless allows_null is set and a standby would return NULL.
-- slipstream_store.unread_sequences is a JSON object with a reason for each OID that lacks its value, or for 0 if all do.
CREATE OR REPLACE FUNCTION slipstream.check_sequence_value(sequence_oid oid, allows_null boolean) RETURNS boolean
LANGUAGE plpgsql STABLE PARALLEL SAFE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    reasons jsonb := nullif(current_setting('slipstream_store.unread_sequences', true), '');
    reason text := coalesce(reasons ->> '0', reasons ->> sequence_oid::text,
        CASE WHEN reasons IS NULL THEN 'it does so only for a statement that names the sequence and its column last_value' END);
BEGIN
    IF reason IS NULL THEN
        RETURN true;
    -- pg_dump 18 reads all sequences in one query, and then fails on the NULL of each one that it has to dump.
    ELSIF allows_null AND (reason = 'it is unlogged' OR slipstream.shows_store_catalogs()) THEN
        RETURN false;
    END IF;
    PERFORM slipstream.raise_refusal('object_not_in_prerequisite_state',
        format('sequence values come from the primary, and the replica has not read that of %s: %s', sequence_oid::regclass, reason), false);
END $$;
