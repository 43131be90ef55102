-- The CHECK constraints among oids that belong to domains.
CREATE OR REPLACE FUNCTION slipstream.describe_domain_checks(oids oid[], own_only boolean) RETURNS SETOF jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN QUERY
    SELECT slipstream.make_entry('set', 'check', k.oid, 0, contypid, slipstream.describe_bindings('pg_constraint', k.oid, 0)
        || jsonb_build_object('name', conname, 'check', slipstream.deparse_expression(conbin, 0), 'isValidated', convalidated))
    FROM (SELECT xmin, * FROM pg_constraint WHERE oid = ANY (oids) OFFSET 0) k
    WHERE contypid <> 0 AND contype = 'c' AND (NOT own_only OR slipstream.is_own(k.xmin))
      AND slipstream.is_user_object(contypid, (SELECT typnamespace FROM pg_type WHERE oid = contypid));
END $$;
