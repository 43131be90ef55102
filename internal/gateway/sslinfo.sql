-- The extension sslinfo reads the backend's connection, which is a Unix socket. These bodies answer for the client's instead.
-- A replica requests no client certificate, so the extension's other functions are right.
-- prosrc and probin stay, because the comparison with the primary's extension covers them. Apply calls this after each script.
CREATE OR REPLACE FUNCTION slipstream.read_tls_field(field_name text) RETURNS text LANGUAGE plpgsql STABLE PARALLEL RESTRICTED AS $$
BEGIN
    IF slipstream.get_own_client_field('ssl') IS NULL THEN
        PERFORM slipstream.raise_refusal('object_not_in_prerequisite_state', 'the replica could not record the encryption of this session', false);
    END IF;
    RETURN slipstream.get_own_client_field(field_name);
END $$;

CREATE OR REPLACE FUNCTION slipstream.ssl_is_used() RETURNS boolean RETURN slipstream.read_tls_field('ssl')::boolean;
CREATE OR REPLACE FUNCTION slipstream.ssl_version() RETURNS text RETURN slipstream.read_tls_field('sslversion');
CREATE OR REPLACE FUNCTION slipstream.ssl_cipher() RETURNS text RETURN slipstream.read_tls_field('sslcipher');

CREATE OR REPLACE FUNCTION slipstream.replace_tls_functions() RETURNS void LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    UPDATE pg_proc original SET (prolang, prosqlbody) = (replacement.prolang, replacement.prosqlbody) FROM pg_proc replacement
    WHERE replacement.oid IN ('slipstream.ssl_is_used'::regproc, 'slipstream.ssl_version'::regproc, 'slipstream.ssl_cipher'::regproc)
        AND original.oid >= 16384 AND original.probin ~ '/sslinfo$' AND original.prosrc = replacement.proname::text
        AND original.prorettype = replacement.prorettype AND original.prosqlbody::text IS DISTINCT FROM replacement.prosqlbody::text
$$;
SELECT slipstream.replace_tls_functions();
