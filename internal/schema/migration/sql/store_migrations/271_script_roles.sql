-- The roles that extensions' scripts have created on the store: see store_script_roles.sql.
CREATE TABLE slipstream.script_role (oid oid NOT NULL);
