-- Undoes what an extension's script has done on the store, except for its code. See extension.go.

-- Keeps a table from checking, redirecting or reacting to the writes of apply, and drops the given indexes of it and its other policies.
CREATE OR REPLACE FUNCTION slipstream.remove_enforcement(table_oid oid, dropped_indexes oid[], kept_policies text[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    name text := table_oid::regclass;
    statement text;
BEGIN
    FOR statement IN
        -- A foreign key without dependencies is for display only.
        SELECT format('ALTER TABLE %s DROP CONSTRAINT IF EXISTS %I CASCADE', name, conname) FROM ONLY pg_constraint k
            WHERE conrelid = table_oid AND coninhcount = 0 AND conparentid = 0 AND (contype IN ('c', 'f', 'x') OR conindid = ANY (dropped_indexes))
              AND EXISTS (SELECT FROM ONLY pg_depend WHERE classid = 'pg_constraint'::regclass AND objid = k.oid)
        UNION ALL SELECT format('DROP INDEX IF EXISTS %s CASCADE', indexrelid::regclass) FROM pg_index
            WHERE indrelid = table_oid AND indexrelid = ANY (dropped_indexes)
        UNION ALL SELECT format('DROP POLICY IF EXISTS %I ON %s', polname, name) FROM pg_policy WHERE polrelid = table_oid AND polname <> ALL (kept_policies)
        UNION ALL SELECT format('ALTER TABLE %s DISABLE TRIGGER ALL', name) FROM pg_class WHERE oid = table_oid AND relhastriggers
        UNION ALL SELECT format('ALTER TABLE %s DISABLE RULE %I', name, rulename) FROM pg_rewrite WHERE ev_class = table_oid
    LOOP
        EXECUTE statement;
    END LOOP;
END $$;

-- Reduces a relation that a script has created to its name and its columns' types.
CREATE OR REPLACE FUNCTION slipstream.reset_relation(relation_oid oid) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    name text := relation_oid::regclass;
    column_name text;
BEGIN
    UPDATE pg_class SET relacl = NULL, relrowsecurity = false, relforcerowsecurity = false, relreplident = 'd' WHERE oid = relation_oid;
    UPDATE pg_attribute SET attacl = NULL, attidentity = '' WHERE attrelid = relation_oid AND attnum > 0;
    DELETE FROM pg_shdepend WHERE classid = 'pg_class'::regclass AND objid = relation_oid AND deptype = 'a'
        AND dbid = (SELECT oid FROM pg_database WHERE datname = current_database());
    -- A sequence that belongs to a column could not have its own owner and schema.
    DELETE FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = relation_oid AND objsubid = 0 AND refobjsubid > 0;
    IF (SELECT relkind = 'r' FROM pg_class WHERE oid = relation_oid) THEN
        -- A view that groups by a key must outlive the key's constraint.
        DELETE FROM pg_depend WHERE refclassid = 'pg_constraint'::regclass AND classid IN ('pg_rewrite'::regclass, 'pg_proc'::regclass)
            AND refobjid IN (SELECT oid FROM pg_constraint WHERE conrelid = relation_oid);
        PERFORM slipstream.remove_enforcement(relation_oid, ARRAY(SELECT indexrelid FROM pg_index WHERE indrelid = relation_oid), '{}');
        FOR column_name IN SELECT attname FROM pg_attribute WHERE attrelid = relation_oid AND attnum > 0 AND NOT attisdropped LOOP
            EXECUTE format('ALTER TABLE %s ALTER %2$I DROP DEFAULT, ALTER %2$I DROP NOT NULL', name, column_name);
        END LOOP;
        EXECUTE format('TRUNCATE ONLY %1$s; ALTER TABLE %1$s SET LOGGED', name);
    END IF;
END $$;

-- check_expressions and is_function_denied recognize this list of privileges.
CREATE OR REPLACE FUNCTION slipstream.deny_function(function_oid oid) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    EXECUTE format('ALTER ROUTINE %s OWNER TO CURRENT_USER', function_oid::regprocedure);
    UPDATE pg_proc SET proacl = ARRAY[makeaclitem(proowner, proowner, 'EXECUTE', true)] WHERE oid = function_oid;
END $$;

CREATE OR REPLACE FUNCTION slipstream.is_function_denied(function_oid oid) RETURNS boolean LANGUAGE sql STABLE AS $$
    SELECT EXISTS (SELECT FROM pg_proc WHERE oid = function_oid AND pg_get_userbyid(proowner) = 'slipstream_store'
        AND proacl = ARRAY[makeaclitem(proowner, proowner, 'EXECUTE', true)])
$$;

-- Frees the name of a relation that a script has created and that the primary does not have in this form. It cannot
-- be dropped without its extension, so whatever is bound to it by OID fails instead.
CREATE OR REPLACE FUNCTION slipstream.quarantine_relation(relation_oid oid) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    c pg_class := (SELECT c FROM pg_class c WHERE oid = relation_oid);
    object_type text := CASE c.relkind WHEN 'c' THEN 'TYPE' ELSE 'TABLE' END;
    index_oid oid;
BEGIN
    PERFORM slipstream.deny_function(objid) FROM pg_depend WHERE classid = 'pg_proc'::regclass
        AND (refclassid, refobjid) IN (('pg_class'::regclass, c.oid), ('pg_type'::regclass, c.reltype));
    PERFORM slipstream.release_type_oids(c.reltype);
    -- Its sequences and indexes would move with it.
    DELETE FROM pg_depend WHERE classid = 'pg_class'::regclass AND refclassid = classid AND (objid = c.oid OR refobjid = c.oid)
        AND (SELECT relkind = 'S' FROM pg_class WHERE oid = objid);
    FOR index_oid IN SELECT indexrelid FROM pg_index WHERE indrelid = c.oid LOOP
        EXECUTE format('ALTER INDEX %s RENAME TO %I', index_oid::regclass, 'slipstream_refused_' || index_oid);
    END LOOP;
    EXECUTE format('ALTER %s %s RENAME TO %I', object_type, c.oid::regclass, 'slipstream_refused_' || c.oid);
    EXECUTE format('ALTER %s %s SET SCHEMA slipstream', object_type, c.oid::regclass);
    IF c.relkind NOT IN ('v', 'c') THEN
        PERFORM slipstream.install_guard(c.oid, NULL);
    END IF;
END $$;

-- Denies the functions of an extension that write in a read-only transaction or start a session that can, and those that
-- would run as the store's superuser. Functions outside pg_catalog get the primary's owner instead.
CREATE OR REPLACE FUNCTION slipstream.deny_writing_functions(extension_oid oid) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    PERFORM slipstream.deny_function(p.oid) FROM pg_depend JOIN pg_proc p ON classid = 'pg_proc'::regclass AND p.oid = objid
    WHERE refclassid = 'pg_extension'::regclass AND refobjid = extension_oid AND deptype = 'e'
      AND (probin ~ '/pg_(surgery|background)$' OR prosrc = 'pg_truncate_visibility_map' OR prosecdef AND pronamespace = 'pg_catalog'::regnamespace);
END $$;

-- The members of an extension that have none of the primary's digests, whichever release has computed those.
CREATE OR REPLACE FUNCTION slipstream.list_other_members(extension_oid oid, digests text[]) RETURNS TABLE (catalog oid, member_oid oid) LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN QUERY SELECT m.catalog, m.member_oid FROM slipstream.digest_extension_members(extension_oid, false) m WHERE digest <> ALL (digests)
        INTERSECT SELECT m.catalog, m.member_oid FROM slipstream.digest_extension_members(extension_oid, true) m WHERE digest <> ALL (digests);
END $$;

-- Makes those members unusable.
CREATE OR REPLACE FUNCTION slipstream.refuse_other_members(extension_oid oid, digests text[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    member record;
BEGIN
    FOR member IN SELECT * FROM slipstream.list_other_members(extension_oid, digests) ORDER BY member_oid LOOP
        IF member.catalog = 'pg_proc'::regclass THEN
            PERFORM slipstream.deny_function(member.member_oid);
        ELSIF member.catalog = 'pg_operator'::regclass THEN
            EXECUTE format('ALTER OPERATOR %s SET SCHEMA slipstream', member.member_oid::regoperator);
        ELSE
            DELETE FROM pg_cast WHERE oid = member.member_oid;
            DELETE FROM pg_depend WHERE classid = member.catalog AND objid = member.member_oid;
        END IF;
    END LOOP;
END $$;

-- An extension's immutable SQL function can name its members without a schema, which apply's search path does not find. This gives such a function,
-- and those that it calls, a parsed body beside its source, if the extensions' schemas resolve the names to no user-defined code.
CREATE OR REPLACE FUNCTION slipstream.bind_function_body(function_oid oid) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    p pg_proc;
    search_path text;
    probe text := 'slipstream.bound_function_' || pg_backend_pid()::text;
    callees oid[];
BEGIN
    SELECT * INTO p FROM pg_proc WHERE oid = function_oid AND provolatile = 'i' AND prosqlbody IS NULL AND proconfig IS NULL
        AND prolang = (SELECT oid FROM pg_language WHERE lanname = 'sql');
    SELECT 'pg_catalog, ' || string_agg(extnamespace::regnamespace::text, ', ' ORDER BY e.oid DESC) || ', pg_temp' INTO search_path
    FROM pg_depend d JOIN pg_extension e ON e.oid = d.refobjid OR e.oid IN (SELECT refobjid FROM pg_depend WHERE classid = d.refclassid AND objid = d.refobjid)
    WHERE d.classid = 'pg_proc'::regclass AND d.objid = p.oid AND d.deptype = 'e';
    IF search_path IS NULL OR slipstream.parse_function_body(p, 'pg_catalog, pg_temp') IS DISTINCT FROM '' THEN
        RETURN;
    END IF;
    EXECUTE format(E'SET LOCAL search_path = %s; CREATE FUNCTION %s(%s) RETURNS %s BEGIN ATOMIC %s\n; END; SET LOCAL search_path = pg_catalog, pg_temp',
        search_path, probe, pg_get_function_identity_arguments(p.oid), pg_get_function_result(p.oid), p.prosrc);
    SELECT * INTO p FROM pg_proc WHERE oid = probe::regproc;
    callees := ARRAY(SELECT DISTINCT parts[1]::oid FROM regexp_matches(p.prosqlbody::text, ' :(?:op)?funcid (\d+)', 'g') parts);
    IF slipstream.find_user_function('pg_proc', p.oid) IS NOT NULL OR p.prosqlbody::text ~ ' :relid [1-9]'
            OR EXISTS (SELECT FROM unnest(callees) callee WHERE slipstream.is_function_denied(callee)) THEN
        RAISE feature_not_supported;
    END IF;
    EXECUTE 'DROP FUNCTION ' || probe;
    UPDATE pg_proc SET prosqlbody = p.prosqlbody WHERE oid = function_oid;
    PERFORM slipstream.bind_function_body(callee) FROM unnest(callees) callee WHERE callee >= 16384;
EXCEPTION WHEN syntax_error_or_access_rule_violation OR feature_not_supported THEN
    NULL; -- The expression that calls the function fails with its own error.
END $$;

-- Follows a script, which can have replaced what those bodies refer to.
CREATE OR REPLACE FUNCTION slipstream.rebind_function_bodies() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    functions oid[] := ARRAY(SELECT oid FROM pg_proc WHERE oid >= 16384 AND prosqlbody IS NOT NULL AND prosrc <> '');
BEGIN
    UPDATE pg_proc SET prosqlbody = NULL WHERE oid = ANY (functions);
    PERFORM slipstream.bind_function_body(oid) FROM unnest(functions) oid;
END $$;

-- Removes a script's function from its extension, unless apply can reach it: it is user-defined code from then on.
CREATE OR REPLACE FUNCTION slipstream.release_function(extension_oid oid, function_oid oid) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    members oid[] := ARRAY(SELECT objid FROM pg_depend
        WHERE refclassid = 'pg_extension'::regclass AND refobjid = extension_oid AND deptype = 'e' AND classid = 'pg_proc'::regclass);
    name text := (SELECT lower(proname) FROM pg_proc WHERE oid = function_oid);
BEGIN
    IF function_oid = ANY (members)
        AND NOT EXISTS (SELECT FROM pg_depend WHERE refclassid = 'pg_proc'::regclass AND refobjid = function_oid AND classid NOT IN ('pg_rewrite'::regclass, 'pg_policy'::regclass))
        AND NOT EXISTS (SELECT FROM pg_proc WHERE oid >= 16384 AND oid <> function_oid AND probin IS NULL AND strpos(lower(prosrc), name) > 0
            AND NOT slipstream.is_user_defined('pg_proc', oid))
    THEN
        EXECUTE format('ALTER EXTENSION %I DROP ROUTINE %s', (SELECT extname FROM pg_extension WHERE oid = extension_oid), function_oid::regprocedure);
    END IF;
END $$;
