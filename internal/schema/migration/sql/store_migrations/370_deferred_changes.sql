-- The deferred queue of package apply. The column changes is an S2 block of encoded changes. The options are those of slipstream.pending.
CREATE TABLE slipstream.deferred_change (position bigint PRIMARY KEY, changes bytea NOT NULL)
    WITH (vacuum_truncate = off, toast.vacuum_truncate = off);
ALTER TABLE slipstream.deferred_change ALTER changes SET STORAGE EXTERNAL, ENABLE ROW LEVEL SECURITY;
