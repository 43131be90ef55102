-- The partitions that the primary has detached concurrently, and that older snapshots can still read through their parents (reader_detach.go).
CREATE TABLE slipstream.retained_partition (parent_oid oid NOT NULL, child_oid oid PRIMARY KEY);
