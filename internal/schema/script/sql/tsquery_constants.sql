-- The output function of tsquery omits the parentheses of a & (b & c) and of a | (b | c), so its text is parsed as another value.

-- The text of a nonempty tsquery, from the items of its binary format. Without is_exact, it is that of the output function.
CREATE OR REPLACE FUNCTION slipstream.format_tsquery(items bytea, encoding name, is_exact boolean) RETURNS text LANGUAGE plpgsql STABLE AS $$
DECLARE
    item_offset integer := 0;
    lexeme bytea;
    distance integer;
    tokens text[];
    -- Those of the operators |, &, <-> and ! are 1 to 4, and that of an operand is 5.
    priorities integer[];
    priority integer;
    stack text[];
    stack_priorities integer[];
    depth integer := 0;
BEGIN
    WHILE item_offset < length(items) LOOP
        IF get_byte(items, item_offset) = 1 THEN -- A bitmap of weights, a prefix flag and a null-terminated lexeme of under 2048 characters.
            lexeme := substr(items, item_offset + 4, 8192);
            lexeme := substr(lexeme, 1, position(decode('00', 'hex') IN lexeme) - 1);
            priority := 5;
            tokens := tokens || (format('''%s''', replace(replace(convert_from(lexeme, encoding), '''', ''''''), chr(92), repeat(chr(92), 2)))
                || rtrim(':' || repeat('*', get_byte(items, item_offset + 2)) || array_to_string(ARRAY(
                    SELECT chr(65 + n) FROM generate_series(0, 3) n WHERE get_byte(items, item_offset + 1) & (8 >> n) <> 0), ''), ':'));
            item_offset := item_offset + 4 + length(lexeme);
        ELSE
            priority := (ARRAY[4, 2, 1, 3])[get_byte(items, item_offset + 1)];
            distance := CASE priority WHEN 3 THEN 256 * get_byte(items, item_offset + 2) + get_byte(items, item_offset + 3) END;
            tokens := tokens || (ARRAY['|', '&', CASE distance WHEN 1 THEN '<->' ELSE format('<%s>', distance) END, '!'])[priority];
            item_offset := item_offset + CASE priority WHEN 3 THEN 4 ELSE 2 END;
        END IF;
        priorities := priorities || priority;
    END LOOP;
    -- An operator precedes its right operand, which precedes its left one.
    FOR n IN REVERSE cardinality(tokens)..1 LOOP
        priority := priorities[n];
        IF priority = 5 THEN
            depth := depth + 1;
            stack[depth] := '';
        ELSIF stack_priorities[depth] < priority OR stack_priorities[depth] = priority AND (priority = 3 OR priority < 3 AND is_exact) THEN
            stack[depth] := format('( %s )', stack[depth]);
        END IF;
        IF priority >= 4 THEN
            stack[depth] := tokens[n] || stack[depth];
        ELSE
            depth := depth - 1;
            stack[depth] := format(CASE WHEN stack_priorities[depth] < priority THEN '( %s ) %s %s' ELSE '%s %s %s' END, stack[depth], tokens[n], stack[depth + 1]);
        END IF;
        stack_priorities[depth] := priority;
    END LOOP;
    RETURN stack[1];
END $$;

-- The items of a stored tsquery, in its binary format and the database's encoding. content has their count, 12 bytes for each, and the lexemes.
CREATE OR REPLACE FUNCTION slipstream.convert_stored_tsquery(content bytea) RETURNS bytea LANGUAGE sql IMMUTABLE AS $$
    SELECT string_agg(CASE WHEN get_byte(item, 0) = 1 THEN substr(item, 1, 3) || substr(content,
                5 + 12 * item_count + (get_byte(item, 9) >> 4) + (get_byte(item, 10) << 4) + (get_byte(item, 11) << 12),
                get_byte(item, 8) + ((get_byte(item, 9) & 15) << 8) + 1)
            WHEN get_byte(item, 1) = 4 THEN substr(item, 1, 2) || substr(item, 4, 1) || substr(item, 3, 1)
            ELSE substr(item, 1, 2) END, '' ORDER BY n)
    FROM (SELECT get_byte(content, 0) + (get_byte(content, 1) << 8) + (get_byte(content, 2) << 16) + (get_byte(content, 3) << 24)) header(item_count),
        generate_series(0, item_count - 1) n, substr(content, 5 + 12 * n, 12) item
$$;

-- Whether a constant of a node tree can have two consecutive items for & or for |.
CREATE OR REPLACE FUNCTION slipstream.may_have_right_nested_tsquery(tree text) RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
    RETURN CASE WHEN strpos(tree, ' 2 2 0 0 ') > 0 OR strpos(tree, ' 2 3 0 0 ') > 0
        THEN tree ~ ' 2 2 0 0( -?[0-9]+){8} 2 2 0 0 | 2 3 0 0( -?[0-9]+){8} 2 3 0 0 ' ELSE false END;
END $$;

-- Adds the parentheses to the constants in the deparsed text of a tree, each of which cast_text follows.
-- describe_tsquery_constants reveals those that it cannot restore.
CREATE OR REPLACE FUNCTION slipstream.restore_tsquery_constants(deparsed text, tree text, cast_text text) RETURNS text LANGUAGE plpgsql STABLE AS $$
DECLARE
    items bytea;
BEGIN
    IF slipstream.may_have_right_nested_tsquery(tree) THEN
        FOR items IN SELECT DISTINCT slipstream.convert_stored_tsquery(content) FROM slipstream.list_constants(tree, '{tsquery,tsquery[]}')
            WHERE length(content) > 4 AND (SELECT typoutput FROM pg_type WHERE oid = type_oid) = 'tsqueryout'::regproc
        LOOP
            deparsed := replace(deparsed, slipstream.quote_constant(slipstream.format_tsquery(items, getdatabaseencoding(), false)) || cast_text,
                slipstream.quote_constant(slipstream.format_tsquery(items, getdatabaseencoding(), true)) || cast_text);
        END LOOP;
    END IF;
    RETURN deparsed;
END $$;

-- A list with one binding, whose name is a hash of the constants that hold a tsquery. It is empty if their text is exact.
CREATE OR REPLACE FUNCTION slipstream.describe_tsquery_constants(tree text) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
    IF NOT slipstream.may_have_right_nested_tsquery(tree) THEN
        RETURN '[]';
    END IF;
    RETURN slipstream.describe_constants(ARRAY(SELECT slipstream.clear_type_oid(type_oid, content) FROM slipstream.list_constants(tree, '{tsquery,tsquery[]}')));
END $$;
