# What the rules against wrong answers cost the main job

**Question.** The gateway now reads the store's log before each flush, keys are displayed, and capture describes more. Did the lag of the default benchmark change?

**Method.** `slipstream-lab bench` (3 replicas, 40,000 bookings a second, a 5M-row rebill, the wal source, PostgreSQL 18.6) on an idle 32-core machine,
alternating between bbbd2b3 and 9273588. Every run passed its checks, with no failed read. Later fixes of the relay and the gateway were not in these runs.

| Build | p50, ms | p99, ms | Maximum, ms | Cores of a replica |
|---|---|---|---|---|
| bbbd2b3 | 18.6, 16.5, 16.9 | 35.2, 30.3, 33.7 | 226, 102, 144 | 2.26, 2.06, 1.96 |
| 9273588 | 17.0, 17.0, 17.1 | 32.0, 30.8, 30.1 | 92, 76, 72 | 1.93, 2.15, 2.17 |

No difference shows in p99 or CPU time. No change was aimed at the maximum, so its lower values are not claimed as a gain.

**Wrong guess.** The rules were expected to shrink the code. Without tests, `gateway` with `pgwire` grew from 10,889 to 12,907 lines, and `schema` with `pgclient` from 21,440 to 24,815.
Those totals include the router's side of the gateway, displayed constraints and keyless tables, but the rules alone also added lines: testers' finds and exact checks outweighed the deleted inference.

**Costs elsewhere**, each in its own entry: mass DDL uses 20 to 90% more CPU time on the primary, a loop of dynamic SQL is about half slower, and on pgoutput a migration takes about 1.4 times as long.
