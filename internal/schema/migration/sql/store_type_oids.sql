-- Gives types the OIDs that they have on the primary. object_typeoids.go has the invariants.

-- Whether the store's own types start at FirstStoreOID. Those of an earlier release occupy the primary's range until upgrade_renumbering.go moves them.
CREATE OR REPLACE FUNCTION slipstream.can_assign_type_oids() RETURNS boolean LANGUAGE sql STABLE AS $$
    SELECT pg_catalog.to_regtype('slipstream.object')::pg_catalog.oid >= 1073741824
$$;

-- Why a replicated type has another OID than on the primary, or NULL if none has.
CREATE OR REPLACE FUNCTION slipstream.describe_local_types() RETURNS text LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF NOT slipstream.can_assign_type_oids() THEN
        RETURN 'an earlier release has seeded the store';
    END IF;
    RETURN (SELECT format('type %s.%I could not get it', typnamespace::regnamespace, typname)
        FROM slipstream.local_type l, LATERAL (SELECT * FROM pg_type WHERE oid = l.oid OFFSET 0) t
        WHERE typnamespace::regnamespace::text !~ '^(slipstream$|pg_temp_)' ORDER BY l.oid LIMIT 1);
END $$;

CREATE OR REPLACE FUNCTION slipstream.has_primary_type_oids() RETURNS boolean LANGUAGE sql STABLE AS $$
    SELECT slipstream.describe_local_types() IS NULL
$$;

CREATE OR REPLACE FUNCTION slipstream.map_oid(value oid, old_oids oid[], new_oids oid[]) RETURNS oid LANGUAGE sql IMMUTABLE AS $$
    SELECT coalesce(new_oids[array_position(old_oids, value)], value)
$$;

-- Whether a value, a parsed expression or a catalog row that renumber_type does not update can have one of old_oids, which belong to the type t.
CREATE OR REPLACE FUNCTION slipstream.is_type_used(t pg_type, old_oids oid[]) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    -- A range's constructors are parts of it, and a shell type has only its input function.
    IF t.typisdefined AND EXISTS (SELECT FROM pg_depend d WHERE refclassid = 'pg_type'::regclass AND refobjid = ANY (old_oids) AND deptype = 'n'
        AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = d.classid AND objid = d.objid AND deptype = 'i' AND t.typtype = 'r' OFFSET 0))
    THEN
        RETURN true;
    END IF;
    -- A whole-row reference has the row type's OID, but depends at most on the relation.
    RETURN t.typrelid <> 0 AND (EXISTS (SELECT FROM pg_depend WHERE refclassid = 'pg_class'::regclass AND refobjid = t.typrelid AND CASE classid
            WHEN 'pg_proc'::regclass THEN true
            WHEN 'pg_rewrite'::regclass THEN (SELECT ev_class <> t.typrelid FROM pg_rewrite WHERE oid = objid)
            WHEN 'pg_constraint'::regclass THEN (SELECT conbin::text ~ ':varattno 0 ' FROM pg_constraint WHERE oid = objid) END)
        OR EXISTS (SELECT FROM pg_partitioned_table WHERE partrelid = t.typrelid AND partexprs::text ~ ':varattno 0 '));
END $$;

-- Replaces old_oids, which belong to the unused type t, by the free new_oids.
CREATE OR REPLACE FUNCTION slipstream.renumber_type(t pg_type, old_oids oid[], new_oids oid[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    new_oid oid := slipstream.map_oid(t.oid, old_oids, new_oids);
    function_oids oid[];
    relation_kind "char";
BEGIN
    UPDATE pg_type SET oid = slipstream.map_oid(oid, old_oids, new_oids), typarray = slipstream.map_oid(typarray, old_oids, new_oids),
        typelem = slipstream.map_oid(typelem, old_oids, new_oids) WHERE oid = ANY (old_oids || ARRAY[t.oid, t.typarray]);
    WITH updated AS (
        UPDATE pg_depend SET objid = CASE classid WHEN 'pg_type'::regclass THEN slipstream.map_oid(objid, old_oids, new_oids) ELSE objid END,
            refobjid = CASE refclassid WHEN 'pg_type'::regclass THEN slipstream.map_oid(refobjid, old_oids, new_oids) ELSE refobjid END
        WHERE classid = 'pg_type'::regclass AND objid = ANY (old_oids) OR refclassid = 'pg_type'::regclass AND refobjid = ANY (old_oids) RETURNING classid, objid)
    SELECT array_agg(objid) INTO function_oids FROM updated WHERE classid = 'pg_proc'::regclass;
    IF function_oids IS NOT NULL THEN
        UPDATE pg_proc SET prorettype = slipstream.map_oid(prorettype, old_oids, new_oids), provariadic = slipstream.map_oid(provariadic, old_oids, new_oids),
            proargtypes = array_to_string(ARRAY(SELECT slipstream.map_oid(a, old_oids, new_oids) FROM unnest(proargtypes::oid[]) a), ' ')::oidvector,
            proallargtypes = nullif(ARRAY(SELECT slipstream.map_oid(a, old_oids, new_oids) FROM unnest(proallargtypes) a), '{}')
        WHERE oid = ANY (function_oids);
    END IF;
    UPDATE pg_class SET reltype = new_oid WHERE oid = t.typrelid RETURNING relkind INTO relation_kind;
    IF relation_kind <> 'c' THEN
        RETURN;
    END IF;
    UPDATE pg_shdepend SET objid = slipstream.map_oid(objid, old_oids, new_oids)
    WHERE dbid = (SELECT oid FROM pg_database WHERE datname = current_database()) AND classid = 'pg_type'::regclass AND objid = ANY (old_oids);
    UPDATE pg_description SET objoid = new_oid WHERE objoid = t.oid AND classoid = 'pg_type'::regclass;
    UPDATE pg_init_privs SET objoid = new_oid WHERE objoid = t.oid AND classoid = 'pg_type'::regclass;
    CASE t.typtype
    WHEN 'e' THEN UPDATE pg_enum SET enumtypid = new_oid WHERE enumtypid = t.oid;
    WHEN 'd' THEN UPDATE pg_constraint SET contypid = new_oid WHERE contypid = t.oid;
    WHEN 'r' THEN
        UPDATE pg_range SET rngtypid = new_oid, rngmultitypid = slipstream.map_oid(rngmultitypid, old_oids, new_oids) WHERE rngtypid = t.oid;
        UPDATE pg_cast SET castsource = new_oid, casttarget = slipstream.map_oid(casttarget, old_oids, new_oids) WHERE castsource = t.oid;
    ELSE
    END CASE;
END $$;

-- Gives a type and its parts expected_oids, a result of script/sql/type_oids.sql on the primary or NULL. Returns its OID afterwards.
-- If that is impossible, the type keeps its OIDs and is entered in slipstream.local_type.
CREATE OR REPLACE FUNCTION slipstream.assign_type_oids(type_oid oid, expected_oids oid[]) RETURNS oid LANGUAGE plpgsql AS $$
DECLARE
    t pg_type := (SELECT p FROM pg_type p WHERE oid = type_oid);
    actual_oids oid[] := /* type oids */;
    old_oids oid[] := '{}';
    new_oids oid[] := '{}';
BEGIN
    IF t.oid IS NULL OR NOT slipstream.can_assign_type_oids() THEN
        RETURN type_oid;
    END IF;
    FOR part_index IN 1 .. cardinality(actual_oids) LOOP
        IF actual_oids[part_index] <> 0 AND actual_oids[part_index] IS DISTINCT FROM expected_oids[part_index] THEN -- A shell type has no array type.
            old_oids := old_oids || actual_oids[part_index];
            new_oids := new_oids || nullif(expected_oids[part_index], 0);
        END IF;
    END LOOP;
    IF old_oids = '{}' THEN
        RETURN type_oid;
    ELSIF array_position(new_oids, NULL) IS NOT NULL OR EXISTS (SELECT FROM pg_type WHERE oid = ANY (new_oids)) OR slipstream.is_type_used(t, old_oids) THEN
        INSERT INTO slipstream.local_type VALUES (type_oid) ON CONFLICT DO NOTHING;
        RETURN type_oid;
    END IF;
    PERFORM slipstream.renumber_type(t, old_oids, new_oids);
    RETURN slipstream.map_oid(type_oid, old_oids, new_oids);
END $$;

-- Frees the OIDs of the row type of a quarantined relation for the relation that replaces it, unless a value can have them.
-- The functions that use it are denied, and the views that read the relation are replaced or quarantined.
CREATE OR REPLACE FUNCTION slipstream.release_type_oids(type_oid oid) RETURNS void LANGUAGE sql AS $$
    SELECT slipstream.renumber_type(t, ARRAY[oid, typarray], ARRAY(SELECT pg_nextoid('pg_type', 'oid', 'pg_type_oid_index') FROM generate_series(1, 2)))
    FROM pg_type t WHERE oid = type_oid AND slipstream.can_assign_type_oids() AND NOT EXISTS (
        SELECT FROM pg_depend WHERE refclassid = 'pg_type'::regclass AND refobjid IN (t.oid, typarray) AND deptype = 'n' AND classid <> 'pg_proc'::regclass)
$$;

-- Fires after each command of an extension's script, before the next one can use the type that it has created.
-- The setting slipstream.member_types has the primary's result of script/sql/member_types.sql.
CREATE OR REPLACE FUNCTION slipstream.assign_script_type_oids() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM slipstream.assign_type_oids(t.oid, (
        SELECT oids FROM jsonb_to_recordset(current_setting('slipstream.member_types')::jsonb) member(name name, schema text, oids oid[])
        WHERE name = t.typname ORDER BY schema = t.typnamespace::regnamespace::text DESC LIMIT 1))
    FROM pg_event_trigger_ddl_commands() c, LATERAL (SELECT * FROM pg_type WHERE oid = CASE c.classid
        WHEN 'pg_type'::regclass THEN c.objid
        WHEN 'pg_class'::regclass THEN (SELECT reltype FROM pg_class WHERE oid = c.objid)
        WHEN 'pg_proc'::regclass THEN (SELECT prorettype FROM pg_proc WHERE oid = c.objid) END OFFSET 0) t
    WHERE c.in_extension AND (c.classid <> 'pg_proc'::regclass OR NOT t.typisdefined) -- CREATE FUNCTION can create its result as a shell type.
        AND NOT EXISTS (SELECT FROM slipstream.local_type WHERE oid = t.oid);
END $$;

-- Enters the types of an extension that have escaped assign_script_type_oids in slipstream.local_type.
CREATE OR REPLACE FUNCTION slipstream.check_member_type_oids(extension_oid oid, member_types jsonb) RETURNS void LANGUAGE sql AS $$
    INSERT INTO slipstream.local_type
    SELECT oids[1] FROM (SELECT oids FROM jsonb_to_recordset(/* member types */) actual(oids oid[])
        EXCEPT SELECT oids FROM jsonb_to_recordset(member_types) expected(oids oid[])) differing
    ON CONFLICT DO NOTHING
$$;

REVOKE ALL ON FUNCTION slipstream.renumber_type, slipstream.assign_type_oids, slipstream.release_type_oids, slipstream.assign_script_type_oids,
    slipstream.check_member_type_oids FROM PUBLIC;
