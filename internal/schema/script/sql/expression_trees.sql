-- Finds the text search objects and the time zones that a parsed expression uses.

-- The text search dictionaries and configurations in objects, and those that use one of them.
CREATE OR REPLACE FUNCTION slipstream.add_text_search_users(objects oid[]) RETURNS oid[] LANGUAGE plpgsql STABLE AS $$
BEGIN
    -- A thesaurus names its subdictionary in an option.
    objects := objects || ARRAY(SELECT thesaurus.oid FROM pg_ts_dict thesaurus, pg_ts_dict d
        WHERE d.oid = ANY (objects) AND thesaurus.dictinitoption ~* 'dictionary' AND strpos(lower(thesaurus.dictinitoption), lower(d.dictname)) > 0);
    RETURN objects || ARRAY(SELECT DISTINCT mapcfg FROM pg_ts_config_map WHERE mapdict = ANY (objects));
END $$;

-- Whether an expression can use one of objects, which is a result of add_text_search_users.
CREATE OR REPLACE FUNCTION slipstream.uses_text_search(tree text, objects oid[]) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
DECLARE
    types text := format('(?:%s|%s|%s|%s)', 'regconfig'::regtype::oid, 'regdictionary'::regtype::oid, 'regconfig[]'::regtype::oid, 'regdictionary[]'::regtype::oid);
BEGIN
    RETURN tree ~ format(' :(var|funcresult|opresult|result|refres)type %s ', types)
        -- The bytes of a constant are in little-endian order, and can be signed.
        OR EXISTS (SELECT FROM regexp_matches(tree, format(' :consttype %s [^{}]* \[ (\S+) (\S+) (\S+) (\S+) ', types), 'g') bytes
            WHERE (SELECT sum((bytes[n]::bigint & 255) << 8 * (n - 1)) FROM generate_series(1, 4) n)::bigint::oid = ANY (objects))
        -- unaccent with one argument finds its dictionary by name.
        OR EXISTS (SELECT FROM pg_ts_dict d, pg_proc p WHERE d.oid = ANY (objects) AND dictname = 'unaccent'
            AND proname = 'unaccent' AND pronargs = 1 AND strpos(tree, format(' :funcid %s ', p.oid)) > 0);
END $$;

-- Whether an expression passes a time zone that is no constant to a function, or NULL if it passes none.
CREATE OR REPLACE FUNCTION slipstream.has_variable_zone(tree text) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    -- The zone is the first argument of timezone, and the last one of the others.
    RETURN (SELECT NOT bool_and(CASE proname WHEN 'timezone' THEN parts[2] = 'CONST' ELSE tree ~ ':consttype 25 [^{}]*\}\) :location' END)
        FROM regexp_matches(tree, ' :funcid (\d+) [^{}]*\(\{(\w+)', 'g') parts, LATERAL (SELECT * FROM pg_proc WHERE oid = parts[1]::oid OFFSET 0) p
        WHERE p.oid < 16384 AND prosrc ~ '_zone$');
END $$;

-- The string constants of an expression that can be the name or the abbreviation of a time zone, in upper case.
CREATE OR REPLACE FUNCTION slipstream.list_zone_constants(tree text) RETURNS text[] LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN ARRAY(SELECT (SELECT upper(string_agg(chr(code::integer), '') COLLATE "C") FROM string_to_table(trim(parts[1]), ' ') code)
        FROM regexp_matches(tree, ':consttype (?:19|25|1042|1043) [^{}]*\[(?: \S+ 0 0 0)?((?: (?:4[3-9]|[5-9]\d|1[01]\d|12[0-2])){1,40})(?: 0| 32)* \]', 'g') parts);
END $$;
