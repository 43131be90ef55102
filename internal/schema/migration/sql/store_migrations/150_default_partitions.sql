-- Keeps a new partition from reading the links of all its siblings. The sub of a link is its parent.
CREATE INDEX object_default_partition ON slipstream.object (sub) WHERE definition ->> 'bound' = 'DEFAULT';
