# Whether pinning stays the default

## Problem

The gateway [pins busy sessions](gateway-speed.md) to CPUs and polls for their next query. That is a second scheduler of about 900 lines. Its effect on lag had not been measured, and on a host that took
cores away it had answered 22,000 to 29,000 queries a second against 42,000 to 130,000 directly. The guess was that it costs lag, and loses to plain goroutines when the machine is busy.

## Runs

One virtual machine of 8 cores, PostgreSQL 18.6, three alternating rounds. "Unpinned" is `--no-cpu-pinning`.

`bench reads --duration 6s --rows 200000 --clients 8`, in thousands of point queries a second, and as a percentage of the primary's TCP port:

| Machine | Pinned | Unpinned | d656498, pinned |
|---|---|---|---|
| Idle | 44, 45, 47 (81, 87, 90%) | 20, 22, 21 (36, 37, 38%) | 52, 46, 45 (94, 91, 97%) |
| Beside 8 busy loops | 23, 24, 28 (50, 56, 49%) | 7.6, 8.9, 5.9 (19, 20, 22%) | |

Lag at 10,000 bookings/s with a 1M-row rebill, while 16 clients without a pause saturate the machine:

| | p50 / p99 / maximum, ms | Point queries answered, thousands |
|---|---|---|
| Pinned | 48 / 90 / 136; 44 / 78 / 108; 37 / 67 / 103 | 209, 280, 391 |
| Unpinned | 36 / 66 / 82; 38 / 72 / 89; 45 / 88 / 104 | 157, 177, 92 |

## Decision

It stays the default. Both halves of the guess were wrong here: the ranges of the p99 are the same, and beside other busy processes pinning triples the rate. A host that takes cores away could not be arranged, so that case has no comparison with unpinned sessions.

The present build reaches about 8 points less than d656498, and a `min_lsn` read takes 1 to 2 ms longer (p99 12.6 to 13.7 ms against 11.0 to 12.0). The likely causes, not measured apart, are the names that a query now records for
[scoped barriers](scoped-barriers.md), and the [check of capture](../capture/fail-closed.md) before each heartbeat.
