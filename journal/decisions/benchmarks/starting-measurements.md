# The measurements that the design started from

Throwaway programs on PostgreSQL 18.6 and one 32-vCPU AMD EPYC virtual machine with 128 GiB. Most figures are single runs on
a shared host, so only the ratios count. [docs/performance.md](../../../docs/performance.md) has the product's own figures.

A *booking* is a transaction of two inserts and one update of a Zipf-distributed row. A *rebill* is one `UPDATE` of 5M rows,
which took the primary 29 to 48 s. The target was a lag under 2 s at 40,000 bookings/s plus a rebill.

## Do PostgreSQL's own replicas suffice?

| Replica | Load | p99 lag |
|---|---|---|
| Logical subscription with parallel streaming | 10,000 bookings/s and a rebill | 56 to 61 s |
| Physical standby without readers | 40,000 bookings/s and a rebill | 0.92 s |
| Physical standby with two readers, default settings | 40,000 bookings/s | 33 s |
| Three standbys with a reader each, no feedback | 40,000 bookings/s and a rebill | 4.6 s |
| The same with `hot_standby_feedback`, 3 runs | The same, but the primary reached only 32,400 to 34,200 | 0.27 to 0.74 s |

A standby with readers either lags or slows the primary. It became the peer to compare with.

## How fast can changes leave the primary?

| Method, draining a backlog on one thread | Bookings/s | Rebill rows/s |
|---|---|---|
| pgoutput over TCP | 20,000 | 79,000 |
| The same, reading every 2 ms so that the sender's writes coalesce | 51,000 | 102,000 |
| Four slots with hash row filters | 68,000 | 208,000 |
| A publication that matches nothing: the walsender's ceiling | 107,000 | 290,000 |
| The physical stream, framed and checksummed but not converted | 1,400,000 | 2,900,000 |

The target load needs at least 1.5 cores of the walsender's one thread, and more than one core even with four slots.
Hence the WAL decoder, with pgoutput as the fallback, and a relay that decodes once for all replicas.

## How fast can a PostgreSQL store apply?

| Work, with `COPY` and `UPDATE ... FROM unnest` | 1 connection | 4 | 8 |
|---|---|---|---|
| Bookings/s, in batches of 2,000 with repeated keys merged | 50,000 | 170,000 | 318,000 |
| Rebill rows/s at `fillfactor=100` | 91,000 to 107,000 | 188,000 | 180,000 |
| Rebill rows/s at `fillfactor=49`, as heap-only updates | 196,000 | 417,000 | 351,000 |

One connection is no faster than the primary's own `UPDATE`, so a transaction needs several workers. Twelve stores beside the
primary saturated the machine at `fillfactor=100` and kept up at 49, which doubles the pages that a scan reads.

## What does reading through an exported snapshot cost?

A key lookup fell from 73,000/s to 57,000/s with 8 clients, and an export took about 0.35 ms. That was cheap enough to publish a
snapshot after each commit and to run every client transaction on one.
