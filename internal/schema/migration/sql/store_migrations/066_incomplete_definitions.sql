-- Earlier releases refused a definition that grouped by a primary key whose index was not built yet. The primary describes it again.
UPDATE slipstream.object SET definition = definition || '{"isChecked": false}'
WHERE error LIKE '%GROUP BY%' AND class IN ('relation', 'function', 'policy');

-- Their ANALYZE of a partitioned table cleared this flag.
UPDATE pg_class SET relhasindex = true WHERE relkind = 'p' AND NOT relhasindex AND oid IN (SELECT indrelid FROM pg_index);
