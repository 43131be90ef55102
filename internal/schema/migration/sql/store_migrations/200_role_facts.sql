-- The guard of slipstream.object (store_object_guard.sql) checks the caller even inside a view. So the views of roles read a copy of their fields.
CREATE TABLE slipstream.role_fact (oid oid PRIMARY KEY, class text NOT NULL, store_oid oid NOT NULL, definition jsonb NOT NULL);
CREATE INDEX ON slipstream.role_fact (store_oid);

CREATE FUNCTION slipstream.copy_role_facts() RETURNS trigger LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF TG_OP = 'DELETE' THEN
        DELETE FROM slipstream.role_fact WHERE oid = OLD.oid;
    ELSE
        INSERT INTO slipstream.role_fact VALUES (NEW.oid, NEW.class, NEW.store_oid, NEW.definition - '{password,memberships}'::text[])
        ON CONFLICT (oid) DO UPDATE SET store_oid = excluded.store_oid, definition = excluded.definition;
    END IF;
    RETURN NULL;
END $$;

CREATE TRIGGER copy_role_facts AFTER INSERT OR UPDATE ON slipstream.object FOR EACH ROW WHEN (NEW.class = 'role') EXECUTE FUNCTION slipstream.copy_role_facts();
CREATE TRIGGER delete_role_facts AFTER DELETE ON slipstream.object FOR EACH ROW WHEN (OLD.class = 'role') EXECUTE FUNCTION slipstream.copy_role_facts();
ALTER TABLE slipstream.object ENABLE ALWAYS TRIGGER copy_role_facts, ENABLE ALWAYS TRIGGER delete_role_facts;
UPDATE slipstream.object SET store_oid = store_oid WHERE class = 'role'; -- This fires the trigger.

DO $$
DECLARE
    view_name regclass;
BEGIN
    FOREACH view_name IN ARRAY '{pg_roles,pg_shadow}'::regclass[] LOOP
        EXECUTE format('CREATE OR REPLACE VIEW pg_catalog.%s AS %s', view_name, replace(pg_get_viewdef(view_name), 'slipstream.object', 'slipstream.role_fact object'));
    END LOOP;
END $$;
