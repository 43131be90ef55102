-- One row for each object that differs from what set-up has recorded: (name, description).
SELECT name, name || CASE WHEN present.definition IS NULL THEN ' was dropped or renamed' WHEN recorded.definition IS NULL THEN ' was created'
    ELSE ' was altered' END AS description
FROM (SELECT name, string_agg(definition, ',' ORDER BY catalog, oid) FROM (/* installed objects */) o GROUP BY name) present(name, definition)
FULL JOIN (SELECT key, value FROM slipstream.installation, jsonb_each_text(definitions)) recorded(name, definition) USING (name)
WHERE present.definition IS DISTINCT FROM recorded.definition AND (SELECT count(*) FROM slipstream.installation) = 1
UNION ALL
SELECT 'table slipstream.installation', 'table slipstream.installation was altered' WHERE (SELECT count(*) FROM slipstream.installation) <> 1
