-- One row for each catch-up: see backlog.Record. It is valid for those of its tables that still have their generation.
CREATE TABLE slipstream.catch_up (
    id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    table_ids oid[] NOT NULL,
    generations bigint[] NOT NULL,
    renamed_labels text NOT NULL,  -- the log's rows have enum labels by name
    system_id numeric NOT NULL,
    database_oid oid NOT NULL,
    timeline bigint NOT NULL,
    position pg_lsn NOT NULL,
    backlog_offset bigint DEFAULT 0,  -- NULL once the commit at position is complete
    selection bytea,
    prepared_ids text[] NOT NULL DEFAULT '{}',
    has_pending_changes boolean NOT NULL DEFAULT false,
    attempt bigint NOT NULL DEFAULT 0
) WITH (vacuum_truncate = off, toast.vacuum_truncate = off);

CREATE TABLE slipstream.catch_up_block (
    catch_up_id bigint,
    sequence bigint,
    changes bytea NOT NULL,
    PRIMARY KEY (catch_up_id, sequence)
) WITH (vacuum_truncate = off, toast.vacuum_truncate = off);

ALTER TABLE slipstream.catch_up ENABLE ROW LEVEL SECURITY;
ALTER TABLE slipstream.catch_up_block ALTER changes SET STORAGE EXTERNAL, ENABLE ROW LEVEL SECURITY;
