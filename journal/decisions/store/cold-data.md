# More data than memory

## Problem

Release d656498 with 40M rows (13 GB, a key and two random indexes) on 2 cores and 8 GB, under updates by key with a Zipf exponent of 0.8:

| | Store | Physical standby |
|---|---|---|
| Highest rate under 2 s | 6,000 to 8,000; 2,000 just after the seed | 4,600 to 8,000 |
| The same at 16,000 IOPS; at 3,000 IOPS | at least 8,000; 750 | under 4,000; 500 |
| Lag of a rebill of 500,000 scattered rows | 40 s; 29 s | 15 s; 27 s |

Apply waited in `DataFileRead` on two connections. Sixteen workers did not help the rebill.

## Changes

**Room in each page.** A seed filled a large table's pages completely, so nearly every update also wrote three cold index pages. Such tables now get a fillfactor of 93, for 7% more space.
They also keep it when they are often updated, because 49 would double a table that already exceeds the cache.

**Prefetching.** While a session is in a disk read, up to 16 others look up its remaining keys, from the last one backwards. That serves batches and streams alike, and a cached table pays one read of `/proc` for each 5 ms of a statement.
It does not load the pages of secondary indexes.

| Rejected without being built | Reason |
|---|---|
| More writers than cores | Partitions need a two-phase commit, which waits for the same disk. |
| A bitmap scan with `effective_io_concurrency` | It does not prefetch the index, and needs a key of one column. |
| Prefetching always | It repeats each index lookup where everything is cached. |

## Results

Single runs on PostgreSQL 18.6 at 125 MiB/s, with the store and the standby on like virtual machines, whose speeds vary by a factor of 2. Each rate lasted 40 s, which is too short to include all of its deferred writes,
and lag was sampled every 5 s. The network carried only about 47 MiB/s, which may have limited the standby's WAL at the higher rates. The primary's pages were full.

| 16,000 IOPS: highest lag, s | 4,000/s | 6,000/s | 8,000/s | 10,000/s | 12,000/s |
|---|---|---|---|---|---|
| Full pages, no prefetching, just after the seed | refused reads for 42 | | | | |
| Fillfactor 93, no prefetching | 0.16 | 0.53 | 1.0 | 1.2 | |
| **Both**, just after the seed up to 8,000 | 0.15 | 0.18 | 0.22 | 1.1 | refused reads |
| Standby, beside the last row | 0.87 | 15 | 28 | | |

The fillfactor is most of the gain. This disk answers a read in about 0.15 ms; prefetching should matter more on one that takes 1 ms, which was not available.

| | Store | Standby |
|---|---|---|
| Highest rate under 2 s at 3,000 IOPS | 3,000 | 3,000 |
| Lag of the scattered rebill at 16,000 IOPS | 43 s | 73 s |
| The same at 3,000 IOPS | 127 s | 218 s |

These miss the goals of twice the rate and half the lag. At 3,000 IOPS the store has to read each page, while a standby receives many of them as images.
In the rebill the store read about 9 GB at the disk's limit, nearly the whole table, presumably because the kernel's read-ahead of 8 MB took the ascending keys for a scan.
