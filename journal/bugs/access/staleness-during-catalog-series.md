# Series of GRANT, TRUNCATE or ANALYZE raise staleness on pgoutput

**Found by** an independent tester (a model), as the cost of [keeping rows behind catalog writes](../sources/catalog-order-on-pgoutput.md). No read was refused. Only a small part of that cost is removed.

**Cause.** Each changed probe suspends replicas until an audit. Among 10,000 tables an audit took 111 ms, so 20 statements a second outpace the audits until the marks pause.

**Fix.** After an invalidation the probe compares row versions, which `VACUUM` and `ANALYZE` keep. Those commands so cause neither marks nor the pause in which a direct write goes unmarked.

**Measured** with 10,000 tables and 20 statements a second, on three CPUs of a loaded machine, one run each. The figures are the median and the maximum staleness in ms.

| Series | Before | After |
|---|---|---|
| `INSERT`, `ANALYZE` | 270, 942 | 204, 619 |
| `GRANT`, `REVOKE` | 360, 1,010 | 387, 1,081 |
| `TRUNCATE`, `INSERT`, `ANALYZE` | 308, 971 | 335, 1,079 |

| Option for the rest | Verdict |
|---|---|
| An audit without the unchanged lists of objects | Built: 346 and 998 ms with `GRANT`, so no gain. |
| Hash the rows' contents, to ignore `TRUNCATE` | Rejected. A direct write that is undone before a `TRUNCATE` leaves the same catalog as the `TRUNCATE` alone, and the rows between the two would be visible. |
| Pause sooner, or for the whole series | Rejected. More direct writes would go unmarked. |
| Have the event triggers record the row versions that they describe | Not built. It needs a new table, and does not cover `TRUNCATE`. |

**Test.** `TestProbeIgnoresStatistics` failed without the fix.
