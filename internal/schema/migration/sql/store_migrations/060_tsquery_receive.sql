-- tsqueryrecv rejects the empty query that tsquerysend emits, which any search for only stop words gives. The type
-- gets a receive function that accepts it. PL/pgSQL takes no argument of type internal, so receive_buffer stands for
-- that type. Its input function always fails, so no query can call these functions.
CREATE TYPE slipstream.receive_buffer;
CREATE FUNCTION slipstream.reject_buffer_input(cstring) RETURNS slipstream.receive_buffer LANGUAGE internal IMMUTABLE AS 'internal_in';
CREATE FUNCTION slipstream.reject_buffer_output(slipstream.receive_buffer) RETURNS cstring LANGUAGE internal IMMUTABLE STRICT AS 'internal_out';
CREATE TYPE slipstream.receive_buffer (INPUT = slipstream.reject_buffer_input, OUTPUT = slipstream.reject_buffer_output, LIKE = internal);

CREATE FUNCTION slipstream.receive_nonempty_tsquery(slipstream.receive_buffer) RETURNS tsquery LANGUAGE internal STRICT AS 'tsqueryrecv';
GRANT EXECUTE ON FUNCTION slipstream.receive_nonempty_tsquery TO PUBLIC;

CREATE FUNCTION slipstream.receive_tsquery(buffer slipstream.receive_buffer) RETURNS tsquery
LANGUAGE plpgsql IMMUTABLE STRICT SET search_path = pg_catalog, pg_temp SET client_min_messages = error AS $$
BEGIN
    RETURN slipstream.receive_nonempty_tsquery(buffer);
EXCEPTION WHEN internal_error THEN
    IF SQLERRM <> 'malformed tsquery: operand not found' THEN
        RAISE;
    END IF;
    RETURN ''::tsquery;
END $$;

UPDATE pg_type SET typreceive = 'slipstream.receive_tsquery'::regproc WHERE oid = 'tsquery'::regtype;
