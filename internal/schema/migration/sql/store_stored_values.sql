-- Values that travel as their stored bytes (internal/storedvalue). byteasend returns a copy of any variable-length value, so it
-- converts between an array and its bytes. Only the store's superuser may forge an array, and only a seeding peer may read the padding.
CREATE OR REPLACE FUNCTION slipstream.read_array_bytes(anyarray) RETURNS bytea LANGUAGE internal IMMUTABLE STRICT AS 'byteasend';
CREATE OR REPLACE FUNCTION slipstream.build_array(bytea, anyarray) RETURNS anyarray LANGUAGE internal IMMUTABLE STRICT AS 'byteasend';

-- sample is an empty array. It has the element type's OID, which the new array needs.
CREATE OR REPLACE FUNCTION slipstream.parse_stored_value(encoded text, sample anyarray) RETURNS anyelement
    LANGUAGE plpgsql STABLE STRICT AS $$
DECLARE
    one CONSTANT bytea := E'\\x01000000';
    stored bytea;
BEGIN
    IF NOT starts_with(encoded, E'\\x') THEN
        RAISE 'a value of type % has arrived as rounded text', pg_typeof(sample[1]) USING ERRCODE = '/* rounded text code */';
    END IF;
    stored := encoded::bytea;
    IF length(stored) <> (SELECT typlen FROM pg_type WHERE oid = pg_typeof(sample[1]))
        OR substr(slipstream.read_array_bytes('{0}'::int[]), 1, 4) <> one THEN
        RAISE 'the store has another length or byte order for type % than the primary', pg_typeof(sample[1])
            USING ERRCODE = 'invalid_binary_representation';
    END IF;
    -- The fields are the count of dimensions, the data offset and the OID, the length, the lower bound, the element and its padding.
    RETURN (slipstream.build_array(
        one || substr(slipstream.read_array_bytes(sample), 5, 8) || one || one || stored || int8send(0), sample))[1];
END $$;

REVOKE ALL ON FUNCTION slipstream.read_array_bytes, slipstream.build_array, slipstream.parse_stored_value FROM PUBLIC;
GRANT EXECUTE ON FUNCTION slipstream.read_array_bytes TO slipstream_superusers;
