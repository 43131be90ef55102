-- PostgreSQL does not say which relations a GRANT or REVOKE has changed, and a search of pg_class takes time in proportion to the schema.
-- So the words of the statement select candidates. They are complete if their new rows account for all writes that the session has counted.

CREATE OR REPLACE FUNCTION slipstream.list_words(statements text) RETURNS name[] LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN ARRAY(SELECT DISTINCT unnest(ARRAY[word, lower(word)]) FROM regexp_split_to_table(statements, '[\s".,;()]+') word);
END $$;

-- At least the relations that have one of the names or are in one of the schemas.
CREATE OR REPLACE FUNCTION slipstream.list_named_relations(names name[], schema_names name[]) RETURNS oid[] LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN ARRAY(
        SELECT oid FROM (SELECT oid FROM pg_class WHERE relname = ANY (names) OFFSET 0) named WHERE oid >= 16384
        UNION ALL SELECT objid FROM pg_depend WHERE refclassid = 'pg_namespace'::regclass
            AND refobjid = ANY (ARRAY(SELECT oid FROM pg_namespace WHERE nspname = ANY (schema_names) AND slipstream.is_user_schema(oid))));
END $$;

-- The counted writes to pg_class and pg_attribute, and this transaction's rows of the named relations.
CREATE OR REPLACE FUNCTION slipstream.inspect_named_relations(INOUT names name[], INOUT schema_names name[], OUT write_count bigint, OUT locations tid[])
LANGUAGE plpgsql STABLE AS $$
DECLARE
    relations oid[] := slipstream.list_named_relations(names, schema_names);
BEGIN
    SELECT sum(pg_stat_get_xact_tuples_inserted(catalog) + pg_stat_get_xact_tuples_updated(catalog)) INTO write_count
    FROM unnest('{pg_class,pg_attribute}'::regclass[]) catalog WHERE current_setting('track_counts')::boolean;
    locations := ARRAY(SELECT ctid FROM pg_class WHERE slipstream.is_own(xmin) AND oid = ANY (relations));
END $$;

CREATE OR REPLACE FUNCTION slipstream.prepare_privilege_change(user_search_path text) RETURNS void
LANGUAGE plpgsql /* fixed settings */ SET plan_cache_mode = force_generic_plan AS $$
DECLARE
    max_length constant integer := 20000;
    call_stack constant text := slipstream.get_call_stack();
    statements text;
    words name[];
    schema_names name[];
BEGIN
    PERFORM set_config('slipstream.before_grant', '', true);
    BEGIN
        statements := left(concat_ws(' ', left(call_stack, max_length), array_to_string(slipstream.list_running_bodies(call_stack), ' '),
            slipstream.get_query_prefix()), max_length);
        words := slipstream.list_words(statements);
        schema_names := CASE WHEN statements ~* 'ALL\s+(TABLES|SEQUENCES)' THEN words END;
        IF current_setting('slipstream.is_own_command', true) IS DISTINCT FROM 'on' THEN
            PERFORM slipstream.await_setup() WHERE statements ~* '\m(GRANT|REVOKE)\M[^;\n]*(SCHEMA\s+"?slipstream\M|\mslipstream"?\.)';
            PERFORM slipstream.exclude_identity_changes(statements, user_search_path, length(statements) < max_length);
        END IF;
        PERFORM set_config('slipstream.before_grant', slipstream.read_catalogs(format('slipstream.inspect_named_relations(%L, %L)', words, schema_names))::text, true);
    EXCEPTION WHEN OTHERS THEN
        RAISE LOG 'slipstream could not prepare for GRANT or REVOKE: %', sqlerrm;
    END;
END $$;

-- The entries of a GRANT or REVOKE on relations, or NULL if the candidates are incomplete.
CREATE OR REPLACE FUNCTION slipstream.describe_granted_relations() RETURNS jsonb[] LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (SELECT ARRAY(
            SELECT slipstream.make_entry('patch', 'relation', oid, 0, 0::oid, jsonb_build_object('owner', relowner::bigint, 'privileges', slipstream.describe_privileges(relacl))
                || CASE relkind WHEN 'm' THEN jsonb_build_object('rowWriter', xmin::text::bigint) ELSE '{}' END)
            FROM pg_class WHERE ctid = ANY (written) AND relpersistence <> 't')
        FROM jsonb_to_record(nullif(current_setting('slipstream.before_grant', true), '')::jsonb) earlier(names name[], schema_names name[], write_count bigint, locations tid[]),
            slipstream.inspect_named_relations(earlier.names, earlier.schema_names) present,
            LATERAL (SELECT ARRAY(SELECT unnest(present.locations) EXCEPT SELECT unnest(earlier.locations)) OFFSET 0) w(written)
        WHERE cardinality(written) = present.write_count - earlier.write_count);
END $$;
