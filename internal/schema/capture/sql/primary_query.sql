-- An event trigger is told neither the table nor the clauses of a command, so some functions search the text that is running.
-- One query string can have thousands of commands. So a long one is searched once, and a setting of the session keeps the result.
-- A role that forges such a setting achieves no more than by writing other text.

-- The value that cache_value has stored under the name during the present query, or NULL.
CREATE OR REPLACE FUNCTION slipstream.get_cached_value(cache_name text) RETURNS text LANGUAGE plpgsql STABLE AS $$
DECLARE
    prefix constant text := extract(epoch FROM statement_timestamp()) || ' ';
    stored constant text := current_setting('slipstream.query_' || cache_name, true);
BEGIN
    RETURN CASE WHEN starts_with(stored, prefix) THEN substr(stored, length(prefix) + 1) END;
END $$;

-- Returns value, which was computed from source. It stores the value only if source is long.
CREATE OR REPLACE FUNCTION slipstream.cache_value(cache_name text, source text, value text, is_local boolean DEFAULT false) RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
    IF octet_length(source) > 4096 THEN
        PERFORM set_config('slipstream.query_' || cache_name, extract(epoch FROM statement_timestamp()) || ' ' || value, is_local);
    END IF;
    RETURN value;
END $$;

-- Whether the client's query has the lowercase keyword and matches the pattern, in any case. A keyword must always come with the same pattern.
CREATE OR REPLACE FUNCTION slipstream.matches_query(keyword text, pattern text) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
DECLARE
    -- A regular expression needs 4 bytes for each character, in one allocation. A longer query matches by its keyword alone.
    max_searched_bytes constant integer := 200000000;
    result text := slipstream.get_cached_value(keyword);
    query text;
BEGIN
    IF result IS NULL THEN
        query := coalesce(current_query(), '');
        result := slipstream.cache_value(keyword, query, CASE WHEN strpos(lower(query COLLATE "C"), keyword) = 0 THEN false
            WHEN octet_length(query) > max_searched_bytes THEN true ELSE query ~* pattern END::text);
    END IF;
    RETURN result = 'true';
END $$;

-- The first 20,000 characters of the client's query. They can have a password, and a pool gives the session to another client,
-- so this cache ends with the transaction.
CREATE OR REPLACE FUNCTION slipstream.get_query_prefix() RETURNS text LANGUAGE plpgsql STABLE AS $$
DECLARE
    prefix constant text := slipstream.get_cached_value('prefix');
    query constant text := CASE WHEN prefix IS NULL THEN coalesce(current_query(), '') END;
BEGIN
    RETURN coalesce(prefix, slipstream.cache_value('prefix', query, left(query, 20000), is_local => true));
END $$;

-- It quotes the statements that PL/pgSQL functions are running.
CREATE OR REPLACE FUNCTION slipstream.get_call_stack() RETURNS text LANGUAGE plpgsql STABLE AS $$
DECLARE
    context text;
BEGIN
    GET DIAGNOSTICS context = PG_CONTEXT;
    RETURN context;
END $$;

-- At least the user's functions that the call stack names. Its wording and its quotation marks depend on lc_messages.
CREATE OR REPLACE FUNCTION slipstream.list_running_functions(call_stack text) RETURNS oid[] LANGUAGE plpgsql STABLE AS $$
DECLARE
    frames text := CASE WHEN octet_length(call_stack) > 40000 THEN left(call_stack, 5000) || chr(10) || right(call_stack, 5000) ELSE call_stack END;
    names name[];
BEGIN
    -- Most commands have only Slipstream's own frames.
    SELECT string_agg(line, chr(10)) INTO frames FROM string_to_table(frames, chr(10)) line WHERE strpos(line, 'slipstream.') = 0;
    IF frames IS NULL THEN
        RETURN '{}';
    END IF;
    names := regexp_split_to_array(frames, '[^\w$]+')
        || ARRAY(SELECT replace(parts[1], '""', '"') FROM regexp_matches(frames, '"((?:[^"\n]|"")+)"', 'g') parts);
    RETURN ARRAY(SELECT oid FROM (SELECT oid, pronamespace FROM pg_proc WHERE proname = ANY (names) OFFSET 0) named
        WHERE oid >= 16384 AND pronamespace <> 'slipstream'::regnamespace);
END $$;

-- The call stack has no statement of a function of LANGUAGE sql, so these are the bodies of those.
CREATE OR REPLACE FUNCTION slipstream.list_running_bodies(call_stack text) RETURNS text[] LANGUAGE plpgsql STABLE AS $$
DECLARE
    sql_language constant oid := 14;
    functions constant oid[] := slipstream.list_running_functions(call_stack);
BEGIN
    IF functions = '{}' THEN
        RETURN '{}';
    END IF;
    RETURN ARRAY(SELECT prosrc FROM pg_proc WHERE oid = ANY (functions) AND prolang = sql_language);
END $$;

-- The statement at the start of source, up to its semicolon. A space replaces each comment, and '' each string constant.
CREATE OR REPLACE FUNCTION slipstream.read_first_statement(source text) RETURNS text LANGUAGE plpgsql IMMUTABLE AS $body$
DECLARE
    -- A dollar quote, a word, spaces, or any other character.
    token_pattern constant text := '\$(?:[^\u0001-@\[-\^`{-\u007f][^\u0001-/:-@\[-\^`{-\u007f]*)?\$|\w+| +|.';
    token text;
    previous text := '';
    -- What ends the present constant, name or line comment.
    terminator text;
    comment_depth integer := 0;
    has_escapes boolean := false;
    kept text[] := '{}';
BEGIN
    FOR token IN SELECT parts[1] FROM regexp_matches(source, token_pattern, 'g') parts LOOP
        IF comment_depth > 0 THEN
            IF previous || token IN ('/*', '*/') THEN
                comment_depth := comment_depth + CASE token WHEN '*' THEN 1 ELSE -1 END;
                token := '';
            END IF;
        ELSIF terminator = '''' AND has_escapes AND previous = chr(92) THEN
            token := '';
        ELSIF terminator IS NOT NULL THEN
            IF terminator = '"' THEN
                kept := kept || token;
            END IF;
            IF token = terminator OR terminator = chr(10) AND token = chr(13) THEN
                terminator := NULL;
            END IF;
        ELSIF token = ';' THEN
            EXIT;
        ELSIF previous || token IN ('/*', '--') THEN
            kept[cardinality(kept)] := ' ';
            comment_depth := (token = '*')::integer;
            terminator := CASE token WHEN '-' THEN chr(10) END;
            token := '';
        ELSIF token = '''' OR token LIKE '$%$' AND previous !~ '^[\w$]$|^\w+$' THEN
            has_escapes := previous IN ('e', 'E') OR previous = '''' AND has_escapes;
            terminator := token;
            kept := kept || ''''''::text;
        ELSE
            terminator := CASE token WHEN '"' THEN token END;
            kept := kept || token;
        END IF;
        previous := token;
    END LOOP;
    RETURN array_to_string(kept, '');
END $body$;

CREATE OR REPLACE FUNCTION slipstream.unquote_identifier(identifier text) RETURNS name LANGUAGE sql IMMUTABLE AS $$
    SELECT CASE WHEN starts_with(identifier, '"') THEN replace(left(substr(identifier, 2), -1), '""', '"') ELSE lower(identifier COLLATE "C") END::name
$$;

-- The parts of a qualified name, or NULL if the text is none, but for example the template of one.
CREATE OR REPLACE FUNCTION slipstream.parse_qualified_name(qualified_name text) RETURNS text[] LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN ARRAY(SELECT CASE WHEN parts[1] IS NULL THEN (parse_ident(parts[2]))[1] ELSE unistr((parse_ident(parts[2]))[1]) END::name
        FROM regexp_matches(qualified_name, '([Uu]&(?="))?("(?:[^"]|"")+"|[^\s".&]+)', 'g') parts);
EXCEPTION WHEN syntax_error_or_access_rule_violation OR data_exception OR feature_not_supported THEN
    RETURN NULL;
END $$;

-- An array with an object for each ALTER TABLE of source that has SET UNLOGGED, SET EXPRESSION or REPLICA IDENTITY FULL.
-- It reads from each word ALTER, also one inside a constant or a comment, because source can be a call stack.
CREATE OR REPLACE FUNCTION slipstream.parse_table_commands(source text) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
DECLARE
    max_command_length constant integer := 65536;
    max_piece_count constant integer := 16;
    identifier constant text := '(?:(?:U&)?"(?:[^"]|"")+"|[^\s".;*()&]+)';
    command_pattern constant text := format(
        '^ALTER\s+TABLE\M\s*(?:IF\s+EXISTS\M\s*)?(?:ONLY\M[\s(]*)?(%1$s(?:\s*\.\s*%1$s){0,2})(.*)$', identifier);
    lowercase constant text := lower(source COLLATE "C");
    pieces text[];
    candidate text;
    parts text[];
    clauses text;
    commands jsonb[] := '{}';
BEGIN
    IF strpos(lowercase, 'unlogged') = 0 AND strpos(lowercase, 'expression') = 0 AND (strpos(lowercase, 'identity') = 0 OR strpos(lowercase, 'full') = 0) THEN
        RETURN '[]';
    END IF;
    pieces := string_to_array(regexp_replace(source, '\mALTER\s*(?:\sTABLE\M|/\*|--)', chr(1) || '\&', 'gi'), chr(1));
    FOR piece_index IN 2..cardinality(pieces) LOOP
        -- The next piece can begin inside a constant or a comment of this command, and so can all up to a semicolon.
        candidate := left(pieces[piece_index], max_command_length);
        IF candidate !~ '^[^''"$/-]*;' THEN
            FOR next_index IN piece_index + 1..least(piece_index + max_piece_count, cardinality(pieces)) LOOP
                candidate := candidate || left(pieces[next_index], max_command_length - length(candidate));
                EXIT WHEN strpos(candidate, ';') > 0;
            END LOOP;
        END IF;
        CONTINUE WHEN candidate !~* '\m(UNLOGGED|EXPRESSION|FULL)\M';
        -- Without standard_conforming_strings, a backslash escapes a quote in any constant.
        FOREACH candidate IN ARRAY array_remove(ARRAY[candidate, nullif(replace(candidate, chr(92) || chr(39), repeat(chr(39), 2)), candidate)], NULL) LOOP
            parts := regexp_match(slipstream.read_first_statement(candidate), command_pattern, 'i');
            clauses := (regexp_split_to_array(parts[2], '\mALTER\s+TABLE\M', 'i'))[1];
            IF clauses ~* '\m(SET\s+UNLOGGED|SET\s+EXPRESSION|REPLICA\s+IDENTITY\s+FULL)\M' THEN
                commands := commands || jsonb_build_object('name_parts', slipstream.parse_qualified_name(parts[1]),
                    'sets_unlogged', clauses ~* '\mSET\s+UNLOGGED\M', 'sets_expression', clauses ~* '\mSET\s+EXPRESSION\M',
                    'adds_generated_column', clauses ~* '\mGENERATED\M', 'sets_full_identity', clauses ~* '\mREPLICA\s+IDENTITY\s+FULL\M');
                EXIT;
            END IF;
        END LOOP;
    END LOOP;
    RETURN to_jsonb(commands);
END $$;

-- parse_table_commands of the client's query and of the running functions. The call stack differs by caller_name.
CREATE OR REPLACE FUNCTION slipstream.list_running_table_commands(caller_name text) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
DECLARE
    call_stack constant text := slipstream.get_call_stack();
    stack_key constant text := hashtextextended(call_stack, 0) || ' ';
    of_query text := slipstream.get_cached_value('commands');
    of_stack text := slipstream.get_cached_value('commands_at_' || caller_name);
    commands jsonb;
    source text;
BEGIN
    IF of_query IS NULL THEN
        source := coalesce(current_query(), '');
        of_query := slipstream.cache_value('commands', source, slipstream.parse_table_commands(source)::text);
    END IF;
    IF starts_with(of_stack, stack_key) IS NOT TRUE THEN
        of_stack := slipstream.cache_value('commands_at_' || caller_name, call_stack, stack_key || slipstream.parse_table_commands(call_stack));
    END IF;
    commands := of_query::jsonb || substr(of_stack, length(stack_key) + 1)::jsonb;
    FOREACH source IN ARRAY slipstream.list_running_bodies(call_stack) LOOP
        commands := commands || slipstream.parse_table_commands(source);
    END LOOP;
    RETURN commands;
EXCEPTION WHEN internal_error OR program_limit_exceeded OR data_exception THEN
    RAISE LOG 'slipstream could not search the running statements: %', sqlerrm;
    RETURN '[]';
END $$;
