# Triggers that the random tests missed

**Found by** independent testers (models), who showed bugs in 76adb19 that neither `chaos` nor the differential test could produce. Each addition below failed on that release, on PostgreSQL 18, and passes now.

| Addition | `chaos` on 76adb19 | `TestReadsAcrossMigrationsAnswerAsStandby` on 76adb19 |
|---|---|---|
| A former primary that returns | `primary-return`: replicas seeded from it (P2) | |
| A restored primary | `primary-restore`, pgoutput: rows of both histories (P1) | |
| A delete during a load | `delete-during-load`: 10 deleted rows remained (P1) | 25 rows for 7 |
| A type change during a load | `type-change-during-load`: the wrong label (P1) | The wrong label |
| A composite key | `composite-key-update`: a stall of 72 s (P3) | A seed, with an enum domain and with a collation |
| A keyless table | `keyless-reload`: a stall of 86 s (P3) | A seed after an added default |
| A statement that is prepared after a migration | `42883` despite `min_lsn` (P1) | `42P01` under `max_staleness = 0` |
| A held cursor | A demand in its query was ignored (P4) | A new view over old rows |

The standby's directory, started without a promotion, serves as the disk copy. The new migrations are a test of their own, so the earlier seeds keep their statements.
The type change ends readers of other tables, as documented. The checker accepts that only until the replica shows its commit, and it is a known issue.

## The open seeds of the differential test

| Seed | Cause | Outcome |
|---|---|---|
| 10075, 10160 | [The background build's search path](../definitions/background-index-operators.md) | Fixed |
| 10182 | By reading, `verify` misread an alias with a doubled quote. | It passes since `verify` compares definitions anew. |
| 10099 | The test: a sequential scan evaluates a comparison of `point[]`, which fails, and an index scan finds no row first. | An answer now counts if the standby gives exactly it with another scan method. |

Seeds 20002 to 20039 ran on both sources, alternately on 15 and 18: 76 episodes, 86,512 equal answers and 4,228 refusals (4.7%), without a wrong answer or a further seed.
Of those seeds, 16 had `-faults`, which puts random kills between changes of roles, privileges, policies and settings, but not of `pg_hba.conf`.
Three seeds failed by two defects of the new test, now fixed. Each seed ran alone, and six exceeded 10% of refusals; those that were read had documented reasons.
