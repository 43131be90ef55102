-- record_send for the row index of a keyless table, which passes it only types whose binary format no DDL changes.
CREATE FUNCTION slipstream.send_record(record) RETURNS bytea LANGUAGE internal IMMUTABLE STRICT PARALLEL SAFE AS 'record_send';
GRANT EXECUTE ON FUNCTION slipstream.send_record TO PUBLIC;
