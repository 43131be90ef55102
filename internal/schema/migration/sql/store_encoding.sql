-- A name in the encoding of the replica's options. One that has no such form is returned unchanged.
CREATE OR REPLACE FUNCTION slipstream.convert_to_utf8(content text) RETURNS bytea LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN pg_catalog.convert_to(content, 'UTF8');
EXCEPTION WHEN data_exception OR undefined_function THEN
    RETURN pg_catalog.convert_to(content, pg_catalog.getdatabaseencoding());
END $$;
