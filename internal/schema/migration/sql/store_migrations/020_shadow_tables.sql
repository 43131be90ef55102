SET LOCAL allow_system_table_mods = on;
CREATE SCHEMA pg_slipstream;
SET LOCAL allow_system_table_mods = off;

-- The tables that have received the files of a shadow table, until they are vacuumed.
CREATE TABLE slipstream.installed_table (id bigint GENERATED ALWAYS AS IDENTITY, store_oid oid NOT NULL, is_analyzed boolean NOT NULL DEFAULT false);
