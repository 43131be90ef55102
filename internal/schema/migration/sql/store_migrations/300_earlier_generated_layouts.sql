-- Like earlier_layouts, for rows that include the stored generated columns.
ALTER TABLE slipstream.table_state ADD earlier_generated_layouts bigint[];
