-- Names the libraries that compute an expression's result, and their versions. The primary and a store compare those (libraries.go).

-- The C locales report no version, and a minimal host has no other. glibc also takes this name for C, for which PostgreSQL reports one.
DO $$ BEGIN
    IF NOT EXISTS (SELECT FROM pg_collation WHERE collprovider = 'c' AND oid < 16384 AND collcollate !~* '^(C|POSIX)([.]|$)')
        AND to_regcollation('slipstream.libc_version') IS NULL AND version() ~ '-linux-gnu' THEN
        CREATE COLLATION slipstream.libc_version (locale = 'LC_CTYPE=C;LC_COLLATE=C');
    END IF;
EXCEPTION WHEN data_exception THEN -- Another C library rejects the name.
END $$;

-- A library's version by its name. Each changes only with a restart of the server or with an extension's files.
CREATE OR REPLACE FUNCTION slipstream.describe_libraries() RETURNS jsonb LANGUAGE plpgsql STABLE /* fixed settings */ AS $$
DECLARE
    versions jsonb := jsonb_build_object('PostgreSQL', (current_setting('server_version_num')::integer / 10000)::text,
        -- For a library without a version, such as musl, the platform and the compiler stand for it.
        'libc', coalesce(
            (SELECT pg_collation_actual_version(oid) FROM pg_collation
                WHERE collprovider = 'c' AND oid < 16384 AND collcollate !~* '^(C|POSIX)([.]|$)' LIMIT 1),
            pg_collation_actual_version(to_regcollation('slipstream.libc_version')),
            regexp_replace(substring(version() FROM ' on (.*)'), ' [(].*[)]', '')),
        'ICU', (SELECT pg_collation_actual_version(oid) FROM pg_collation WHERE collname = 'und-x-icu' AND oid < 16384));
BEGIN
    IF EXISTS (SELECT FROM pg_extension WHERE extname <> 'plpgsql') THEN
        BEGIN
            versions := versions || (SELECT coalesce(jsonb_object_agg('extension ' || name, default_version), '{}')
                FROM pg_available_extensions WHERE installed_version IS NOT NULL AND name <> 'plpgsql');
        EXCEPTION WHEN OTHERS THEN -- The view fails if the control file of any extension is invalid.
            versions := versions || (SELECT jsonb_object_agg('extension ' || extname, extversion) FROM pg_extension WHERE extname <> 'plpgsql');
        END;
    END IF;
    RETURN versions;
END $$;

-- Replicas of release bbbd2b3 call this on the primary, and so do its functions during an upgrade. NULL stands for no difference.
CREATE OR REPLACE FUNCTION slipstream.digest_libraries(tree text) RETURNS jsonb LANGUAGE sql STABLE AS 'SELECT NULL::jsonb';
DROP FUNCTION IF EXISTS slipstream.sample_zone(text), slipstream.digest_all_zones(), slipstream.digest_stemmers(text),
    slipstream.sort_texts(text[], regcollation), slipstream.digest_text_functions(text);
