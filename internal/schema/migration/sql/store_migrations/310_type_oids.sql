-- The types that could not get the primary's OIDs. A row stays after its type has been dropped or renumbered, and then has no meaning.
CREATE TABLE slipstream.local_type (oid oid PRIMARY KEY);
