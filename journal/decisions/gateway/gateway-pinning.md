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

## The rules in detail

A session that sends at least 200 queries a second for 0.1 s, each using at most 1 ms of its backend's CPU time on average, is pinned to one
CPU together with that backend. That saves two thread wakeups per query. The pin ends within about 0.1 s when the session slows to
50 queries a second or starts a longer query. `slipstream_gateway_pinned_sessions` counts these sessions.

- A CPU with pinned sessions polls for their next query for up to 0.5 ms if the last one came that soon, and so shows as busy. It stops
  polling while another thread needs that CPU, and never polls under a CPU quota.
- Up to two busy sessions per CPU share three quarters of the CPUs. More use all of them, but at most `GOMAXPROCS`.
- The replica doubles its `GOMAXPROCS` meanwhile, so that apply keeps its threads.
- Pinning needs `sched_setaffinity` on the store's processes: the same user, or `CAP_SYS_NICE`. Without it the replica logs a warning and serves unpinned.
