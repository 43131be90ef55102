# What makes status fail, and what preflight predicts

## A refused table

`status` exited 0 whatever a replica refused, so a migration could make a table unreadable unnoticed.

| Option | Verdict |
|---|---|
| Fail if the table was readable earlier | A seed forgets that, so replicas would disagree. A new table that cannot be read would pass. |
| Fail for every refusal | An unlogged table would keep it failing for good. |
| Fail unless somebody chose the refusal | Chosen. The choices are the replica's patterns, `REPLICA IDENTITY NOTHING`, `--keyless-tables refuse`, and an unlogged, foreign or unpopulated relation. `--exclude-table` accepts any other. |

The primary says in the table's description whether its refusal was chosen. Descriptions of earlier releases lack that field and count as chosen.
The first build did not add the field to the typed definition, so a store ignored a description that changed only that.

## A missing replica

A relay listed only connected nodes. It now remembers each for a week, also across its restarts, and `status` asks those too. A node that was stopped cleanly counts as missing:
nothing tells a planned removal from a failed restart. `slipstream forget` ends that. `verify` and `resync` still take only connected nodes, so a dead one blocks no repair.

## Preflight

It runs the primary's own eligibility query with the identity replaced by a constant, so it cannot disagree with the relay about what is altered or published. What only a store refuses is predicted
where `pg_depend` shows it. The rest depends on the replica's libraries and on rows, so preflight names the tables with stored generated columns as still to be checked.
Among 6,000 tables it took 1.6 s, against 0.4 s before.
