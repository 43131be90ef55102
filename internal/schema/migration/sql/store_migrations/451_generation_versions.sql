-- The generated columns that a release before 4bb018a has described without the hash of their expression (unchecked.go).
CREATE INDEX object_without_generation_version ON slipstream.object (oid)
WHERE class = 'column' AND definition ->> 'generated' <> '' AND NOT definition ? 'defaultVersion';
