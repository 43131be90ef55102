-- A domain's NOT NULL is the primary's own constraint, because only that one fails softly, as under ON ERROR (object_domain.go).

-- The primary's rows can hold NULL in such a domain, as after an outer join. So the domain gets a receive function that accepts NULL
-- from apply and from copies. 060_tsquery_receive.sql explains receive_buffer, which is a null pointer for NULL.
CREATE OR REPLACE FUNCTION slipstream.is_null_buffer(slipstream.receive_buffer, bigint DEFAULT 0) RETURNS boolean
LANGUAGE internal IMMUTABLE STRICT PARALLEL SAFE AS 'int8eq';
GRANT EXECUTE ON FUNCTION slipstream.is_null_buffer TO PUBLIC;

-- Each domain has its own functions, because domain_recv caches one type for each call site. Their result type is a built-in one
-- with the domain's storage, so that they keep no type from being altered or dropped.
CREATE OR REPLACE FUNCTION slipstream.install_domain_receiver(domain_oid oid) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    result_type regtype := (SELECT min(storage.oid) FROM pg_type domain, pg_type storage
        WHERE domain.oid = domain_oid AND domain.typreceive = 'domain_recv'::regproc
          AND storage.oid < 10000 AND storage.typtype = 'b' AND (storage.typlen, storage.typbyval) = (domain.typlen, domain.typbyval));
    checked text := 'slipstream.receive_checked_' || domain_oid::text;
    receiver text := 'slipstream.receive_domain_' || domain_oid::text;
BEGIN
    IF result_type IS NULL THEN
        RETURN;
    END IF;
    EXECUTE format($script$
        CREATE FUNCTION %1$s(slipstream.receive_buffer, oid, integer) RETURNS %3$s LANGUAGE internal STABLE AS 'domain_recv';
        GRANT EXECUTE ON FUNCTION %1$s TO PUBLIC;
        CREATE FUNCTION %2$s(slipstream.receive_buffer, oid, integer) RETURNS %3$s LANGUAGE plpgsql STABLE AS $body$ BEGIN
            RETURN CASE WHEN slipstream.is_null_buffer($1) AND SESSION_USER OPERATOR(pg_catalog.=) 'slipstream_store'
                THEN NULL ELSE %1$s($1, $2, $3) END;
        END $body$
    $script$, checked, receiver, result_type);
    INSERT INTO pg_depend SELECT 'pg_proc'::regclass, name::regproc, 0, 'pg_type'::regclass, domain_oid, 0, 'a'
    FROM unnest(ARRAY[checked, receiver]) name;
    UPDATE pg_type SET typreceive = receiver::regproc WHERE oid = domain_oid;
END $$;

-- Sets the constraint without reading the domain's values. It also follows the creation of a domain, which inherits the constraint.
CREATE OR REPLACE FUNCTION slipstream.set_domain_nullability(domain_oid oid, is_not_null boolean) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    derived oid[] := ARRAY(WITH RECURSIVE derived(oid) AS (SELECT domain_oid
        UNION ALL SELECT t.oid FROM derived JOIN pg_depend ON refclassid = 'pg_type'::regclass AND refobjid = derived.oid
            JOIN pg_type t ON classid = t.tableoid AND objid = t.oid AND typbasetype = derived.oid) TABLE derived);
BEGIN
    IF EXISTS (SELECT FROM pg_constraint WHERE contypid = domain_oid AND contype = 'n') THEN -- It is from an extension's script.
        EXECUTE format('ALTER DOMAIN %s DROP NOT NULL', domain_oid::regtype);
    END IF;
    -- The write makes each session discard the constraints that it has cached for a derived domain.
    UPDATE pg_type SET typnotnull = CASE oid WHEN domain_oid THEN is_not_null ELSE typnotnull END WHERE oid = ANY (derived);
    PERFORM slipstream.install_domain_receiver(oid) FROM unnest(derived) oid WHERE true IN (
        WITH RECURSIVE base(oid, is_required) AS (SELECT domain_oid, false
            UNION ALL SELECT typbasetype, typnotnull FROM base JOIN pg_type USING (oid)) SELECT is_required FROM base);
END $$;

-- Earlier releases implemented the constraint as a CHECK that raises an error.
DO $$
DECLARE
    domain_oid oid;
BEGIN
    FOR domain_oid IN SELECT contypid FROM pg_constraint WHERE contypid <> 0 AND conname = ' not null' AND EXISTS (
        SELECT FROM pg_depend WHERE classid = 'pg_constraint'::regclass AND objid = pg_constraint.oid AND refobjid = to_regproc('slipstream.reject_null'))
    LOOP
        EXECUTE format('ALTER DOMAIN %s DROP CONSTRAINT " not null"', domain_oid::regtype);
        PERFORM slipstream.set_domain_nullability(domain_oid, true);
    END LOOP;
END $$;
DROP FUNCTION IF EXISTS slipstream.reject_null(oid);
