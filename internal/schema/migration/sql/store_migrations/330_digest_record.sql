-- The last column of the row index of a keyless table. ALTER TYPE or a label's rename can change the result for a stored row,
-- so the index entry is only a hint. The result ignores trailing NULLs, which an added attribute causes.
CREATE FUNCTION slipstream.digest_record(fields record) RETURNS bigint LANGUAGE plpgsql IMMUTABLE PARALLEL SAFE AS $$
BEGIN
    IF pg_catalog.pg_column_size(fields) OPERATOR(pg_catalog.>) 16777216 THEN -- Its text could exceed the limit of 1 GB.
        RETURN 0;
    END IF;
    RETURN pg_catalog.hashtextextended(
        pg_catalog.regexp_replace(fields::pg_catalog.text COLLATE pg_catalog."C", ',+[)]', ')', 'g'), 0);
END $$;
GRANT EXECUTE ON FUNCTION slipstream.digest_record TO PUBLIC;
