# The cost of a read through the router

## Problem

The target is 1M reads a second from 60,000 clients, so each client is slow. The benchmarks had only clients without a pause. With 200 clients at 2,000 to 9,000 reads a second in all, and 400 writes a second,
a point query cost the backend 160 to 270 µs, against 25 µs for a busy session. Each session returned to its previous connection, so the reads were spread over every connection that a burst had ever opened.
Each of those had cold CPU caches and an outdated snapshot.

## Options

Four CPUs of a shared machine, one run of 1.5 s each. CPU time in µs for each query:

| | 200 clients, 10,000/s offered: reached; backend; gateway; router | 2,000/s: backend; gateway; router |
|---|---|---|
| The previous connection if it is idle | 7,800; 194; 90; 69 | 258; 208; 139 |
| Always the latest released one with equal state | 9,300; 84; 109; 74 | 131; 244; 147 |
| **That, unless the previous one was released within 0.5 ms** | 9,100; 91; 107; 72 | 116; 230; 136 |

The exception keeps a busy session on its connection, which needs no Attach and still has its unnamed statement. The gateway's time rises because the few busy sessions now spin on idle CPUs: without spinning it was 87 and 186 µs.

An independent test found two kinds of session for which a change of connection is costly. They keep theirs. Eight clients at 300 reads a second in all, one run each:

| Clients | Previous connection | Latest connection | With these exceptions |
|---|---|---|---|
| Half of them run dynamic SQL, which makes each connection that they take private: mean latency; connections opened in 6 s | 1.7 ms; 12 | 8.8 ms; 462 | 2.0 ms; 12 |
| All have one `min_lsn`, which a gateway confirms again at each Attach: mean latency; with a paused relay | 1.4 ms; served | 10.8 ms; `72000` | 1.0 ms; served |

Socket calls that bypass Go's scheduler halve the router's context switches. At 2,000 reads a second it took 125 µs and 2.5 switches against 152 and 4.2. With one client without a pause it took 104 against 153 µs, and 140 against 166. Saturated, it gains 3 to 7%.

## Why more than four threads gained nothing

This is not settled. With three replicas and 18 clients on four CPUs, the same ratio as 144 on 32, `bench router-cost` gave:

| Build | 1 thread | 4 threads | Without a proxy | PgBouncer | Added µs: router; PgBouncer |
|---|---|---|---|---|---|
| Before | 15,400 | 15,400 | 24,700 | 12,300 | 47; 59 |
| After, while the machine was 30% slower | 10,500 | 12,300 | 17,200 | 9,800 | 49; 56 |
| That with `--no-cpu-pinning` | 11,900 | 11,700 | 16,400 | 11,400 | 68; 73 |

A query needs 250 to 350 µs of CPU time in all, of which the router has an eighth. So the machine is the limit there, and the replicas' pinned loops are not. Scaled to 32 CPUs that is about 90,000 a second, where 54,000 were measured.
The new figure `gateways_per_s` tells whether the rest is the router's. Its profile shows no lock: system calls 56%, the scheduler 19%. The added time follows the machine's wakeup time, for PgBouncer too.

At about 40 µs each, 1M reads a second need 40 cores of routers.
