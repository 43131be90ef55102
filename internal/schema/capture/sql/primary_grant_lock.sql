-- GRANT ... ON ALL TABLES, and before version 18 every GRANT and REVOKE, updates a table's row of pg_class without a lock on the table. It fails with
-- "tuple concurrently updated" if another transaction has updated that row, as a change of the replica identity does.
-- So both take an advisory lock for the table: the change an exclusive one, and the GRANT a shared one before it reads the row.

-- The first key of those locks.
CREATE OR REPLACE FUNCTION slipstream.get_identity_lock_class() RETURNS integer LANGUAGE sql IMMUTABLE AS 'SELECT /* identity lock class */';

-- Keeps GRANT away from the table until this transaction ends. Returns false if another transaction has begun one. It does not wait.
CREATE OR REPLACE FUNCTION slipstream.try_exclude_grants(table_oid oid) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
    -- A row that this transaction has written is new, or fails a concurrent GRANT without Slipstream too.
    IF EXISTS (SELECT FROM pg_class WHERE oid = table_oid AND slipstream.is_own(xmin)) THEN
        RETURN true;
    END IF;
    RETURN pg_try_advisory_xact_lock(slipstream.get_identity_lock_class(), table_oid::integer);
END $$;

-- try_exclude_grants for a relay, which raises lock_not_available. The key 0 stands for all tables.
CREATE OR REPLACE FUNCTION slipstream.exclude_grants(table_oid oid) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    IF NOT (slipstream.try_exclude_grants(0) AND slipstream.try_exclude_grants(table_oid)) THEN
        RAISE lock_not_available USING MESSAGE = format('another transaction can grant or revoke privileges on table %s', table_oid::regclass);
    END IF;
END $$;

-- The objects that follow ON in each GRANT and REVOKE of the text, if they are tables, or the schemas of ALL TABLES, whose table_name is NULL.
-- A command waits only for those: a table of another schema, or one that is named like a role or a column, must not delay it.
CREATE OR REPLACE FUNCTION slipstream.parse_grant_targets(statements text) RETURNS TABLE (schema_name name, table_name name) LANGUAGE plpgsql IMMUTABLE AS $$
DECLARE
    identifier constant text := '(?:"(?:[^"]|"")+"|[^\s".,]+)';
    all_tables_pattern constant text := '^\s*ALL\s+TABLES\s+IN\s+SCHEMA\M';
    commands constant text[] := regexp_split_to_array(statements, '(?<!\.)\m(GRANT|REVOKE)\M(?!")', 'i');
    command text;
    objects text;
    table_lists text[] := '{}';
    schema_lists text[] := '{}';
BEGIN
    FOREACH command IN ARRAY commands[2:] LOOP
        command := CASE WHEN split_part(command, ';', 1) ~ '--|/\*' THEN slipstream.read_first_statement(command) ELSE split_part(command, ';', 1) END;
        objects := (regexp_split_to_array(command, '(?<![".])\m(ON(\s+TABLE)?|TO|FROM)\M', 'i'))[2];
        IF objects ~* all_tables_pattern THEN
            schema_lists := schema_lists || regexp_replace(objects, all_tables_pattern, '', 'i');
        ELSIF objects !~ '^\s*\w+\s+[^\s,.]' THEN -- A keyword precedes the objects of any other kind.
            table_lists := table_lists || objects;
        END IF;
    END LOOP;
    RETURN QUERY SELECT slipstream.unquote_identifier(parts[1]), NULL::name FROM regexp_matches(array_to_string(schema_lists, ','), identifier, 'g') parts
        UNION SELECT slipstream.unquote_identifier(parts[1]), slipstream.unquote_identifier(parts[2])
            FROM regexp_matches(array_to_string(table_lists, ','), format('(?:(%1$s)\s*\.\s*){0,2}(%1$s)', identifier), 'g') parts;
END $$;

-- The relations of parse_grant_targets.
CREATE OR REPLACE FUNCTION slipstream.list_grant_targets(statements text, user_search_path text) RETURNS oid[] LANGUAGE plpgsql STABLE AS $$
DECLARE
    searched_schemas constant name[] := slipstream.list_searched_schemas(user_search_path);
BEGIN
    RETURN (SELECT array_agg((SELECT c.oid FROM unnest(CASE WHEN schema_name IS NULL THEN searched_schemas ELSE ARRAY[schema_name] END) WITH ORDINALITY s(name, priority),
                LATERAL (SELECT oid FROM pg_class WHERE relname = table_name AND relnamespace = to_regnamespace(quote_ident(s.name)) OFFSET 0) c
                ORDER BY priority LIMIT 1)) FILTER (WHERE table_name IS NOT NULL)
            || slipstream.list_named_relations('{}', array_agg(schema_name) FILTER (WHERE table_name IS NULL))
        FROM slipstream.parse_grant_targets(statements));
END $$;

-- Those of list_grant_targets whose identity is changing or can soon change, the most likely first.
CREATE OR REPLACE FUNCTION slipstream.inspect_grant_conflicts(statements text, user_search_path text) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
DECLARE
    relations constant oid[] := slipstream.list_grant_targets(statements, user_search_path);
BEGIN
    RETURN (SELECT coalesce(jsonb_agg(jsonb_build_object('table_oid', oid, 'is_being_updated', is_being_updated)
            ORDER BY is_being_updated DESC, relreplident), '[]')
        FROM (SELECT oid, relreplident, xmax <> '0' AND slipstream.get_xid_status(xmax) IS NOT DISTINCT FROM 'in progress' AS is_being_updated
            FROM pg_class WHERE oid = ANY (relations) AND relkind IN ('r', 'm') AND relpersistence = 'p' AND NOT slipstream.is_own(xmin) OFFSET 0) c
        WHERE CASE WHEN oid < 16384 THEN false WHEN is_being_updated THEN true WHEN relreplident = 'd' THEN NOT slipstream.is_published_in_snapshot(oid)
            WHEN relreplident = 'f' THEN EXISTS (SELECT FROM pg_description WHERE objoid = c.oid AND /* is identity marker */ OFFSET 0) END);
END $$;

-- Any role can take an advisory lock, so the wait is limited.
CREATE OR REPLACE FUNCTION slipstream.await_identity_lock(table_oid oid) RETURNS void LANGUAGE plpgsql SET lock_timeout = '2s' AS $$
BEGIN
    IF NOT pg_try_advisory_xact_lock_shared(slipstream.get_identity_lock_class(), table_oid::integer) THEN
        PERFORM pg_advisory_xact_lock_shared(slipstream.get_identity_lock_class(), table_oid::integer);
    END IF;
END $$;

-- Waits for the changes of the named tables' identities, and keeps relays from beginning others until this transaction ends.
CREATE OR REPLACE FUNCTION slipstream.exclude_identity_changes(statements text, user_search_path text, has_all_names boolean) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    -- Beyond this, the transaction uses the key of all tables, which spares the server's lock table.
    max_lock_count constant integer := 32;
    lock_count integer := coalesce(substring(current_setting('slipstream.grant_lock_count', true) FROM '^[0-9]{1,9}$')::integer, 0);
    t record;
BEGIN
    FOR t IN SELECT * FROM jsonb_to_recordset(slipstream.read_catalogs(format('slipstream.inspect_grant_conflicts(%L, %L)', statements, user_search_path)))
        AS conflict(table_oid oid, is_being_updated boolean)
    LOOP
        IF t.is_being_updated THEN -- The command itself would wait for that transaction without a limit.
            PERFORM pg_advisory_xact_lock_shared(slipstream.get_identity_lock_class(), t.table_oid::integer);
        ELSIF lock_count < max_lock_count THEN
            PERFORM slipstream.await_identity_lock(t.table_oid);
        ELSE
            has_all_names := false;
            EXIT;
        END IF;
        lock_count := lock_count + 1;
    END LOOP;
    PERFORM set_config('slipstream.grant_lock_count', lock_count::text, true);
    PERFORM slipstream.await_identity_lock(0) WHERE NOT has_all_names;
END $$;

-- A set-up rewrites the catalog rows of Slipstream's own objects. It holds this lock (internal/primary/setup/setup.go).
CREATE OR REPLACE FUNCTION slipstream.await_setup() RETURNS void LANGUAGE sql SET lock_timeout = '30s' AS $$
    SELECT pg_advisory_xact_lock_shared(8317138479132275309)
$$;
