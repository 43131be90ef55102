-- Apply evaluates an index's expressions as the store's superuser. It may run a user's function for that only if the function is pure:
-- one expression or query that reads no table, and calls only other pure functions and immutable built-in or extension code (index_function.go).

-- The parsed body of a function as search_path resolves it, or NULL unless it is one statement in SQL or one RETURN in PL/pgSQL.
-- It is empty if a name resolves to nothing.
CREATE OR REPLACE FUNCTION slipstream.parse_function_body(p pg_proc, search_path text) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    probe text := 'slipstream.function_probe_' || pg_backend_pid()::text;
    source text := regexp_replace(p.prosrc, '^([ \t\n\r]*--[^\n\r]*[\n\r])+', ''); -- Leading comments can have semicolons.
    -- Without a semicolon, the text cannot end the statement that contains it.
    body text := CASE (SELECT lanname FROM pg_language WHERE oid = p.prolang) WHEN 'sql' THEN substring(source FROM '^([^;]*)[;\s]*$')
        WHEN 'plpgsql' THEN substring(source FROM '(?i)^\s*BEGIN\s+RETURN\M([^;]*);\s*END[;\s]*$') END;
    statement text := format(E'CREATE FUNCTION %s(%s) RETURNS %s RETURN (%s\n); SET LOCAL search_path = pg_catalog, pg_temp',
        probe, pg_get_function_identity_arguments(p.oid), pg_get_function_result(p.oid), body);
    tree text;
BEGIN
    IF p.prosqlbody IS NOT NULL OR body IS NULL THEN
        RETURN p.prosqlbody;
    END IF;
    PERFORM set_config('search_path', search_path, true);
    EXECUTE statement;
    tree := (SELECT prosqlbody FROM pg_proc WHERE oid = probe::regproc AND proargtypes = p.proargtypes AND prorettype = p.prorettype);
    RAISE SQLSTATE 'SS001';
EXCEPTION WHEN undefined_function OR undefined_object THEN
    RETURN '';
WHEN SQLSTATE 'SS001' OR syntax_error_or_access_rule_violation OR data_exception OR feature_not_supported OR invalid_schema_name OR program_limit_exceeded THEN
    RETURN tree;
END $$;

-- Whether no role that can parse the function's body gets another result than tree. An index is built as the table's owner and
-- maintained as the superuser, and a role has its own meaning of $user, and skips the schemas that it may not use.
CREATE OR REPLACE FUNCTION slipstream.is_parsed_alike(p pg_proc, search_path text, tree text) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
    maximum_path_count constant integer := 32;
    paths text[] := '{NULL}';
    element text;
    schema_name name;
BEGIN
    FOR element IN SELECT parts[1] FROM regexp_matches(search_path, '"(?:[^"]|"")*"|[^ ,]+', 'g') parts LOOP
        schema_name := CASE WHEN element ~ '^"([^"]|"")*"$' THEN replace(substr(element, 2, length(element) - 2), '""', '"')
            WHEN element ~ '^[A-Za-z0-9_$]+$' THEN lower(element COLLATE "C") END;
        paths := ARRAY(SELECT nullif(concat_ws(', ', path, choice), '') FROM unnest(paths) path, (
            SELECT element WHERE schema_name <> '$user'
            UNION ALL SELECT quote_ident(nspname) FROM pg_namespace JOIN pg_authid ON rolname = nspname WHERE schema_name = '$user'
            UNION ALL SELECT NULL WHERE schema_name = '$user'
                OR EXISTS (SELECT FROM pg_namespace WHERE nspname = schema_name AND NOT has_schema_privilege('public', oid, 'USAGE'))) c(choice));
        IF schema_name IS NULL OR cardinality(paths) > maximum_path_count THEN
            RETURN false;
        END IF;
    END LOOP;
    RETURN cardinality(paths) = 1 OR (SELECT bool_and(slipstream.parse_function_body(p, coalesce(path, '')) IN (tree, '') IS TRUE) FROM unnest(paths) path);
END $$;

-- Whether a call can run code that tree, the result of parse_function_body, does not show.
CREATE OR REPLACE FUNCTION slipstream.has_implicit_code(p pg_proc, tree text, types oid[]) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
    -- In PL/pgSQL, the variable found hides a parameter, and a variable can hide a column.
    RETURN p.prolang = (SELECT oid FROM pg_language WHERE lanname = 'plpgsql') AND ('found' = ANY (coalesce(p.proargnames, '{}'))
            OR tree ~ '\{VAR ' AND EXISTS (SELECT FROM unnest(p.proargnames || 'found'::text) name
                WHERE CASE WHEN name ~ '^\w*$' THEN tree ~ (' :colnames \([^{}]*"' || name || '"') OR tree ~ '\\[{}]' ELSE true END))
        -- The result is cast to the declared type.
        OR EXISTS (SELECT FROM pg_cast WHERE castsource = ANY (types) AND casttarget = p.prorettype AND slipstream.is_user_defined('pg_cast', oid))
        -- That cast and the input of a constant check the constraints of a domain, also inside another type.
        OR EXISTS (SELECT FROM pg_type t JOIN pg_type element ON element.oid = coalesce(nullif(t.typelem, 0), t.oid)
            WHERE t.oid = ANY (p.prorettype || ARRAY(SELECT parts[1]::oid FROM regexp_matches(tree, ' :consttype (\d+)', 'g') parts))
              AND element.typtype <> 'e' AND (slipstream.is_user_defined('pg_type', element.oid) OR element.typtype IN ('c', 'm') AND element.oid >= 16384));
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
    -- Applications declare the extension's unaccent(regdictionary, text) again, as IMMUTABLE.
    IF p.prosrc = 'unaccent_dict' AND p.pronargs = 2 AND EXISTS (SELECT FROM pg_proc WHERE proname = 'unaccent'
            AND (prolang, probin, prosrc, proargtypes, prorettype, proisstrict) = (p.prolang, p.probin, p.prosrc, p.proargtypes, p.prorettype, p.proisstrict)
            AND NOT slipstream.is_user_defined('pg_proc', oid)) THEN
        RETURN functions;
    END IF;
    search_path := coalesce(substring(p.proconfig[1] FROM '=(.*)$'), search_path);
    tree := slipstream.parse_function_body(p, search_path);
    types := ARRAY(SELECT DISTINCT parts[1]::oid FROM regexp_matches(tree, ' :(?:param|const|var|funcresult|opresult|result|agg)type (\d+)', 'g') parts);
    IF tree IS NULL OR tree = '' OR tree ~ ' :relid [1-9]' OR EXISTS (SELECT FROM pg_type WHERE oid = ANY (types) AND typtype = 'c')
            OR tree ~ ('\{(?!(QUERY|FROMEXPR|TARGETENTRY|RTE|RANGETBL(ENTRY|REF|FUNCTION)|ALIAS|SORTGROUPCLAUSE|SUBLINK|AGGREF|PARAM|CONST|VAR|(CASE)?WHEN|'
                || '(FUNC|OP|DISTINCT|NULLIF|SCALARARRAYOP|BOOL|CASETEST|ARRAYCOERCE|NAMEDARG)EXPR|(CASE|COALESCE|MINMAX|ARRAY|COLLATE)(EXPR)?|'
                || '(NULL|BOOLEAN)TEST|RELABELTYPE|COERCEVIAIO|SUBSCRIPTINGREF) )')
            OR p.prosqlbody IS NULL AND NOT slipstream.is_parsed_alike(p, search_path, tree) OR slipstream.has_implicit_code(p, tree, types) THEN
        RETURN NULL;
    END IF;
    IF p.prosqlbody IS NULL AND NOT slipstream.is_parsed_alike_in_sessions(p, search_path, tree) OR slipstream.find_input_dependency(tree) IS NOT NULL THEN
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
        -- The names in an extension's string body resolve through the caller's search path too.
        IF slipstream.is_user_defined('pg_proc', callee.oid) OR callee.oid >= 16384 AND callee.prosqlbody IS NULL AND search_path <> 'pg_catalog, pg_temp'
                AND callee.prolang IN (SELECT oid FROM pg_language WHERE lanname NOT IN ('c', 'internal')) AND concat(callee.proconfig) !~ 'search_path=' THEN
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

-- Why ANALYZE must not evaluate the expressions of a statistics object, or NULL. PostgreSQL accepts any function in them, and
-- one such as query_to_xml runs a user's SQL. No built-in function that is stable and parallel safe does.
CREATE OR REPLACE FUNCTION slipstream.find_statistics_refusal(expressions pg_node_tree) RETURNS text LANGUAGE sql STABLE AS $$
    SELECT format('it calls %s, which is not immutable', p.oid::regprocedure)
    FROM regexp_matches(expressions::text, ' :(?:op)?funcid (\d+)', 'g') parts JOIN pg_proc p ON p.oid = parts[1]::oid
    WHERE provolatile <> 'i' AND NOT (provolatile = 's' AND proparallel = 's' AND p.oid < 16384) LIMIT 1
$$;

-- The user-defined functions that indexes call.
CREATE OR REPLACE FUNCTION slipstream.list_indexed_functions() RETURNS TABLE (function_oid oid, indexes oid[]) LANGUAGE sql AS $$
    SELECT * FROM (
        SELECT refobjid, array_agg(objid)
        -- The OID ranges omit check_guard, on which the guard of every sequence depends.
        FROM CAST(to_regprocedure('slipstream.check_guard(oid, bigint)') AS bigint) guard_oid,
            LATERAL (VALUES (16384, guard_oid - 1), (guard_oid + 1, 4294967295)) r(first_oid, last_oid),
            LATERAL (SELECT * FROM pg_depend WHERE refclassid = 'pg_proc'::regclass AND refobjid BETWEEN first_oid::oid AND last_oid::oid OFFSET 0) d
        WHERE classid = 'pg_class'::regclass AND EXISTS (SELECT FROM pg_index WHERE indexrelid = objid OFFSET 0) GROUP BY refobjid OFFSET 0) f(function_oid, indexes)
    WHERE slipstream.is_user_defined('pg_proc', function_oid)
$$;

-- The indexes whose functions are no longer pure, or include one of changed_functions.
CREATE OR REPLACE FUNCTION slipstream.list_outdated_indexes(changed_functions oid[]) RETURNS SETOF oid LANGUAGE sql AS $$
    SELECT DISTINCT unnest(indexes) FROM slipstream.list_indexed_functions() WHERE slipstream.list_pure_functions(function_oid) && changed_functions IS NOT FALSE
$$;
