-- Samples the behavior of the libraries that an expression uses. The primary and a store compare the results (libraries.go).

-- The offsets of a zone from 1970 to 2050, with the half hour of each transition, or NULL if zone is none.
CREATE OR REPLACE FUNCTION slipstream.sample_zone(zone text) RETURNS text LANGUAGE plpgsql STABLE AS $$
DECLARE
    step interval := '512 hours';
    starts timestamptz[] := ARRAY(SELECT generate_series(timestamptz '1970-01-01 00:00+00', '2050-01-01 00:00+00', step));
BEGIN
    FOR level IN 0..5 LOOP -- Each level keeps the periods that have a transition, and the next one divides them.
        starts := ARRAY(SELECT start + n * step FROM unnest(starts) start, generate_series(0, CASE level WHEN 0 THEN 0 ELSE 3 END) n
            WHERE timezone(zone, start + (n + 1) * step) - timezone(zone, start + n * step) <> step);
        step := step / 4;
    END LOOP;
    RETURN ARRAY(SELECT (start, timezone(zone, start)) FROM unnest(starts || timestamptz '2050-01-01 00:00+00') start ORDER BY start)::text;
EXCEPTION WHEN invalid_parameter_value THEN
    RETURN NULL;
END $$;

-- A digest of each zone's offsets in every second week from 2018 to 2034.
CREATE OR REPLACE FUNCTION slipstream.digest_all_zones() RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (SELECT jsonb_object_agg('variable zone ' || name, (SELECT sum(timestamp_hash(timezone(name, moment)))
            FROM generate_series(timestamptz '2018-01-01 00:00+00', '2035-01-01 00:00+00', '336 hours') moment))
        FROM pg_timezone_names WHERE name ~ '/' AND name !~ '^(posix|Etc)/');
END $$;

-- A digest for each stemmer that an expression uses and that PostgreSQL 18 has changed. A configuration that is no constant counts as English.
-- The last two samples are "utlostes" with a diaeresis and "ice" with a cedilla.
CREATE OR REPLACE FUNCTION slipstream.digest_stemmers(tree text) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (SELECT coalesce(jsonb_object_agg(language, hashtext(concat(ts_lexize(oid, word)))), '{}')
        FROM pg_ts_dict, (VALUES ('english', 'egged'), ('german', 'lehrerin'), ('italian', 'divano')
            UNION ALL SELECT name, convert_from(latin1_word, 'LATIN1') FROM (VALUES ('swedish', decode('75746cf673746573', 'hex')), ('dutch', decode('69e765', 'hex'))) l(name, latin1_word)
                WHERE getdatabaseencoding() IN ('UTF8', 'LATIN1')) s(language, word)
        WHERE CASE WHEN dictinitoption ~* format('language = %L', language)
            THEN slipstream.uses_text_search(tree, slipstream.add_text_search_users(ARRAY[oid])) AND (language = 'english' OR NOT slipstream.uses_text_search(tree, '{}')) END);
END $$;

CREATE OR REPLACE FUNCTION slipstream.sort_texts(texts text[], text_collation regcollation) RETURNS text LANGUAGE plpgsql STABLE STRICT AS $$
DECLARE
    sorted text;
BEGIN
    EXECUTE format('SELECT array_agg(s ORDER BY s COLLATE %s, s COLLATE "C")::text FROM unnest($1) s', text_collation) INTO sorted USING texts;
    RETURN sorted;
END $$;

-- How an expression's functions and collations treat the characters that versions of Unicode have added, order ASCII, and stem words.
CREATE OR REPLACE FUNCTION slipstream.digest_text_functions(tree text) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
DECLARE
    functions text := (SELECT concat(string_agg((SELECT prosrc FROM pg_proc WHERE oid = parts[1]::oid), ' ')) FROM regexp_matches(tree, ' :(?:op)?funcid (\d+)', 'g') parts);
    uses_default_collation boolean := functions ~ 'citext|trgm|similarity';
    classifies boolean := uses_default_collation OR functions ~ '\m(lower|upper|initcap|casefold)\M|icn?like|regex';
    compares boolean := functions ~ '(text|bpchar|name)_?([lg][te]|cmp|larger|smaller)\M' OR tree ~ '\{MINMAX[^{}]* :inputcollid [1-9]';
    uses_text_search boolean := functions ~ 'to_ts(vector|query)';
    characters text[];
    text_collation regcollation;
    unicode_sample text := '';
    order_sample text := '';
BEGIN
    IF NOT (classifies OR compares OR uses_text_search OR functions ~ 'normalize') THEN
        RETURN '{}';
    END IF;
    IF getdatabaseencoding() = 'UTF8' THEN -- Nearly every version has added a letter to Latin Extended-D, and a script.
        characters := ARRAY(SELECT chr(generate_series(x'A7B0'::integer, x'A7FF'::integer))
            UNION ALL SELECT chr(generate_series(x'10000'::integer, x'1EFFF'::integer, 32)) UNION ALL SELECT chr(generate_series(x'2A000'::integer, x'3FFFF'::integer, 512)));
    END IF;
    FOR text_collation IN SELECT parts[1]::oid
        FROM regexp_matches(concat(tree, CASE WHEN uses_default_collation THEN ' :inputcollid 100' END), ' :inputcollid ([1-9]\d*)', 'g') WITH ORDINALITY m(parts, n)
        GROUP BY 1 ORDER BY min(n)
    LOOP
        IF classifies THEN
            EXECUTE format('SELECT concat($2, lower(s), upper(s), initcap(s)) FROM (SELECT $1 COLLATE %s) v(s)', text_collation)
                INTO unicode_sample USING array_to_string(characters, 'a '), unicode_sample;
        END IF;
        IF compares THEN
            unicode_sample := concat(unicode_sample, slipstream.sort_texts(characters, text_collation));
            order_sample := order_sample || slipstream.sort_texts(ARRAY(SELECT chr(code) || unnest(ARRAY['', 'm']) FROM generate_series(32, 126) code), text_collation);
        END IF;
    END LOOP;
    IF uses_text_search THEN -- 3748 is the configuration simple.
        unicode_sample := concat(unicode_sample, to_tsvector(3748::regconfig, array_to_string(characters, ' ')));
    END IF;
    IF functions ~ 'normalize' THEN
        unicode_sample := concat(unicode_sample, normalize(array_to_string(characters, ' '), NFKD));
    END IF;
    RETURN jsonb_strip_nulls(jsonb_build_object('unicode', hashtext(unicode_sample), 'order', hashtext(nullif(order_sample, ''))))
        || CASE WHEN uses_text_search THEN slipstream.digest_stemmers(tree) ELSE '{}' END;
END $$;

-- An object with a digest for each library that an expression uses. A transaction caches it, because each partition of a table has the same.
CREATE OR REPLACE FUNCTION slipstream.digest_libraries(tree text) RETURNS jsonb LANGUAGE plpgsql STABLE STRICT /* fixed settings */ AS $$
DECLARE
    tree_hash bigint := hashtextextended(regexp_replace(tree, ' :location -?\d+', '', 'g'), 0);
    cache_name text := 'slipstream.library_digests_' || (tree_hash & 63)::text;
    cached text := current_setting(cache_name, true);
    has_variable_zone boolean;
    digests jsonb;
BEGIN
    IF starts_with(cached, tree_hash::text || '=') AND length(cached) < 65536 AND cached ~ '^-?[0-9]+=\{("[ +-Z_a-z]+": -?[0-9]{1,15}(, )?)*\}$' THEN -- Any role can set it.
        RETURN split_part(cached, '=', 2)::jsonb;
    END IF;
    has_variable_zone := slipstream.has_variable_zone(tree);
    digests := slipstream.digest_text_functions(tree) || CASE WHEN has_variable_zone THEN slipstream.digest_all_zones() ELSE '{}' END
        || (SELECT jsonb_strip_nulls(coalesce(jsonb_object_agg('zone ' || zone, hashtext(slipstream.sample_zone(zone))), '{}'))
            -- A shorter name can be an abbreviation, whose meaning depends on the session.
            FROM unnest(CASE WHEN has_variable_zone IS NOT NULL THEN slipstream.list_zone_constants(tree) END) zone WHERE length(zone) > 5);
    PERFORM set_config(cache_name, concat(tree_hash, '=', digests), true) WHERE digests <> '{}';
    RETURN digests;
EXCEPTION WHEN data_exception OR config_file_error OR undefined_object OR insufficient_privilege OR feature_not_supported OR internal_error THEN
    RETURN '{}'; -- A collation or a text search object is unusable.
END $$;
