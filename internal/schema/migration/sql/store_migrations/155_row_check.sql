-- The RowCheck of a table (libraries.go), or NULL.
ALTER TABLE slipstream.table_state ADD COLUMN IF NOT EXISTS row_check jsonb;
