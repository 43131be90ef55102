-- The bytes of each relation of a completely copied table, by OID (seed/filesizes.go).
ALTER TABLE slipstream.copy_progress ADD file_sizes jsonb;
