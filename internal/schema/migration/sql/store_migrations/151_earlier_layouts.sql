-- The layouts that a table has had during the copy whose generation is layouts_generation (revision.go).
ALTER TABLE slipstream.table_state ADD earlier_layouts bigint[], ADD layouts_generation bigint;
