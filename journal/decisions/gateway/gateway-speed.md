# The gateway's cost per query

**Goal.** 80% of a direct connection's point-query throughput and 90% for scans, with 300 clients.

The [third round](#third-round-one-cpu-for-a-session-and-its-backend) has the current figures. Those of the first round are provisional: PostgreSQL 15, everything pinned to 8 cores of a shared 32-core machine with a load average
of 18 to 100, 100 snapshots published a second. `go test ./internal/gateway -run - -bench Pgbench -benchtime 1x`.

## Result: the point-query goal is missed when the CPU is saturated

| Load, 300 clients | Direct, queries/s | Gateway, queries/s | Ratio |
|---|---|---|---|
| Point queries, three alternating 4 s runs | 62,100 / 46,800 / 76,700 | 37,500 / 32,700 / 44,100 | 60 / 70 / 58% |
| The same, 10 s runs | 53,400 / 54,200 / 68,900 | 34,300 / 32,000 / 33,700 | 64 / 59 / 49% |
| 10,000 rows returned, 10 s runs | 886 / 790 / 763 | 893 / 802 / 875 | 101 / 102 / 115% (82% in an earlier 4 s run) |
| Aggregate over 50,000 rows, one run | 825 | 841 | 102% |

CPU per point query: direct, 22 µs in pgbench and 87 µs in the store; through the gateway, 27 µs, 133 µs and 55 µs in the
gateway. For the rows it is 7.2 ms against 8.5 ms, so expect about 85% there on a machine that is saturated and otherwise idle.

## Roofline

A proxy needs two receives and two sends per query. System calls are 64% of the gateway's profile and the two sends alone
47%. With those 35 µs and a free import, the ratio would be 109 / (109 + 35) = 76%. So no design with a backend per
client reaches 80% on this machine when the CPU is the limit.

## Attempts

| Change | Effect by itself |
|---|---|
| Import and query in one write; no decoding of rows; prepared `ROLLBACK AND CHAIN` in place of `COMMIT` and `BEGIN` | In the first version; not measured separately. |
| Keep the block while the snapshot is unchanged (25 ms at most) | In the first version. With 8 clients the store's CPU per query equals a direct connection's (65 µs). With 300, a client sees a new snapshot at almost every query, and the import adds about 45 µs, with no single hot function. |
| `recvfrom` and `sendto` as raw system calls | **Kept.** Gateway CPU 56 / 56 / 62 → 47 / 52 / 47 µs; 36,600 / 35,200 / 31,800 → 40,400 / 36,700 / 41,500 queries/s. I expected most of the gain at low rates, from not waking the runtime's monitor thread. There was none there (260 µs either way at 3,000 queries/s, including the publisher and logins). |
| `SCHED_BATCH` for client backends | Worse: 31,300 / 30,400 / 36,800 against 37,500 / 32,700 / 44,100 queries/s. |
| `GOMAXPROCS=2`, hoping for larger batches per wakeup | Much worse: 20,500 / 17,400 / 20,500 queries/s. |
| 128 KiB instead of 32 KiB per backend read | No change in gateway CPU (1,362 / 1,321 / 1,235 against 1,317 / 1,355 / 1,222 µs per 10,000 rows). |

## The snapshot check on 14 and 15

Three alternating 10 s runs, 8 clients, PostgreSQL 15, load average above 60. The machine's speed drifted by 25%, so
pgbench's own CPU per query is the reference.

| | Gateway, µs | Store, µs | pgbench, µs | (Gateway + store) / pgbench |
|---|---|---|---|---|
| Without | 54 / 65 / 57 | 63 / 75 / 59 | 24 / 28 / 24 | 4.88 / 5.05 / 4.82 |
| With | 71 / 68 / 72 | 85 / 66 / 80 | 30 / 29 / 30 | 5.16 / 4.65 / 5.17 |

That is about 2%, within the noise; the raw figures are 16% higher. With 300 clients the store's figure ranged from 48 to
292 µs and shows nothing. Simple queries and pipelines pay one more send per statement, which was not measured.

## Not built

- Sending inside the poller's read callback, which saves the `recvfrom` that fails with `EAGAIN`. All four receives and
  the polling are 17% of the gateway's profile, so this is worth under 1% of a query.
- Running the autocommit reads of all sessions of one role on a few shared backends. It would share imports and keep the
  backends' caches warm (65 µs with 8 backends against 113 µs with 300 in the same run), and is the only way to 80% that I
  see. It needs prepared statements and settings to be multiplexed, and a slow query would delay other clients.
- Reusing a snapshot that meets the demand but is not the newest. One client could then read older data than another
  already has, on the same replica.

A `min_lsn` read right after its write, on an idle cluster (`go test ./test/clients -run - -bench ReadYourWrites`, one run
of 500 reads each): p50 9.0 ms and p99 14 ms; with the LSN past the last commit, 8.5 ms and 20 ms.

The benchmark's process, with 300 clients that each fetch 10,000 rows per query, peaked at 60 MiB of resident memory.

## Second round: an idle machine

PostgreSQL 18, 32 cores, `slipstream-lab bench reads`. "Direct" is the primary's TCP port. The first run on an idle machine
(`--duration 12s`, one run each) was a surprise:

| Clients | Point queries/s | Of direct | Aggregate | Fetch | `min_lsn` p99 |
|---|---|---|---|---|---|
| 8 (the default) | 16,435 | **32%** | 95% | 94% | 24.5 ms |
| 300 | 85,275 | 75% | 92% | 95% | 23.7 ms |

With 8 clients the CPUs are mostly idle and a query took 487 µs against 157 µs. The first round had looked only at CPU time.

### Roofline

- **Few clients: wakeups.** Waking an idle virtual CPU costs tens of microseconds. A direct query has two wakeups, and a proxy
  that sleeps has four, so about 50 to 60%. Go's poller has more: one thread waits for all sockets, runs the goroutine that it
  finds, and has to wake another to take over the polling. Only a proxy that does not sleep can reach 80%. Its limit is
  two more sends and receives, about 16 µs on 200 µs, or 92%.
- **Many clients: CPU.** From `perf` at 300 clients, per query: direct, 70 µs in the server and 46 µs in the client; through the
  gateway 100 µs, 40 µs and 65 µs in the gateway. Four fifths of the gateway's time is system calls and scheduling. With only
  those, and no extra cost in the store, the limit is about 116 / (116 + 50) = 70%.

### Attempts

Thousands of point queries a second, on a second machine whose speed drifts. The variants of one table were switched at run
time in one cluster and alternated. Mean of 4 rounds of 0.5 s:

| How a session waits | 8 clients | 32 | 300 |
|---|---|---|---|
| Direct | 36 | 106 | 157 |
| The runtime's poller (before) | 17 | 34 | 102 |
| `ppoll` on its own thread, at most 28 sessions | 22 | 52 | 133 |
| Spinning with `sched_yield`, at most 16 sessions | 27 | 60 | 115 |
| The same with a private epoll (see below) | 30 | 54 | 121 |
| The same without `sched_yield` | 32 | 32 | 97 |
| Private epoll; 12 spin, up to 28 in `ppoll` | 32 | 56 | 130 |

**The gain at 300 clients did not repeat.** In the next run 28 waiters gave 85 against 107, and 7% of queries took over 10 ms
instead of 2%, because the waiters hold the runtime's processors. With 16 waiters that share was unchanged. Hence the limit of half
the processors, which also leaves some for apply. An ordinary `ppoll` system call, whose processor the runtime can take, was no better.

**A private epoll, built and removed.** The runtime's poller is woken for every message even if the session receives it by
itself, and whenever a socket becomes writable. Putting each socket into an epoll instance of its own, which the poller watches
and the session mutes, avoids both. The first version hung: `EPOLL_CTL_MOD` wakes nobody for an item that is still on the ready list.
Once correct, it was better with 8 clients and worse with 300, and needed twice the descriptors and a polling `Write`:

| | 8 clients, 12 rounds | 300 clients, 6 rounds |
|---|---|---|
| Direct | 40.3 (37 to 43) | 162 (137 to 184) |
| Before | 19.9 (19 to 21), 49% | 110 (94 to 128), 68% |
| Private epoll alone | | 94 (83 to 113) |
| Private epoll, thread waits | | 89 (79 to 97) |
| The same, but none while more than 32 backends execute | 37.1 (35 to 39), 92% | 99 (79 to 126) |
| **Chosen:** that without the private epoll | 34.3 (33 to 36), 85% | 110 (81 to 125), 68% |

With 32 clients the chosen variant gave 38 against 25 before and 89 direct (2 rounds). So the goal is met for a few clients, by
spending idle CPUs, and missed from about 16 busy clients on. Shared backends remain the only way that I see to 80% there, and were not built.

### Low rates

`go test ./internal/gateway -run - -bench LowRate -benchtime 1x`: 100 snapshots and 450 queries a second on 25 connections. The variants ran
at the same time, 4 times beside 32 busy loops and 3 times on the idle machine. Microseconds of CPU per query in the Go process:

| | Busy | Idle |
|---|---|---|
| Before | 293 / 270 / 306 / 321 | 215 / 212 / 219 |
| Private epoll, `ppoll` for every answer of the backend | 336 / 288 / 353 / 326 | 306 / 248 / 312 |
| Also `CLOCK_BOOTTIME` as a raw system call (**kept**) | 207 / 161 / 154 / 151 | 177 / 171 / 196 |
| Also thread waits only if the client is fast too (**kept**) | 217 / 97 / 206 / 228 | 110 / 155 / 157 |

Those rows include the private epoll. Without it, in 3 further busy runs, the final code took 347 / 307 / 278 µs against 393 / 360 / 395
before (and the store 460 / 413 / 415 against 412 / 371 / 405), so a part of the gain went with it.

The clock explains why raw socket calls gained nothing at low rates in the first round: `unix.ClockGettime` still woke the runtime's
monitor thread for each query. Nothing was tried for the store's CPU per query, which is mostly cold caches and wakeups, I assume.

- **Exports as prepared statements (kept).** Store CPU per snapshot, busy: 600 / 620 / 482 / 373 → 445 / 444 / 428 / 327 µs. Idle: no clear change.
- **`pg_snapshots` on a tmpfs (not built).** I suspected that an export stalls behind checkpoints. Creating and renaming a file 100 times a
  second on the same disk during other benchmarks took 0.35 ms, 0.7 to 2.3 ms at p99 and 21 ms at most. That file system has no journal.

In `bench full` with 3 replicas and no rebill, the sessions then used 0.06 cores of each replica's Go process, and `Publish` 0.01.

### Result

`slipstream-lab bench reads --duration 8s --warm-up 1s` on the second machine with nothing else running, old and new alternately.
Percentages are of the primary's TCP port, and in parentheses of the store's Unix socket.

| | Point queries/s | Point | Aggregate | Fetch | `min_lsn` p99, ms |
|---|---|---|---|---|---|
| Before | 10,971 / 18,538 / 17,880 | 46 / 53 / 52 (37 / 44 / 44) | 99 / 100 / 89 (100 / 94 / 98) | 97 / 105 / 138 (84 / 102 / 92) | 24.7 / 20.5 / 20.0 |
| After | 27,289 / 32,398 / 25,419 | 81 / 85 / 99 (71 / 73 / 69) | 89 / 83 / 82 (102 / 98 / 98) | 91 / 91 / 86 (94 / 98 / 79) | 20.0 / 19.1 / 21.5 |

A scan's figure rests on about 10 to 30 queries per path. The aggregate fell from about 4.9 to 4.3 a second also on the store's own socket,
so that is not the gateway. The new build had other changes too, and the cause was not looked for.

## The final code on a second machine

Two runs of `bench reads --duration 12s` on the idle machine where the release had reached 32% gave 49 and 51% of the primary's TCP port (25,600 and 27,900 queries/s), not the
81 to 99% above. The gateway's rate is the same on both machines; the direct connection is faster on this one. So the goal of 80% is not met in general.

## Third round: one CPU for a session and its backend

PostgreSQL 18, 32 virtual CPUs, one server for all paths, so "direct" is the store's own TCP port. The variants alternate in runs of 0.3 to 2 s.
The hypervisor took 0 to 8 cores, and a run's rate can vary by a factor of two, so differences below 10 points mean little.

### Roofline

| Per query | System calls outside the client and the backend | Wakeups of an idle CPU |
|---|---|---|
| Direct | 0 | 2 |
| A proxy that sleeps | 6 (2 each of wait, receive, send) | 4 |
| The same under Go's poller | 8 or more | 5 or more: the Unix socket also reports free space when the backend has read |
| A proxy that spins | 4, and the polls | 2 |
| A proxy on its backend's CPU | 6 | 2, and 2 context switches |
| That, spinning while the backend is idle | 6, and the polls | 1 |

A wakeup takes 50 to 70 µs here (1 client: 160 µs direct, 270 µs through a proxy that sleeps), and the system calls about 15 µs together. The second
round was wrong that only spinning or shared backends could help: it had not considered where the backend runs.

I measured the designs first as a 40-line C proxy that only copies bytes. Percent of direct, pgx clients:

| Design | 1 client | 8 | 32 | 300 |
|---|---|---|---|---|
| The gateway before | 87 | 92 | 48 | 70 |
| HAProxy 2.6, TCP mode | 58 | 69 | 71 | 84 |
| A thread per session | 65 | 64 | 77 | 84 |
| 8 epoll loops | 59 | 68 | 67 | 68 |
| 8 epoll loops that spin | 108 | 95 | 78 | 83 |
| A thread per session, pinned with its backend | 91 | 88 | 76 | 102 |
| A loop per CPU, pinned with its backends | 92 | 91; 86 | 83; 64 | 105; 103 |
| That, spinning 0.5 ms while the backends are idle | | 115 | 68 | 112 |
| That on 16 CPUs | | 114 | 73 | 107 |
| **That on 24 CPUs** | 151 | 116 | 118 | 121 |
| That on 16 CPUs, spinning 0.1 ms | | 94 | 66 | 112 |

With 32 loops for 32 clients, the clients' threads find no idle CPU, I assume. Hence the rule that leaves a quarter of the CPUs free up to two sessions per CPU.

### In Go

A busy session becomes a coroutine (`iter.Pull`) of a loop on a locked, pinned thread, so the protocol code stayed sequential. A coroutine cannot change
its locked thread, so a session moves only while it waits for its client. A thread per session would have needed a runtime processor for each.

| Step, percent of direct | 8 clients | 32 | 300 |
|---|---|---|---|
| Goroutines with a private epoll instance, no loops | 47 | 19 | 65 |
| Pinned loops | 89 | 45 | 96 |
| Spinning too | 114 | 52 | 81 |
| Sleeping in an announced system call too (**chosen**) | 128 | 60 | 86 |

In that run the hypervisor took 2 to 5 cores. Without that, the third row gave 113, 87 and 86.

- **`GOMAXPROCS` is doubled while loops run.** A loop keeps its processor while it sleeps. With 32 loops on `GOMAXPROCS=4`, 32 clients got 11% of direct, against 55% before.
  So the loops are now at most `GOMAXPROCS`, and get processors of their own. On 2 CPUs doubling gave 88 / 67 / 63% against 81 / 59 / 55% (1 / 8 / 32 clients; before: 52 / 40 / 46%).
- **Sleeping in a raw system call** was up to 7 points faster without spinning, but a garbage collection then waits until every loop gets its CPU. The median pause with 64 clients was 6.8 ms against
  3.6 ms announced and 2.6 ms without loops; beside 32 busy processes 15.5, 8.9 and 7.0 ms. Under the race detector on an overloaded machine, tests failed on pauses of 200 ms.
- **No gain:** a timerfd in place of the timeout of `epoll_wait`; not locking the thread, to avoid the handoff at each preemption; choosing the CPU by `SO_INCOMING_CPU`; yielding every 8 ms.
- **Not measured by itself:** `Lease.Renew` without the publisher's mutex. A loop that parks on a mutex stops all its sessions.
- **Backing off after a slow `sched_yield`** gave 17,100 against 15,100 queries/s beside 32 busy processes in one run, and nothing on an idle machine. It stays so that loops do not spin beside apply.
- **Not tried:** io_uring. It would save at most the 15 µs of system calls, and no wakeup.

### Where 80% is out of reach

`pgbench -j 32` with 32 or more clients keeps all 32 CPUs busy. The kernel then runs each client on its backend's CPU, no CPU is ever woken, and a direct query costs 40 µs of CPU in all:
730,000 to 870,000 queries/s. The pinned C proxy reached 63 to 69% of that with 32 clients and 41 to 53% with 300, HAProxy 16 and 25%, and the gateway before 19 and 13 to 22%.
The gateway now reached 43% with 300 clients. With 32 it reached 14 to 23% before it spun, far below the C proxy for a reason that I did not find, and was not measured again.
The second hop alone costs more than the 10 µs that 80% would allow. Direct connections seem to gain in the same way beside 24 busy processes, where the gateway reached
39 and 55% (8 and 32 clients), against 25 and 30% before.

That also is the likely reason for the 49 to 51% on the other machine: the cheaper its wakeups, the faster a direct connection, while the old gateway's rate was bound by Go's poller. I could not test there.

### Low rates

26 clients, 450 queries a second at random times, a snapshot every 7 ms, beside 32 busy processes, the variants at the same time. Such sessions stay on goroutines. CPU per query in µs:

| | Gateway | Store |
|---|---|---|
| Before | 268 / 286 / 273 | 304 / 313 / 293 |
| A private epoll instance | 270 / 375 / 299 | 313 / 394 / 283 |
| The C proxy, which imports nothing | 83 / 86 / 74 | 182 / 178 / 154 |
| Before, in a later run | 266 / 268 / 287 | 319 / 295 / 348 |
| Also retaining a block only if its reuse is likely (**kept**) | 242 / 159 / 215 | 336 / 290 / 330 |

A third of these queries follow the previous one within 25 ms. Their block was retained, and then mostly rolled back by a timer in a round trip of its own. Clients with a fixed
interval above 25 ms gain nothing from that change. One unpinned loop for all idle sessions might approach the C proxy, and was not built.

### Result

Thousands of point queries a second with pgx, and the median ratio:

| Clients | Direct | Before | After | HAProxy |
|---|---|---|---|---|
| 1 | 6.3 / 7.8 / 8.0 | 4.9 / 5.2 / 5.9, 74% | 3.3 / 8.9 / 10.3, 114% | 56% |
| 8 | 41 / 41 / 42 | 34 / 34 / 27, 83% | 47 / 40 / 48, 114% | 63% |
| 32 | 121 / 128 / 131 | 67 / 66 / 62, 52% | 79 / 107 / 107, 82% | 56% |
| 300 | 174 / 179 / 192 | 129 / 101 / 123, 64% | 161 / 158 / 183, 93% | 75% |

`pgbench -j 8`, percent of direct before and after. One run each, but three for prepared statements with 32 clients:

| | 1 client | 8 | 32 | 300 |
|---|---|---|---|---|
| Simple protocol | 98, 115 | 79, 125 | 76, 100 | 74, 89 |
| Prepared | 75, 122 | 53, 92 | 54, 95 | 72, 79 |

With 32 pgx clients the machine used 18.9 cores against 15.2 before and 13.3 direct: the gain is partly bought with idle CPUs.
Fetches of 100,000 rows ran 14 / 15 / 11 times a second direct, 14 / 19 / 18 before and 22 / 21 / 14 after. Nothing was changed for them.

`slipstream-lab bench reads --duration 6s --rows 200000 --clients N`, one run each, percent of the primary's TCP port (and of the store's Unix socket). The benchmark now starts
its clients together after a warm-up, so these figures are not comparable with the second round's. The scans always use one client, and a figure rests on about 30 queries.

| Clients | Point queries/s | Point | Aggregate | Fetch |
|---|---|---|---|---|
| 8 | 49,971 | 109 (94) | 118 (94) | 101 (88) |
| 32 | 100,842 | 116 (107) | 105 (102) | 149 (134) |
| 300 | 190,502 | 88 (88) | 113 (96) | 82 (82) |

Not measured: the lag of apply while pinned sessions saturate the machine, and several replicas with busy sessions on one machine.

### On a busy host

`pgbench -S -M prepared`, two alternating rounds of 2 s, on a machine whose host took cores away. Thousands of queries a second:

| Clients | Stolen cores | Direct | Gateway |
|---|---|---|---|
| 1 | 0 | 6; 6 | 7; 7 |
| 8 | 1 to 4 | 24; 25 | 43; 36 |
| 32 | 3 to 15 | 130; 42 | 22; 29 |
| 300 | 5 to 9 | 95; 66 | 79; 42 |

The ratio follows the host more than the code. With 32 clients the gateway uses 24 CPUs, and I assume that a pinned session waits whenever its CPU is taken, while the kernel moves a direct one. Nothing was changed.

## Fourth round: cheap wakeups

PostgreSQL 18 on four CPUs of a shared machine, clients included. Here a wakeup costs a few microseconds and a direct query 47 to 85 µs, so CPU time decides. `bench reads` gave 64% with 8 clients and 59% with 32.
The variants below alternated in five rounds of 0.3 s, with a prepared point query.

### Roofline

Shares of all CPU time with 8 clients and no spinning: the client 25%, the backend 31%, the gateway's system calls 16% and its Go code 13%. No function of the gateway has over 1.2%.
A retained block makes the backend a third cheaper than a direct one, which also pays for TCP. A gateway without any Go code would reach about 85%, so **90% is out of reach while the CPUs are the limit.**
With 32 clients, eight backends take turns on each CPU and lose that advantage.

The guess was that extra statements dominate. A busy session sends none: it imports a snapshot only when that has changed. A slow session's import costs the backend 45 to 95 µs, spread over cold caches, of which opening and parsing the file is about 5%.

### Kept

| Cumulative | 1 client, thousands a second | 8 clients | 32 clients | 25 clients at 490 a second: the gateway's µs and context switches |
|---|---|---|---|---|
| Direct | 26.2 | 103.0 | 97.3 | |
| Before | 24.4 (93%) | 72.5 (70%) | 54.2 (56%) | 147; 5.3 |
| The `fstat` of the store's log bypasses the scheduler | 24.2 | 74.7 | | 120; 2.8 |
| A repeated query's words are looked up once, and a Bind's names not at all | 24.9 (95%) | 78.7 (76%) | 53.9 (55%) | 128; 2.6 |

The rounds of one variant differ by up to 15%, so only the last column is beyond doubt.

### No gain

| Thousands a second | 2 clients | 8 | 32 |
|---|---|---|---|
| Direct | 34.0 | 56.6 | 81.6 |
| Unchanged | 32.6 | 40.2 | 47.7 |
| No spinning | 26.1 | 39.1 | 49.4 |
| Spinning stops once another thread has run for 15 µs | 29.9 | 41.8 | 48.1 |
| That, sleeping in a raw system call | 28.9 | 41.6 | 44.7 |
| That, with `SCHED_BATCH` for loops and backends | 30.2 | 41.7 | 45.9 |
| That, with a loop on every CPU | 29.8 | 37.3 | 49.8 |

Not built: a cache of scanned statements, worth 3% for unnamed ones. What remains is to share backends, which [the router](../router/read-cost.md) does.
