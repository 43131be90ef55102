# What the fixes of wrong answers cost the main job

The fixes since 4bb018a add work beside apply: a guard of tables during a deferral, checks of histories, and a fingerprint of undescribed objects in each heartbeat.
None adds work for each row, so the guess was that lag would not change.

`bench --peers standby-feedback` (40,000 bookings/s, a 5M-row rebill, three replicas in memory) ran on 4bb018a and on f9da933b in turn, on an idle 32-vCPU AMD EPYC machine with PostgreSQL 18.6.
Lag is p50 / p99 / maximum in milliseconds. The cores are the mean of the three replicas, Go and PostgreSQL together. All checksums matched.

| Run | Build | Slipstream | Standby | Commit on the primary, p99 | Cores of a replica; of the standby | CPU steal, s |
|---|---|---|---|---|---|---|
| 1 | 4bb018a | 24 / 45 / 94 | 20 / 133 / 162 | 12 | 2.25; 1.28 | 10.0 |
| 2 | f9da933b | 20 / 36 / 137 | 14 / 26 / 45 | 8 | 2.02; 0.96 | 5.8 |
| 3 | 4bb018a | 19 / 43 / 137 | 14 / 40 / 113 | 16 | 1.71; 0.87 | 1.2 |
| 4 | f9da933b | 19 / 33 / 65 | 13 / 27 / 44 | 9 | 1.74; 0.90 | 1.1 |
| 5 | 4bb018a | 19 / 42 / 356 | 13 / 43 / 352 | 10 | 1.96; 0.93 | 1.9 |
| 6 | f9da933b | 19 / 34 / 70 | 14 / 26 / 46 | 8 | 1.99; 0.92 | 1.8 |

The lag is no worse, and the CPU time is within the spread of either build. **The lower p99 is no gain:** the standby was slower in each run of 4bb018a too, so the machine or the order of runs caused it.
The published runs of 4bb018a have 31 to 34 ms.

This job has no router. The routers' fixes do cost time: see [read-your-writes](../router/read-your-writes.md) and [session state](../router/session-state.md).
