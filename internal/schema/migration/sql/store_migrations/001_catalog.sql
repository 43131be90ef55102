-- The store's record of the primary's objects.
CREATE SCHEMA IF NOT EXISTS slipstream;
GRANT USAGE ON SCHEMA slipstream TO PUBLIC;

CREATE TABLE slipstream.object (
    class text COLLATE "C",
    oid oid,                   -- on the primary
    sub bigint,
    parent oid NOT NULL,
    definition jsonb NOT NULL,
    store_oid oid NOT NULL,    -- 0 for an object that is missing, or is found by its name
    error text NOT NULL,       -- why the store's object differs from the definition
    writer xid8 NOT NULL,      -- the primary's transaction that last changed the definition
    creator xid8 NOT NULL,
    PRIMARY KEY (class, oid, sub)
);
CREATE INDEX ON slipstream.object (parent, class);
CREATE INDEX object_error ON slipstream.object (class) WHERE error <> '';
CREATE INDEX object_changed_label ON slipstream.object (writer) WHERE class = 'label' AND writer <> creator;
CREATE INDEX object_index_name ON slipstream.object ((definition ->> 'name')) WHERE class = 'index';

CREATE TABLE slipstream.table_state (
    id oid PRIMARY KEY,
    store_oid oid NOT NULL UNIQUE,
    is_leaf boolean NOT NULL,
    is_selected boolean NOT NULL,
    state text NOT NULL,
    reason text NOT NULL,
    generation bigint NOT NULL,
    layout bigint NOT NULL,
    columns text[] NOT NULL,
    key_columns text[] NOT NULL,
    revision bigint NOT NULL
);

-- version increases with every change that can leave work for the background index builder, and
-- type_revision with every change of the name of a type that a column can have.
CREATE TABLE slipstream.catalog_version AS SELECT 0::bigint AS version, 0::bigint AS type_revision;

CREATE TABLE slipstream.guard_template ();

-- Large objects and sequence values are not replicated. The built-in functions would report
-- that they do not exist or were never used, so functions that give the reason take their names.
DO $$
DECLARE
    f record;
BEGIN
    FOR f IN SELECT oid, proname, pg_get_function_arguments(oid) AS arguments, pg_get_function_identity_arguments(oid) AS inputs,
            pg_get_function_result(oid) AS result
        FROM pg_proc WHERE oid < 16384 AND proname IN ('lo_open', 'lo_get', 'pg_sequence_last_value', 'pg_get_sequence_data')
    LOOP
        EXECUTE format('ALTER FUNCTION %s RENAME TO %I', f.oid::regprocedure, 'slipstream_builtin_' || f.proname);
        EXECUTE format('CREATE FUNCTION pg_catalog.%I(%s) RETURNS %s LANGUAGE plpgsql AS %L', f.proname, f.arguments, f.result,
            format('BEGIN PERFORM slipstream.refuse(%L); END',
                CASE WHEN f.proname LIKE 'lo%' THEN 'large objects' ELSE 'sequence values' END || ' are not replicated'));
    END LOOP;
END $$;

-- What a superuser of the primary may do on a replica.
DO $$
BEGIN
    IF to_regrole('slipstream_superusers') IS NULL THEN
        CREATE ROLE slipstream_superusers IN ROLE pg_read_all_data, pg_monitor;
    END IF;
END $$;

DROP SCHEMA IF EXISTS public;
