CREATE INDEX object_owning_column ON slipstream.object ((definition -> 'ownedBy')) WHERE class = 'relation' AND definition ->> 'kind' = 'S';
CREATE INDEX object_store_role ON slipstream.object (store_oid) WHERE class = 'role';

-- With these attributes a client could create slots or roles in the store. So only the views show them.
DO $$
DECLARE
    view_name regclass;
    query text;
    attribute text[];
BEGIN
    FOREACH view_name IN ARRAY '{pg_roles,pg_shadow}'::regclass[] LOOP
        query := pg_get_viewdef(view_name);
        FOREACH attribute SLICE 1 IN ARRAY '{{rolcreatedb,createDatabase},{rolcreaterole,createRole},{rolreplication,replication}}'::text[] LOOP
            query := replace(query, 'pg_authid.' || attribute[1], format(
                '(SELECT bool_or((definition -> %L)::boolean) IS TRUE OR pg_authid.%2$I AS %2$I FROM slipstream.object WHERE class = ''role'' AND store_oid = pg_authid.oid)',
                attribute[2], attribute[1]));
        END LOOP;
        EXECUTE format('CREATE OR REPLACE VIEW pg_catalog.%s AS %s', view_name, query);
    END LOOP;
END $$;
