-- A store's domain has no default, which apply would evaluate. The view shows the described one.
CREATE FUNCTION slipstream.get_domain_default(domain_oid oid) RETURNS text
LANGUAGE plpgsql STABLE PARALLEL SAFE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    -- Nearly every type has the primary's OID, for which there is an index.
    described jsonb := coalesce((SELECT definition FROM slipstream.object WHERE class = 'type' AND oid = domain_oid AND store_oid = domain_oid),
        (SELECT definition FROM slipstream.object WHERE class = 'type' AND store_oid = domain_oid));
BEGIN
    IF NOT described ? 'domainDefault' THEN
        PERFORM slipstream.raise_refusal('object_not_in_prerequisite_state', 'the defaults of domains are unknown until shortly after the upgrade of a relay', false);
    END IF;
    RETURN nullif(described ->> 'domainDefault', '');
END $$;
GRANT EXECUTE ON FUNCTION slipstream.get_domain_default TO PUBLIC;

DO $$
BEGIN
    EXECUTE 'CREATE OR REPLACE VIEW information_schema.domains AS ' || replace(pg_get_viewdef('information_schema.domains'::regclass),
        't.typdefault', 'coalesce(t.typdefault, CASE WHEN t.oid >= 16384 THEN slipstream.get_domain_default(t.oid) END)');
END $$;
