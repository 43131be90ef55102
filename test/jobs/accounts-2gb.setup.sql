CREATE TABLE account (id bigint, owner_id bigint, reference bigint, balance int, note text);
INSERT INTO account SELECT id, random() * 1e15, random() * 1e15, 0, rpad(md5(id::text), 70, md5((-id)::text)) FROM (SELECT generate_series(1, 10000000) AS id) ids;
ALTER TABLE account ADD PRIMARY KEY (id);
CREATE INDEX ON account (owner_id);
CREATE INDEX ON account (reference);
