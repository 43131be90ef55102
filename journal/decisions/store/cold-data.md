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

## Second attempt: secondary indexes, on a disk with latency

20M rows (4.2 GB, a key and two random indexes) with 128 MB of buffers, in a control group that left about 512 MB for buffers and cache. Single runs of 8 s on PostgreSQL 18, on three CPUs that also ran the primary, with reads limited to 16,000 a second.

**Wrong guess: the lookups by key need more concurrency.** Updates of an unindexed column already reached 15,100 reads a second, 95% of the limit, at 1.1 s of lag. On this disk indexed updates also reached 14,000.
Only a preloaded library that adds about 1 ms to each uncached read showed the gaps: a writer read the secondary indexes' pages one at a time, and the [early inserts](../apply/batch-lanes.md) of a batch were not prefetched at all.

The prefetch now also searches each plain B-tree for the new values, of an update only if one of them changes.

| With 1 ms: median / highest lag, s | Before | Indexes prefetched | And early inserts | Physical standby |
|---|---|---|---|---|
| 1,000 indexed updates a second | 2.4 / 3.7 | 0.09 / 0.45 | | 0.02 / 0.33 |
| 3,000 | 3.1 / 5.7 | 0.50 / 0.79 | | 0.02 / 0.34 |
| 3,000 inserts | 3.1 / 5.7 | 1.1 / 2.8 | 0.11 / 0.98 | |
| 6,000 | | 1.6 / 3.0 | 0.20 / 0.48 | 0.02 / 0.36 |
| 4,000 unindexed updates | | 0.20 / 2.0, just after the start | | 0.01 / 0.34 |
| 8,000 | | 0.59 / 1.6 | | 0.02 / 0.34 |

The highest rates used 10,600, 9,100 and 12,000 reads a second: 57% to 75% of the limit. The library costs CPU time, and 16 sessions cannot exceed 16,000 such reads. It does not delay a standby's own read-ahead, and the standby read only 20 to 4,400 pages a second: it ran just after a checkpoint of the primary, so most pages arrived as images.
An unindexed update reads 1.9 pages, because the key's index competes with the table for the cache. So the store cannot have three times a standby's rate where the disk limits both.

The list of indexes is up to 10 s old. Without a dropped index each search read the whole table, and the statement's timeout would have prevented the next listing. So each search first checks that its index exists.

| Not built | Reason |
|---|---|
| Prefetching the commits that are still queued | A slow batch makes the next one larger, so the sessions already have work. It would save only each batch's first 5 ms. |
| Sorting scattered changes | A batch of 8,000 rows among 670 million pages has no two on one page. Sorting a whole transaction would delay it until its commit. |
| Expression and partial indexes, and other operator classes | Their functions would run as the store's superuser. |
| The entries of an update whose page is full | The prefetch cannot see a page's free space. |

One transaction of 200,000 scattered rows took 28 s at 125 MiB/s and read the whole table, although its pages are 40% of that. The device's read-ahead was 8 MB. That is unchanged.

## Resulting rules and constants

While a connection waits for a disk read, up to 16 others look up its remaining keys, and the new values in the table's other B-trees, which loads their pages.
