-- Apply evaluates an index's expressions as the store's superuser. It may run a user's function for that only if the function is pure:
-- one expression or query that reads no table, and calls only other pure functions and immutable built-in or extension code (indexfunction.go).

-- The parsed body of a function as search_path resolves it, or NULL unless it is one statement in SQL or one RETURN in PL/pgSQL.
CREATE OR REPLACE FUNCTION slipstream.parse_function_body(p pg_proc, search_path text) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    probe text := 'slipstream.function_probe_' || pg_backend_pid()::text;
    -- Without a semicolon, the text cannot end the statement that contains it.
    body text := CASE (SELECT lanname FROM pg_language WHERE oid = p.prolang) WHEN 'sql' THEN substring(p.prosrc FROM '^([^;]*)[;\s]*$')
        WHEN 'plpgsql' THEN substring(p.prosrc FROM '(?i)^\s*BEGIN\s+RETURN\M([^;]*);\s*END[;\s]*$') END;
    tree text;
BEGIN
    IF p.prosqlbody IS NOT NULL OR body IS NULL THEN
        RETURN p.prosqlbody;
    END IF;
    EXECUTE format(E'SELECT set_config(''search_path'', %L, true); CREATE FUNCTION %s(%s) RETURNS %s RETURN (%s\n); SET LOCAL search_path = pg_catalog, pg_temp',
        search_path, probe, pg_get_function_identity_arguments(p.oid), pg_get_function_result(p.oid), body);
    tree := (SELECT prosqlbody FROM pg_proc WHERE oid = probe::regproc AND proargtypes = p.proargtypes AND prorettype = p.prorettype);
    RAISE SQLSTATE 'SS001';
EXCEPTION WHEN SQLSTATE 'SS001' OR syntax_error_or_access_rule_violation OR data_exception OR feature_not_supported OR invalid_schema_name OR program_limit_exceeded THEN
    RETURN tree;
END $$;

-- The user-defined functions that a call of a function runs, or NULL unless it is pure.
CREATE OR REPLACE FUNCTION slipstream.list_pure_functions(function_oid oid, search_path text DEFAULT 'pg_catalog, pg_temp', callers oid[] DEFAULT '{}')
RETURNS oid[] LANGUAGE plpgsql AS $$
DECLARE
    maximum_function_count constant integer := 32;
    p pg_proc := (SELECT p FROM pg_proc p WHERE oid = function_oid);
    functions oid[] := ARRAY[function_oid];
    tree text;
    types oid[];
    -- The text form of other types can depend on the session.
    has_only_plain_types boolean;
    callee pg_proc;
    callee_functions oid[];
BEGIN
    IF p.prosecdef OR p.proretset OR p.prokind <> 'f' OR function_oid = ANY (callers) OR cardinality(callers) >= maximum_function_count
            OR p.proargdefaults::text ~ '\{(?!CONST )' OR NOT coalesce('search_path' = ALL (SELECT split_part(unnest(p.proconfig), '=', 1)), true) THEN
        RETURN NULL;
    END IF;
    search_path := coalesce(substring(p.proconfig[1] FROM '=(.*)$'), search_path);
    tree := slipstream.parse_function_body(p, search_path);
    types := ARRAY(SELECT DISTINCT parts[1]::oid FROM regexp_matches(tree, ' :(?:param|const|var|funcresult|opresult|result|agg)type (\d+)', 'g') parts);
    IF tree IS NULL OR tree ~ ' :relid [1-9]' OR EXISTS (SELECT FROM pg_type WHERE oid = ANY (types) AND typtype = 'c')
            OR tree ~ ('\{(?!(QUERY|FROMEXPR|TARGETENTRY|RTE|RANGETBL(ENTRY|REF|FUNCTION)|ALIAS|SORTGROUPCLAUSE|SUBLINK|AGGREF|PARAM|CONST|VAR|(CASE)?WHEN|'
                || '(FUNC|OP|DISTINCT|NULLIF|SCALARARRAYOP|BOOL|CASETEST|ARRAYCOERCE|NAMEDARG)EXPR|(CASE|COALESCE|MINMAX|ARRAY|COLLATE)(EXPR)?|'
                || '(NULL|BOOLEAN)TEST|RELABELTYPE|COERCEVIAIO|SUBSCRIPTINGREF) )') THEN
        RETURN NULL;
    END IF;
    has_only_plain_types := types <@ ARRAY(SELECT unnest(ARRAY[oid, typarray]) FROM pg_type WHERE oid = ANY (
        '{text,varchar,bpchar,name,unknown,int2,int4,int8,numeric,bool,uuid,json,jsonb,inet,tsvector,regconfig,regdictionary}'::regtype[]::oid[]));
    IF NOT has_only_plain_types AND tree ~ '\{COERCEVIAIO ' THEN
        RETURN NULL;
    END IF;
    FOR callee IN SELECT * FROM pg_proc
        WHERE oid = ANY (ARRAY(SELECT parts[1]::oid FROM regexp_matches(tree, ' :(?:funcid|opfuncid|aggfnoid) (\d+)', 'g') parts))
    LOOP
        IF slipstream.is_user_defined('pg_proc', callee.oid) THEN
            callee_functions := slipstream.list_pure_functions(callee.oid, search_path, callers || function_oid);
            functions := functions || callee_functions;
            CONTINUE WHEN callee_functions IS NOT NULL AND cardinality(functions) <= maximum_function_count;
        ELSE
            -- Most indexed functions exist to wrap one of these, which are only STABLE.
            CONTINUE WHEN NOT slipstream.is_function_denied(callee.oid) AND (callee.provolatile = 'i' OR callee.prosrc = 'unaccent_dict'
                OR has_only_plain_types AND callee.prosrc IN ('text_concat', 'text_concat_ws', 'array_to_text', 'array_to_text_null'));
        END IF;
        RETURN NULL;
    END LOOP;
    RETURN functions;
END $$;

-- find_user_function for an index, which may call pure functions.
CREATE OR REPLACE FUNCTION slipstream.find_impure_function(catalog regclass, object_oid oid) RETURNS text LANGUAGE plpgsql AS $$
BEGIN
    RETURN (SELECT slipstream.get_object_name(refclassid, refobjid) FROM slipstream.list_user_functions(catalog, object_oid)
        WHERE CASE refclassid WHEN 'pg_proc'::regclass THEN slipstream.list_pure_functions(refobjid) END IS NULL LIMIT 1);
END $$;

-- The indexes whose functions are no longer pure, or include one of changed_functions.
CREATE OR REPLACE FUNCTION slipstream.list_outdated_indexes(changed_functions oid[]) RETURNS SETOF oid LANGUAGE sql AS $$
    SELECT DISTINCT unnest(indexes) FROM (
        SELECT refobjid, array_agg(objid)
        -- The OID ranges omit check_guard, on which the guard of every sequence depends.
        FROM CAST(to_regprocedure('slipstream.check_guard(oid, bigint)') AS bigint) guard_oid,
            LATERAL (VALUES (16384, guard_oid - 1), (guard_oid + 1, 4294967295)) r(first_oid, last_oid),
            LATERAL (SELECT * FROM pg_depend WHERE refclassid = 'pg_proc'::regclass AND refobjid BETWEEN first_oid::oid AND last_oid::oid OFFSET 0) d
        WHERE classid = 'pg_class'::regclass AND EXISTS (SELECT FROM pg_index WHERE indexrelid = objid OFFSET 0) GROUP BY refobjid OFFSET 0) f(function_oid, indexes)
    WHERE CASE WHEN slipstream.is_user_defined('pg_proc', function_oid) THEN slipstream.list_pure_functions(function_oid) && changed_functions IS NOT FALSE END
$$;
