-- Finds the expressions that mean something else under one of the primary's settings than in apply's sessions (inputsetting.go).

-- The time zone abbreviations that have another offset under one of those settings. From version 18, TimeZone defines some.
CREATE OR REPLACE FUNCTION slipstream.list_ambiguous_zones() RETURNS text[] LANGUAGE plpgsql AS $$
DECLARE
    setting slipstream.input_setting;
    own_offsets jsonb := (SELECT jsonb_object_agg(abbrev, extract(epoch FROM utc_offset)) FROM pg_timezone_abbrevs);
    zones text[] := '{}';
    samples jsonb := '[]';
BEGIN
    FOR setting IN SELECT * FROM slipstream.input_setting WHERE name IN ('timezone', 'timezone_abbreviations') LOOP
        BEGIN
            PERFORM set_config(setting.name, setting.value, true);
            zones := zones || ARRAY(SELECT abbrev FROM pg_timezone_abbrevs WHERE extract(epoch FROM utc_offset) <> (own_offsets -> abbrev)::numeric);
            -- That view has only the present offsets. These are the first times, of two a year, at which the zone had each earlier one.
            samples := samples || to_jsonb(ARRAY(SELECT jsonb_build_object('abbrev', abbrev, 'moment', min(moment), 'local_time', timezone(abbrev, min(moment)))
                FROM generate_series(timestamptz '1900-01-15 00:00+00', now(), '6 months') moment, to_char(moment, 'TZ') abbrev
                WHERE own_offsets ? abbrev GROUP BY abbrev, extract(timezone FROM moment)));
            RAISE SQLSTATE 'SS001';
        EXCEPTION WHEN SQLSTATE 'SS001' OR invalid_parameter_value THEN
        END;
    END LOOP;
    RETURN zones || ARRAY(SELECT abbrev FROM jsonb_to_recordset(samples) s(abbrev text, moment timestamptz, local_time timestamp) WHERE timezone(abbrev, moment) <> local_time);
END $$;

-- Whether an expression can pass one of those to a function that takes a time zone. Without includes_variables, only a constant counts.
CREATE OR REPLACE FUNCTION slipstream.uses_ambiguous_zone(tree text, includes_variables boolean) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
    has_variable boolean := slipstream.has_variable_zone(tree);
    zones text[];
BEGIN
    IF has_variable IS NULL THEN
        RETURN false;
    END IF;
    zones := slipstream.list_ambiguous_zones();
    -- Nearly every zone has its own local mean time, which no column of zone names holds.
    RETURN includes_variables AND has_variable AND array_remove(zones, 'LMT') <> '{}' OR zones && slipstream.list_zone_constants(tree);
END $$;

-- Whether tree, the result of parse_function_body for a body that is a string, is also the result in a session with other settings.
-- Drivers set the time zone and the date style themselves, so no constant may depend on those.
CREATE OR REPLACE FUNCTION slipstream.is_parsed_alike_in_sessions(p pg_proc, search_path text, tree text) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
    constant_settings text[] := ARRAY(
        SELECT slipstream.find_output_setting(type_oid) FROM (SELECT DISTINCT parts[1]::oid FROM regexp_matches(tree, ' :consttype (\d+)', 'g') parts) t(type_oid));
    has_times boolean := constant_settings && '{TimeZone,DateStyle}' OR tree ~ ' :consttype (1083|1183|1266|1270) ';
    setting slipstream.input_setting;
    is_alike boolean := NOT (has_times AND p.prosrc ~* '''[^'']*\m(now|today|tomorrow|yesterday)\M');
BEGIN
    FOR setting IN
        SELECT * FROM slipstream.input_setting WHERE value <> current_setting(name) AND (has_times OR name !~ '^(timezone|datestyle)')
        UNION SELECT * FROM (VALUES ('timezone', 'Asia/Kolkata'), ('datestyle', 'ISO, DMY'), ('datestyle', 'ISO, MDY')) v WHERE has_times
    LOOP
        BEGIN
            PERFORM set_config(setting.name, setting.value, true);
            is_alike := is_alike AND slipstream.parse_function_body(p, search_path) = tree IS TRUE;
            RAISE SQLSTATE 'SS001';
        EXCEPTION WHEN SQLSTATE 'SS001' OR invalid_parameter_value THEN
        END;
    END LOOP;
    RETURN is_alike;
END $$;

-- What makes apply compute another result for an expression than the primary's writer, or NULL. includes_variables is that of uses_ambiguous_zone.
CREATE OR REPLACE FUNCTION slipstream.find_input_dependency(tree text, includes_variables boolean DEFAULT true) RETURNS text LANGUAGE plpgsql STRICT AS $$
DECLARE
    -- PostgreSQL takes JSON_VALUE and hstore's populate_record for immutable, although they call these types' input functions.
    input_types oid[];
    hashes_containers boolean;
BEGIN
    IF slipstream.uses_ambiguous_zone(tree, includes_variables) THEN
        RETURN 'a time zone abbreviation that the primary''s TimeZone or timezone_abbreviations redefines';
    END IF;
    SELECT array_agg(parts[2]::oid) FILTER (WHERE prosrc = 'hstore_populate_record'), bool_or(prosrc ~ '^hash(enum|_(record|array|range|multirange))')
    INTO input_types, hashes_containers
    FROM regexp_matches(tree, ' :funcid (\d+) :funcresulttype (\d+)', 'g') parts, LATERAL (SELECT prosrc FROM pg_proc WHERE oid = parts[1]::oid OFFSET 0) p;
    input_types := input_types || ARRAY(SELECT parts[1]::oid FROM regexp_matches(tree, '\{JSONRETURNING :format \{[^{}]*\} :typid (\d+)', 'g') parts);
    IF hashes_containers AND 'e' IN (SELECT typtype FROM slipstream.expand_types(slipstream.list_tree_types(tree))) THEN
        RETURN 'the hash of an enum, which differs between servers';
    ELSIF input_types = '{}' THEN
        RETURN NULL;
    ELSIF 'd' IN (SELECT typtype FROM slipstream.expand_types(input_types)) THEN
        RETURN 'the constraints of a domain, which apply does not check';
    ELSIF 'e' IN (SELECT typtype FROM slipstream.expand_types(input_types)) THEN
        RETURN 'the present labels of an enum';
    ELSIF 'timetz'::regtype IN (SELECT oid FROM slipstream.expand_types(input_types)) THEN -- Only its input depends on a setting.
        RETURN 'the setting TimeZone';
    END IF;
    RETURN (SELECT 'the setting ' || min(name) FROM unnest(input_types) type_oid, slipstream.find_output_setting(type_oid) name
        WHERE name NOT IN ('extra_float_digits', 'bytea_output'));
END $$;

-- The types of an expression and of its parts.
CREATE OR REPLACE FUNCTION slipstream.list_tree_types(tree text) RETURNS oid[] LANGUAGE sql IMMUTABLE AS $$
    SELECT ARRAY(SELECT DISTINCT parts[1]::oid FROM regexp_matches(tree, ' :\w*type(?:id)? (\d+)', 'g') parts)
$$;
