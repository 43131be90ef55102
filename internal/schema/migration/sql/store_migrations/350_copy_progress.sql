-- What a seed or a table copy has written durably: see internal/seed/doc.go. A row is valid while
-- the table's generation, layout and relfilenode are those that it names.
CREATE TABLE slipstream.copy_progress (
    id oid PRIMARY KEY,
    generation bigint NOT NULL,
    layout bigint NOT NULL,
    relfilenode oid NOT NULL,
    stage text NOT NULL CHECK (stage IN ('partial', 'copied', 'finished', 'waiting')),
    position bigint NOT NULL,
    source text NOT NULL,
    source_version text NOT NULL,
    blocks int8multirange NOT NULL,
    generated_sum numeric NOT NULL,
    field_sum numeric NOT NULL,
    file_ends jsonb
);
