# Schema dumps succeeded with omissions, and a copied query turned off the guards

**Found by** the independent tests of 4bb018a: `k117-schema-dump-omits-object-dropped-since-snapshot.sh`, `schema-dump-omits-altered-index-parameter.sh` and `k117-query-of-pg-dump-turns-off-catalog-guards.sh`.

| Symptom | Cause | Fix |
|---|---|---|
| A dump lacked what the primary had removed since its snapshot. | The primary's answer described a later state. | After that answer the replica catches up, and refuses the dump unless its definitions still equal the snapshot's. |
| A dump had an index's earlier storage parameters. | A store does not follow `ALTER INDEX ... SET`. | The answer has each index's parameters, and a difference is refused. |
| `pg_trigger` read as empty after a query that starts like one of `pg_dump`. | That prefix alone identified a dump. | The session must also have `pg_dump`'s empty `search_path` and `synchronize_seqscans = off`. |

Asking the primary before the snapshot would be exact, but `pg_dump` is recognizable that early only outside its transaction, where a router can use another replica.
With the chosen check, the schema is that of a standby at the time of the answer. It can lack a comment or a storage parameter that was removed between the rows' snapshot and that time.

**Failed attempt.** The first comparison included the built-in objects' privileges, and refused a valid dump in 3 of 19 runs of the dump test.
A dropped type leaves that description only at the next capture of the roles. The new test has that case.

**Cost.** A schema dump needs a replica that catches up within 10 s, and fails if DDL commits between its snapshot and its first query of a definition.

**Test.** `TestDumpChecksCoverTheDumpsSnapshot`.
