# The store's cost per row

## Problem
At the [baseline](baseline.md), lag grew steadily for as long as a rebill was open (30 ms at its start, 300 ms a minute later) and fell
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

## Not built
- **A position row per partition, rolled forward on recovery.** [Slices](batch-lanes.md) removed the flushes instead.
- **A non-unique key index** would remove the unique check, but also the detection of duplicate keys, and `GROUP BY` on a primary key.
- **Sending only changed columns.** The WAL has no old values without `REPLICA IDENTITY FULL`.
