-- These keep a schema change, and the periodic tasks, from reading the rows of all tables.
CREATE INDEX table_state_unavailable ON slipstream.table_state (state) WHERE is_leaf AND state <> 'ready';
CREATE INDEX object_column_privileges ON slipstream.object (oid) WHERE sub > 0 AND definition -> 'privileges' <> 'null';
CREATE INDEX object_referenced_tables ON slipstream.object USING gin (jsonb_path_query_array(definition, '$.foreignKeys[*].table') jsonb_path_ops)
    WITH (fastupdate = off) WHERE sub = -1;

-- A rename increases the revision of each table that it affects.
ALTER TABLE slipstream.catalog_version DROP type_revision;
