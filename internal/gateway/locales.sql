-- The failed lookup of a collation leaves no trace, so an exception handler could hide it. Each collation that only the primary's initdb
-- has imported therefore has a placeholder, which a query tree shows. Its locale does not exist, so each comparison under it fails.

CREATE OR REPLACE FUNCTION slipstream.list_locale_placeholders() RETURNS TABLE (oid oid, name text)
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp
AS $$ SELECT oid, collname::text FROM pg_collation WHERE oid >= 16384 AND collcollate::text LIKE 'this replica lacks %' $$;

CREATE OR REPLACE FUNCTION slipstream.list_primary_locales() RETURNS SETOF text LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp
AS $$ SELECT string_to_table(definition ->> 'locales', E'\n') FROM slipstream.object WHERE class = 'database' $$;

-- Those that have neither a collation nor a placeholder.
CREATE OR REPLACE FUNCTION slipstream.list_absent_locales() RETURNS SETOF text LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
    SELECT * FROM slipstream.list_primary_locales() EXCEPT SELECT collname::text COLLATE "default" FROM pg_collation
    WHERE collnamespace = 'pg_catalog'::regnamespace AND collencoding IN (-1, pg_char_to_encoding(getdatabaseencoding()))
$$;

-- No definition may use a placeholder, so its command fails as it would without one.
CREATE OR REPLACE FUNCTION slipstream.refuse_locale_placeholder() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    used_name text := (SELECT (SELECT name FROM slipstream.list_locale_placeholders() WHERE oid = refobjid) FROM ONLY pg_depend
        WHERE refclassid = 'pg_collation'::regclass AND refobjid >= 16384 AND slipstream.get_store_age(xmin) <= 0 GROUP BY refobjid ORDER BY 1 LIMIT 1);
BEGIN
    IF used_name IS NOT NULL THEN
        RAISE undefined_object USING MESSAGE = format('collation "%s" does not exist', used_name);
    END IF;
END $$;

-- Apply calls this too, when the database's description has changed.
CREATE OR REPLACE FUNCTION slipstream.follow_locales() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    DELETE FROM pg_collation WHERE oid IN (SELECT oid FROM slipstream.list_locale_placeholders() WHERE name NOT IN (SELECT slipstream.list_primary_locales()));
    IF NOT EXISTS (SELECT FROM slipstream.list_absent_locales()) THEN
        RETURN;
    END IF;
    BEGIN -- A C library that accepts every name, such as musl, would compare under a placeholder. It gets none.
        CREATE COLLATION slipstream.absent_locale (LOCALE = 'this replica lacks it');
        DROP COLLATION slipstream.absent_locale;
        RETURN;
    EXCEPTION WHEN invalid_parameter_value OR feature_not_supported THEN
    END;
    IF NOT EXISTS (SELECT FROM pg_event_trigger WHERE evtname = 'slipstream_locales') THEN
        CREATE EVENT TRIGGER slipstream_locales ON ddl_command_end EXECUTE FUNCTION slipstream.refuse_locale_placeholder();
        ALTER EVENT TRIGGER slipstream_locales ENABLE ALWAYS;
        ALTER EXTENSION plpgsql ADD EVENT TRIGGER slipstream_locales; -- pg_dump omits the members of extensions.
    END IF;
    INSERT INTO pg_collation
    SELECT placeholder.* FROM slipstream.list_absent_locales() name, pg_collation template,
        jsonb_populate_record(template, jsonb_build_object(
            'oid', pg_nextoid('pg_collation', 'oid', 'pg_collation_oid_index'), 'collname', name,
            'collencoding', pg_char_to_encoding(getdatabaseencoding()),
            'collcollate', 'this replica lacks ' || name, 'collctype', 'this replica lacks ' || name)) placeholder
    WHERE template.oid = '"C"'::regcollation;
END $$;
SELECT slipstream.follow_locales();
