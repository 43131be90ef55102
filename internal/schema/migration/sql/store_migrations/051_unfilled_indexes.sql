-- The files of the indexes that lack entries of their tables' rows (store_large_tables.sql). REINDEX and TRUNCATE replace the file.
CREATE TABLE slipstream.unfilled_index (file oid NOT NULL);
