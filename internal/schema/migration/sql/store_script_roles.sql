-- Undoes what an extension's script does to the store's roles. What it has done to the primary's arrives with their descriptions.

CREATE OR REPLACE FUNCTION slipstream.save_roles() RETURNS text[] LANGUAGE sql AS $$
    SELECT ARRAY[ARRAY(SELECT a FROM pg_authid a)::text, ARRAY(SELECT m FROM pg_auth_members m)::text, ARRAY(SELECT s FROM pg_db_role_setting s)::text]
$$;

-- Takes a result of save_roles. A new role loses its attributes, objects and privileges, and remains in slipstream.script_role.
CREATE OR REPLACE FUNCTION slipstream.restore_roles(saved text[]) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET enable_hashjoin = on SET enable_seqscan = on AS $$
DECLARE
    roles pg_authid[] := saved[1];
    memberships pg_auth_members[] := saved[2];
    settings pg_db_role_setting[] := saved[3];
    role_name text;
BEGIN
    INSERT INTO slipstream.script_role SELECT oid FROM pg_authid EXCEPT SELECT oid FROM unnest(roles);
    FOR role_name IN SELECT oid::regrole FROM slipstream.script_role JOIN pg_authid USING (oid) LOOP
        EXECUTE format('ALTER ROLE %1$s NOLOGIN NOSUPERUSER NOCREATEDB NOCREATEROLE NOREPLICATION NOBYPASSRLS PASSWORD NULL;
            REASSIGN OWNED BY %1$s TO SESSION_USER; DROP OWNED BY %1$s', role_name);
    END LOOP;
    IF slipstream.save_roles() = saved THEN
        RETURN;
    END IF;
    UPDATE pg_authid a SET (rolname, rolsuper, rolinherit, rolcreaterole, rolcreatedb, rolcanlogin, rolreplication, rolbypassrls,
            rolconnlimit, rolpassword, rolvaliduntil)
        = (s.rolname, s.rolsuper, s.rolinherit, s.rolcreaterole, s.rolcreatedb, s.rolcanlogin, s.rolreplication, s.rolbypassrls,
            s.rolconnlimit, s.rolpassword, s.rolvaliduntil)
    FROM unnest(roles) s WHERE s.oid = a.oid AND s::text <> a::text;
    DELETE FROM pg_auth_members m WHERE m::text NOT IN (SELECT s::text FROM unnest(memberships) s);
    INSERT INTO pg_auth_members SELECT * FROM unnest(memberships) s WHERE s::text NOT IN (SELECT m::text FROM pg_auth_members m)
        AND roleid IN (SELECT oid FROM pg_authid) AND member IN (SELECT oid FROM pg_authid);
    DELETE FROM pg_db_role_setting d WHERE d::text NOT IN (SELECT s::text FROM unnest(settings) s);
    INSERT INTO pg_db_role_setting SELECT * FROM unnest(settings) s WHERE s::text NOT IN (SELECT d::text FROM pg_db_role_setting d)
        AND (setrole = 0 OR setrole IN (SELECT oid FROM pg_authid));
END $$;

CREATE OR REPLACE FUNCTION slipstream.drop_script_roles() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    role_name text;
BEGIN
    FOR role_name IN WITH deleted AS (DELETE FROM slipstream.script_role RETURNING oid) SELECT oid::regrole FROM deleted JOIN pg_authid USING (oid) LOOP
        EXECUTE format('REASSIGN OWNED BY %1$s TO SESSION_USER; DROP OWNED BY %1$s; DROP ROLE %1$s', role_name);
    END LOOP;
END $$;
