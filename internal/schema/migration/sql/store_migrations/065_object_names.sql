-- A schema change looks up the holder of each name that it assigns (displaced.go).
CREATE INDEX object_name ON slipstream.object ((definition ->> 'name')) WHERE sub = 0;

-- A rename looks for the indexes whose text has a qualified name (indextext.go).
CREATE INDEX object_qualified_index ON slipstream.object (class) WHERE class = 'index' AND strpos(definition ->> 'body', '".') > 0;
