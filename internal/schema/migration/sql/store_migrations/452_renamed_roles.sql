-- The roles that have been renamed. "$user" follows the new name also in a session that has only ever stated the former one.
CREATE TABLE slipstream.renamed_role (store_oid oid PRIMARY KEY);
ALTER TABLE slipstream.renamed_role ENABLE ROW LEVEL SECURITY;
