-- The relations in the scope of a deferral, by their OID on the primary (store_deferral_guard.sql).
-- guarded_oid is the store's table that has a deferral guard, or NULL. is_applied is set at the end of the deferral.
CREATE TABLE slipstream.deferral_scope (id oid PRIMARY KEY, guarded_oid oid, is_applied boolean NOT NULL) WITH (vacuum_truncate = off);
ALTER TABLE slipstream.deferral_scope ENABLE ROW LEVEL SECURITY;
