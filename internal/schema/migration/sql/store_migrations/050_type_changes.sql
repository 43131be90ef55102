-- Finds the row types and text search objects that a concurrent transaction has changed (typechange.go).
CREATE INDEX object_type_writer ON slipstream.object (((definition -> 'typeWriter')::bigint)) WHERE definition ? 'typeWriter';

-- Earlier releases kept index entries that such a change had outdated. The next start discards those indexes (outdatedindex.go).
ALTER TABLE slipstream.catalog_version ADD may_have_outdated_indexes boolean NOT NULL DEFAULT false;
UPDATE slipstream.catalog_version SET may_have_outdated_indexes = EXISTS (SELECT FROM slipstream.object);
