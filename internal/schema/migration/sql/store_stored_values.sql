-- Values that travel as their stored bytes (internal/storedvalue). byteasend returns a copy of any variable-length value, so it
-- converts between an array and its bytes. Only the store's superuser may forge an array, and only a seeding peer may read the padding.
CREATE OR REPLACE FUNCTION slipstream.read_array_bytes(anyarray) RETURNS bytea LANGUAGE internal IMMUTABLE STRICT AS 'byteasend';
CREATE OR REPLACE FUNCTION slipstream.build_array(bytea, anyarray) RETURNS anyarray LANGUAGE internal IMMUTABLE STRICT AS 'byteasend';

-- build_array for apply (internal/store/rawarray). With the modifier -1, varchar returns its argument without a copy. Each statement searches
-- the list of built-in functions for this name, in which it comes much earlier than byteasend.
CREATE OR REPLACE FUNCTION slipstream.view_array(bytea, modifier integer, is_explicit boolean, anyarray) RETURNS anyarray
    LANGUAGE internal IMMUTABLE STRICT AS 'varchar';

-- Both arguments must have a type of variable length.
CREATE OR REPLACE FUNCTION slipstream.has_equal_bytes(anyelement, anyelement) RETURNS boolean LANGUAGE internal IMMUTABLE STRICT AS 'byteaeq';

-- length is that of the type in pg_type.
CREATE OR REPLACE FUNCTION slipstream.decode_stored_bytes(encoded text, stored_type regtype, length integer) RETURNS bytea
    LANGUAGE plpgsql STABLE STRICT AS $$
BEGIN
    IF NOT starts_with(encoded, E'\\x') THEN
        RAISE 'a value of type % has arrived as rounded text', stored_type USING ERRCODE = '/* rounded text code */';
    ELSIF length > 0 AND octet_length(encoded) <> 2 + 2 * length OR substr(slipstream.read_array_bytes('{0}'::int[]), 1, 4) <> E'\\x01000000' THEN
        RAISE 'the store has another length or byte order for type % than the primary', stored_type
            USING ERRCODE = 'invalid_binary_representation';
    END IF;
    RETURN encoded::bytea;
END $$;

-- sample is an empty array. It has the element type's OID, which the new array needs.
CREATE OR REPLACE FUNCTION slipstream.parse_stored_value(encoded text, sample anyarray) RETURNS anyelement
    LANGUAGE plpgsql STABLE STRICT AS $$
DECLARE
    one CONSTANT bytea := E'\\x01000000';
    stored CONSTANT bytea := slipstream.decode_stored_bytes(encoded, pg_typeof(sample[1]), (SELECT typlen FROM pg_type WHERE oid = pg_typeof(sample[1])));
BEGIN
    -- The fields are the count of dimensions, the data offset and the OID, the length, the lower bound, the element and its padding.
    RETURN (slipstream.build_array(
        one || substr(slipstream.read_array_bytes(sample), 5, 8) || one || one || stored || int8send(0), sample))[1];
END $$;

CREATE OR REPLACE FUNCTION slipstream.parse_stored_array(encoded text, sample anyarray) RETURNS anyarray
    LANGUAGE plpgsql STABLE STRICT AS $$
BEGIN
    RETURN slipstream.build_array(overlay(slipstream.decode_stored_bytes(encoded, pg_typeof(sample), -1)
        PLACING substr(slipstream.read_array_bytes(sample), 9, 4) FROM 9), sample);
END $$;

REVOKE ALL ON FUNCTION slipstream.read_array_bytes, slipstream.build_array, slipstream.view_array, slipstream.has_equal_bytes, slipstream.decode_stored_bytes,
    slipstream.parse_stored_value, slipstream.parse_stored_array FROM PUBLIC;
GRANT EXECUTE ON FUNCTION slipstream.read_array_bytes TO slipstream_superusers;
