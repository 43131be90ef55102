# The benchmark's workload and lag measurement

All timings here are provisional: single runs on PostgreSQL 18.6, on a 32-core machine with a load average of 20 to 70 from other work.

## The primary lost its rate during the rebill

The first version drew customers from Zipf with exponent 1. At 20,000 bookings/s with a 1M-row rebill the primary achieved
11,520/s during the rebill, and 6,146 in the worst second. The expected cause was the rebill's row locks. That guess was wrong:
an idle transaction that only holds a transaction id has the same effect. It stops pruning, and each update of a customer then
visits every version written since. The cost per booking grows with time and with the sum of the squared key probabilities.

Bookings only, 40,000/s offered, no replica, with one idle transaction open. Cells are bookings/s and the primary's cores, in the
8 s that end at the given age of that transaction. Without it the primary used 2.7 to 3.4 cores.

| Exponent | Customer fillfactor | 16 s | 32 s | 40 s | 48 s |
|---|---|---|---|---|---|
| 1.0 | 100 | 13,400; 9.6 | | | |
| 0.7 | 100 | 38,500; 8.5 | 24,300; 9.3 | 20,200; 9.6 | |
| 0.6 | 100 | 40,000; 6.1 | 39,100; 9.1 | 32,600; 9.4 | 32,100; 9.6 |
| 0.5 | 100 | 40,000; 4.1 | 40,000; 5.9 | 40,000; 6.7 | 40,000; 7.6 |
| 0.5 | 20 | 40,000; 2.8 | 40,000; 3.2 | 40,000; 3.6 | |
| **0.6** | **20** | 40,000; 3.5 | 40,000; 4.2 | 40,000; 4.5 | |
| 0.7 | 20 | 40,000; 3.8 | 40,000; 4.5 | 40,000; 5.3 | 40,000; 5.7 |

A low fillfactor keeps a row's versions on few pages as heap-only tuples. It halved the primary's CPU time by itself. The default
is exponent 0.6 with fillfactor 20, which leaves slack for a rebill that takes longer on a saturated machine. Exponent 1 with
fillfactor 20 was not measured. The scenario `moderate` has no rebill and uses 0.99.

Rejected without a run: rotating the popular customers several times a second. It bounds the version chains, but it also removes
the long chains on a replica with a long reader, which that scenario is there to produce.

## Row locks and pipelining

A booking that waits for the rebill's lock on its customer blocks everything behind it in its pipeline, so a single locked
customer would stop every connection within seconds. The contended customers therefore have their own connection. The rate falls by
their share while the lock is held, and the replica still sees rows that both kinds of transaction write, also in a rolled-back savepoint.

## The generator's CPU time

0.57 to 0.61 cores at 40,000 bookings/s. About 40% of it was in the Go scheduler: the server sends each transaction's answer separately, and
the edge-triggered poller wakes a thread for each, even though the writer sleeps and reads a whole batch at once. Taking the socket
out of the poller gave 0.39 to 0.41 cores. A procedure that commits in a loop was not measured: it is unlike an application.

## An invariant that is cheap enough to check every second

Comparing `sum(booking_count)` with `count(*)` scans millions of rows on each replica. Each connection numbers its bookings without
gaps, so the sum of the connections' largest numbers gives the count from index lookups. The check took about 20 ms. It does not
see a booking missing from the middle of a sequence; the point queries sample for that, and the final checksums cover it.

## Lag

| Option | Problem |
|---|---|
| Age of the newest visible timestamp, at each poll | Adds the marker interval. A refused read gives no sample. |
| One updated marker row | Its version chain grows during a long reader, and the probe slows down with it. |
| Time from a marker's acknowledgement | Hides a stall of the primary's flush, during which asynchronous bookings are visible only on the primary. |
| Inserted markers, timed from their schedule (chosen) | Includes the primary's commit time, so the report prints that too. |

A physical standby measured a p50 of 11 to 12 ms this way, of which the primary's commit was 1.8 ms.

## Resulting rules and constants

| Scenario | Load |
|---|---|
| `rebill` (default) | 3 replicas, 40,000 bookings/s, a 5M-row rebill, 25 clients per replica |
| `full` | The same on 12 replicas: 300 clients |
| `jobs` | Your own SQL, or generated jobs, at 3,000 bookings/s on 1 replica beside a standby |
| `moderate` | 15,000 bookings/s with Zipf exponent 0.99, no rebill |
| `bookings` | 100,000 bookings/s, no rebill, no clients |
| `large-transaction` | A 20M-row rebill on 1 replica at 5,000 bookings/s |
| `concurrent-rebills` | 4 rebills at once, of which 1 aborts |
| `long-reader` | One snapshot held for 10 minutes on 1 replica |
| `wide-rows` | An incompressible 8 kB value in each row; 2,000 bookings/s, a 200,000-row rebill |
| `production-schema` | Each booking also has a `geography` under GiST and a `vector(8)`, and writes an append-only log and a join table, both without a key. It runs beside a standby, and needs PostGIS and pgvector. |
| `orders` | 3,000 bookings/s, each with an order of 15 wide rows: `jsonb`, 17 indexes and skewed products. A 2M-row rebill, on 1 replica beside a standby. `--orders` adds them to another scenario. |
| `uuid-keys` | Random uuid primary keys, plus an index on each row's number |
| `many-tables` | Bookings and events in 100 hash partitions each |
| `kill-replica`, `kill-relay` | SIGKILL at 80% of the rebill, restart after 1 s; `kill-relay` has 2 relays. Other scenarios take `--kill`, also with `store` or with `memory`, which deletes the files in memory too. |
| `drain` | Backlogs of 3M bookings and of a 5M-row rebill |
| `reads` | The gateway against direct connections; `min_lsn` latency |
| `router-faults` | 50,000 skewed reads/s from 600 clients under the load of `rebill`, while replicas fail. Like the next, it needs `pgbouncer` and `haproxy`. |
| `router-cost` | Point queries through a router, reads after writes, and 19,000 idle clients |
| `cloning` | A clone of a replica with 20M rows at 10,000 bookings/s, against a standby from `pg_basebackup` |
| `seeding` | A new replica of 20M rows at 10,000 bookings/s, against a standby from `pg_basebackup`. `--peers logical` adds a subscription's initial copy. |

**Bookings.** One transaction inserts a booking and a tracking event, and updates one of 100,000 customers. The schedule is
open-loop: late bookings are sent as soon as possible, and the report shows the achieved rate beside the offered one. There
is one pipelined connection per 4,000 bookings/s, on the primary's Unix socket. **Bookings commit with
`synchronous_commit=off`.** `fsync` is on everywhere.

Customers follow a Zipf distribution with exponent 0.6: the most popular one gets 400 times the mean. The primary cannot
prune row versions while a rebill is open, so a much higher exponent makes the primary itself lose its rate. For the same
reason the customer table has `fillfactor=20`. The other tables have default settings.

**Rebill.** One transaction updates every shipment (a primary key and one secondary index) in 20 statements, and then the tariffs.

- Halfway, a savepoint writes invalid values to 2.5% of the shipments and is rolled back. `--rebill-savepoint=false` omits it.
- Halfway it also updates 20 customers of middling popularity, and just before its commit the 20 most popular ones.
  The bookings of the first group wait for the commit on a connection of their own, so the achieved rate falls only by
  their share, which the report states. `--rebill-contention=false` omits both.
- By default the replicas attach to a table that has never been updated. `--prior-rebill` rebills and vacuums it first.

**Clients.** On each replica 24 clients run 10 queries a second each: a shipment by key, a customer with its latest booking,
or 100 consecutive shipments. One more aggregates all shipments every 10 s. They use the default freshness settings.

### Lag

Lag is measured through SQL, on the clock of the benchmark's process, in the same way for every system.

1. A marker is scheduled every 10 ms and inserted on the primary with a synchronous commit.
2. A probe reads each replica's newest marker every 5 ms on average (`--probe-interval`).
3. A marker's lag is the time from its **scheduled** time to the first answer that shows it or a later one.

So the lag includes the primary's own commit time, which the report shows, and the wait for the next probe, which averages
about half of the probe interval. Refused and failed reads show nothing, so their time counts as lag. A Slipstream replica
refuses at 2 s of staleness; its reported lag above that is the time until it answered again. Markers that a stalled primary
could not write still count. The markers' commits flush the WAL 100 times a second, for every system alike.

The measured time follows a 5 s warm-up. It lasts at least 30 s, and covers 5 s before the rebill and 15 s after it, which include each dashboard's first scan of the new rows (5 s without dashboards). Percentiles are
over all markers of that time on all replicas of a system. The plot shows the slowest replica at each moment.

### Checks

- Every client checks each answer.
- Once a second, one query on each replica checks that the customers' booking counts add up to the number of bookings and
  of events, and that 200 random shipments are at their tariff's version. A partly visible booking fails it, and so does a
  partly visible rebill that affects a sampled row. The aggregate query checks the version of every shipment.
- No replica may seed again during the load.
- At the end, the row count and a hash of every row of every table must equal the primary's on each replica.

### Resources

CPU is the mean over the measured time, from `/proc`. A node's Go process and its PostgreSQL server are listed apart, as are
the primary's backends that serve each system. Memory is the peak resident size of a Go process since its start, and the
proportional set size of a server at the end. Disk writes are the disk-backed pages that a node dirties; the machine's are those
that reach its disks. `--profile 10s` saves CPU profiles of a relay and a replica.
