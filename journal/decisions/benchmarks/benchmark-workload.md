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
