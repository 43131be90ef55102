# Readers take CPU time from apply

## Problem
Twelve replicas with [four cores each](../benchmarks/separate-machines.md#four-cores-with-a-lower-priority-for-long-queries) had a p99 of 439 and 484 ms, while the primary's commit took under 40.
The peaks came every 10 s, with the dashboard's parallel scan. Every process had the same weight, so apply's share fell with each further query.
The 32-core runs had hidden this: they always had an idle core, or were limited by the disk.

## Options
| Option | Assessment |
|---|---|
| Fewer parallel workers on small machines | Slows scans on an idle machine too, and does not help against twenty clients. Not tried. |
| A higher priority for apply | Needs a privilege. |
| A lower priority for every reader | Point queries would queue behind scans, and behind any other program on the machine. Not tried. |
| **A lower priority for queries that run long** | Chosen. An unprivileged process cannot undo it, so a pooled connection keeps it. |

`nice` alone has no effect where the kernel groups processes by session, because every PostgreSQL process starts its own. So the group's nice value is set too.
Parallel workers are children of the postmaster and inherit nothing from their leader. They are found by their process titles.

## Runs
One replica confined to 4 of 32 cores, run as root, with 20,000 bookings/s and a 1M-row rebill. For 25 s, 20 clients scanned and hashed the whole table without a pause.
Old and new alternated. Lag is p50 / p99 / max in milliseconds.

| | Before | After |
|---|---|---|
| Lag | 14,846 / 30,226 / 30,536; 11,905 / 26,845 / 27,145; 7,176 / 21,876 / 22,176 | 44 / 93 / 164; 48 / 100 / 160; 45 / 87 / 137 |
| Refused point queries | 409; 344; 296 | 0 |
| Point queries, p99 | 321; 979; 209 | 12; 14; 11 |
| Scans a second | 1.72; 1.82; 1.94 | 1.71; 1.66; 1.82 |

On the twelve machines, the median of the replicas' p99 fell from 252 to 126 ms.

## Wrong guess: many short queries starve apply too
A second rule gave every reader the nice value 19 while the CPUs were saturated and the replica was 300 ms stale. One run each, in the same deployment:

| Readers without a pause | Without that rule | With it |
|---|---|---|
| 100 clients with point queries | 46 / 115 / 299, at 30,400 queries/s | 60 / 469 / 645, at 23,100 |
| 40 clients that sum 5,000 rows | 82 / 259 / 399, at 3,280 | 50 / 190 / 244, at 3,320 |

Apply kept up without it, presumably because pinned sessions share their loop's CPU time. The rule was removed.

## The rules in detail

Long queries yield the CPU to apply and to short queries. Once a transaction is 25 ms old, its parallel workers get a nice value of 10 more than the replica's,
and so does its backend after another 10 ms of CPU time. That has no effect while a CPU is idle. The backend keeps its low priority until the session ends.

Where the kernel groups processes by session (`sched_autogroup_enabled`, outside a control group with the CPU controller), an unprivileged replica can lower only ten processes a second.
