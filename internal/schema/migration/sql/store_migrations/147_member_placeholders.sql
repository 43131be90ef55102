-- The placeholders of extension_placeholder.go. extension and oid are the primary's OIDs.
CREATE TABLE slipstream.member_placeholder (extension oid NOT NULL, class text NOT NULL, oid oid NOT NULL, name text NOT NULL, store_oid oid NOT NULL);
