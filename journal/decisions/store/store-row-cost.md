# The store's cost per row

## Problem
At the [baseline](../benchmarks/baseline.md), lag grew steadily for as long as a rebill was open (30 ms at its start, 300 ms a minute later) and fell
back at its commit. A store used 3.2 to 3.8 cores, so twelve could not fit on 32.

**Wrong guess:** that the rebill's own rows were the cost, and that a low fillfactor on its table would fix it. With `--prior-rebill`
those updates are heap-only, and the store still used 3.2 cores. `perf` showed `heap_hot_search_buffer` on top. The workers' open
transactions stop pruning, so each update of a customer walked every version written since the rebill began. The primary has the same problem.

## Attempts
Single runs of one replica at 40,000 bookings/s on a machine that was also running tests, so only the CPU figures are comparable, and roughly.

| Change | Store cores | Remark |
|---|---|---|
| None (idle machine, 5M rows) | 3.8 | |
| Update by remembered `ctid` (3M rows) | 3.5 | Almost no gain by itself. On full pages nearly every update is not heap-only, and the unique check of the new index entry walks all the versions anyway. |
| That, and fillfactor 10 for small tables with many updates (2M rows) | 2.1 | 88% of the customer updates are heap-only. The table grows from 10 MB to 113 MB. |
| That, with one worker instead of four (2M rows) | 1.8 | The worker needs 14 µs a row and falls behind: lag 3.1 s at the commit. Rejected. |

The fillfactor was not measured without the addresses. The runs differ in length, and the cost that they remove grows with it, so the
alternating runs below are the ones to trust.

After that, lag still reached 385 ms, with the leader waiting in `PREPARE TRANSACTION`. A hiccup made one batch large enough to be
split; its two WAL flushes queued behind the rebill's WAL; the next batch was then large too. The leader now splits a batch only when the
saving exceeds the recent duration of a two-phase commit. A single lane commits asynchronously and never waits for the disk.

All three changes and a purpose-built hash table for merging (the map took 10% of the Go process), alternating on an idle machine.
3 replicas, 40,000 bookings/s, a 2.5M-row rebill:

| | p50 (ms) | p99 (ms) | Max (ms) | Store cores | Go cores |
|---|---|---|---|---|---|
| Before | 148, 119, 117 | 373, 267, 331 | 520, 389, 735 | 3.45, 3.24, 3.24 | 0.51, 0.47, 0.47 |
| After | 35, 37, 35 | 69, 81, 72 | 150, 156, 122 | 2.09, 2.11, 2.10 | 0.43, 0.45, 0.43 |

## Room for the first mass update
Statistics cannot predict a table's first rebill, and on full pages it costs twice as much and grows the table and its indexes anyway. A seed therefore loads keyed
tables at fillfactor 49, up to half of `shared_buffers` in all, and then resets the fillfactor, so that inserts may use the room and a table that only grows stays dense.

| One run each, 3 replicas, 5M rows | Without | With |
|---|---|---|
| Lag, p50 / p99 / max (ms) | 28 / 83 / 276 | 26 / 57 / 132 |
| Store cores; the machine's writes | 2.32; 365 MB/s | 1.59; 273 MB/s |
| First rebill from a backlog, rows/s (the first figure is from an earlier build) | 240,000 | 583,000 |
| The dashboard's scan during the rebill, p50 | 468 ms | 422 ms |
| The same scan of a table that is never updated, 8 clients | 4.9 a second | 4.3 |

The last row is the price: such a table is scanned 12% slower and takes twice the space until inserts fill it.

**A bug.** A crash resets the statistics, so a 5M-row table seemed to have no rows, got the fillfactor 10, and grew to 6.5 GB. That fillfactor now also requires a file of at most 64 MB.

## Room in a table that is loaded after the seed
With [100 replicas](../benchmarks/separate-machines.md#the-first-two-rebills-miss-the-goal) the tables arrived through replication, so they had full pages, and only their third rebill was heap-only.
A table of at most 64 MB now gets the fillfactor 48 as soon as a large transaction inserts into it. The value marks the room as provisional, so no other state has to survive a restart.

Three replicas of `slipstream cluster` under `bench --cluster`, alternating. The CPU time includes the load of the 5M rows.

| | Without | With |
|---|---|---|
| Heap-only updates of the rebill | 0.03% | 98% |
| CPU time of a store, s | 221, 201, 199 | 195, 171, 181 |
| Lag, p50 / p99 / max (ms) | 18 / 64 / 132; 17 / 48 / 173; 19 / 399 / 1,096 | 18 / 37 / 91; 18 / 93 / 335; 17 / 36 / 143 |
| Commit on the primary, p99 | 33, 20, 235 | 13, 57, 12 |
| The dashboard's scan, p50 (ms) | 488, 424, 436 | 478, 482, 491 |

The lag follows the primary's commits too closely to rank the two. On [100 replicas](../benchmarks/separate-machines.md#the-first-rebill-on-100-replicas) the first rebill then had a p99 of 602 ms.
A transaction that creates or truncates a table and also fills it gets no room, because it locks the table.

- **Rejected: room in every new table.** A table that only grows would be written at twice its size until a limit is reached.
- **Not built: the fillfactor 49 during a table's first rebill.** The second would then be heap-only, but the first would write twice the pages.
- **A bug that the test found.** Early inserts did not carry the mark of small transactions, so a burst of them looked like a load.

**Another bug from reset statistics**, found by the [promise check](../testing/faults-under-load.md). After a crash, a hot table's update count passed through the range that selects 49, and a table above 64 MB never regained 10.
Its updates were then 62% heap-only instead of 91%.

## Not built
- **A position row per partition, rolled forward on recovery.** [Slices](../apply/batch-lanes.md) removed the flushes instead.
- **A non-unique key index** would remove the unique check, but also the detection of duplicate keys, and `GROUP BY` on a primary key.
- **Sending only changed columns.** The WAL has no old values without `REPLICA IDENTITY FULL`.

## A plan that the planner settings did not prevent
A fault test stalled for 105 s on 46,000 changes. After a vacuum that sees pages but no live row, as during a first load, the planner expects one row. It then reads the whole key index, which it considers
because `=` could feed a merge join, and rescans the statement's keys for each entry. 4,096 updates took 13 to 18 s instead of 25 ms. `key = ANY (ARRAY[value])` offers no such path.
A rebill with uuid keys took 14.8 µs of the store's CPU time a row in two runs with it, and 15.6 and 13.7 without.
Before version 17 only the key's first column is written that way, because the server may leave `ANY` on a later column out of the index condition. Another index that begins with a later key column can still be read whole there.
