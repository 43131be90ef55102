# Measuring the router

## Problem

The router's figures came from `pgbench` on a machine that ran other work, at a quarter of the intended read rate. Two scenarios now repeat them beside PgBouncer with HAProxy.

## Method

A read's latency counts from its scheduled time. Counting from the send would have hidden the first result: the machine could not carry the offered rate, and the backlog grew for the whole run.
HAProxy gets `on-marked-down shutdown-sessions`, without which PgBouncer keeps a stale replica's connections for good, so the comparison is with a careful set-up.

## Runs

An otherwise idle 32-core machine, three runs each, at 40,000 bookings/s with a 5M-row rebill, and 50,000 offered reads a second from 600 clients:

| Endpoint | Reads a second | Errors |
|---|---|---|
| Router, unnamed statements | 27,738; 32,299; 30,558 | 0 |
| Router, prepared statements, faults of 3 s | 36,105; 40,515; 38,690 | 0 |
| PgBouncer, unnamed statements | 12,941; 16,869; 16,862, and with faults of 3 s 16,190; 16,430; 16,904 | 315 to 387 |

The guess that planning explained the gap was a third right. With prepared statements, 25 to 26.5 cores were busy on average: 4.8 in the load generator, 4.7 in the primary, 2.1 in the router,
and 5.5 to 6.7 in each replica, of which apply takes about 2. One of three replicas is out for most of the run. So 50,000 reads a second need a second machine, or cheaper reads in the gateway and the store.

| Idle cluster, unnamed statements | Queries a second | CPU time of the proxy for each |
|---|---|---|
| Router, 1 thread | 23,609; 24,358; 24,216 | 41 to 44 µs |
| Router, 4 threads | 51,278; 58,174; 54,399 | 56 to 60 µs |
| Router, 32 threads | 50,561; 55,410; 53,998 | 89 to 94 µs |
| PgBouncer, without HAProxy's time | 23,668; 26,749; 24,495 | 35 to 41 µs |

More than four threads gained nothing and cost half as much CPU time again. What limited those runs was not isolated.

## At a rate that the machine carries

With `--read-rate 20000 --duration 18s`, the router had no error, a p99 of 103, 194 and 73 ms, and a slowest read of 633, 854 and 533 ms. It used 22 to 23 cores with everything else, hardly fewer than at twice the rate.
PgBouncer reached 15,626 to 15,963 reads a second, with 302 to 319 errors.

With `--primary`, which adds the lexer, one thread did 22,664, 23,312 and 23,459 queries a second, and PgBouncer 20,182, 23,755 and 20,782 in the same runs (`router-cost --duration 15s`).
Those runs have under 100 reads after a write each, too few for a p99.

## The figures that the manual gave

With PostgreSQL 18, three replicas and all clients on one 32-core virtual machine. The ranges are of three runs of [`bench router-cost` and `bench router-faults`](../../../docs/benchmarks.md).

| Work | Router | PgBouncer 1.18 with HAProxy |
|---|---|---|
| Point queries a second on one thread, with `--primary` | 22,700 to 23,500 | 20,200 to 23,800 |
| The same on four threads | 50,000 to 53,000 | |
| Time added to a query | 158 to 204 µs | 144 to 203 µs |
| Resident memory for each of 19,000 idle clients without TLS | 16 kB | |
| Failed reads while replicas are cut off, killed, paused and restarted under the full write load | 0 | 302 to 329 |
| The slowest read in those runs at 20,000 reads/s; the p99 | 0.53 to 0.85 s; 73 to 194 ms | Saturated at 16,000 unprepared reads/s |
| Reads a second of 50,000 offered, which saturate the machine | 36,000 to 41,000 | 16,000 to 17,000 |
| A read after the session's own write: p50, and the slowest of under 100 | 2.6 to 3.3 ms, 8 to 13 ms; beside 1,000 writes/s 3.3 to 4.3 ms, 13 to 20 ms | |
| Another connection's read beside 1,000 writes/s of its role, p50, with `--read-your-writes session` and `role`: `go test ./test/router -run XXX -bench ReadYourWrites` on three busy cores | 1.3 to 1.9 ms, 6.0 to 6.2 ms | |
