CREATE FUNCTION slipstream.format_record(record) RETURNS cstring LANGUAGE internal IMMUTABLE STRICT PARALLEL SAFE AS 'record_out';
CREATE FUNCTION slipstream.measure_record(record) RETURNS integer LANGUAGE internal IMMUTABLE STRICT PARALLEL SAFE AS 'pg_column_size';

-- The last column of the row index of a keyless table. ALTER TYPE or a label's rename can change the result for a stored row,
-- so the index entry is only a hint. The result ignores trailing NULLs, which an added attribute causes.
-- The text of a larger record could exceed the limit of 1 GB. The body calls only immutable functions, so that it is inlined.
CREATE FUNCTION slipstream.digest_record(fields anyelement) RETURNS bigint LANGUAGE sql IMMUTABLE PARALLEL SAFE AS $$
    SELECT CASE WHEN slipstream.measure_record(fields) OPERATOR(pg_catalog.<) 16777216 THEN pg_catalog.hashtextextended(
        pg_catalog.regexp_replace(pg_catalog.textin(slipstream.format_record(fields)) COLLATE pg_catalog."C", ',+[)]', ')', 'g'), 0) ELSE 0 END
$$;
GRANT EXECUTE ON FUNCTION slipstream.format_record, slipstream.measure_record, slipstream.digest_record TO PUBLIC;
