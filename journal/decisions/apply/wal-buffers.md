# Page faults in the WAL buffers

## Problem

`COPY` of 2M rows in each of four sessions lagged 11 s with the rebuilt apply, against 5.1 s in d656498. With the [cutoff](stream-apply.md), other tables stayed under 1 s, but the loaded one was unreadable for 8 to 9 s.
The machine was 42% idle. Of the store's active backends, two thirds waited for a WAL insertion lock, of which there are eight.

A backend copies each record into the WAL buffers while it holds such a lock. Its first write to each of their pages is a page fault, and 256 MB are 65,536 pages. With 64 workers, a backend writes only a few records to a page, so a large share of all records faulted.
The profile hid that: the fault handler had under 1% of the samples, and the cost was the queue behind the lock.

## Options

One replica on 32 cores, PostgreSQL 18.6, 3,000 bookings/s. The runs of the default alternated with the others.

| Variant | Maximum lag, ms | Table unavailable, s | Store's cores |
|---|---|---|---|
| 16 workers for each stream, 256 MB | 816; 785 | 8.3; 8.8 | 7.1; 7.8 |
| 1 worker for each | 814 | 9.7 | 5.9 |
| 2 workers for each | 134 | 0 | 3.8 |
| 64 MB of buffers | 280 | 0 | 5.9 |
| 32 MB of buffers | 51; 93 | 0 | 5.0; 4.9 |
| **256 MB, mapped in advance** | **57; 116** | **0** | **4.0; 3.9** |

## Decision

Small buffers were the first choice, but a slow disk [needs large ones](../store/store-checkpoints.md) for the page images after a checkpoint. Two workers suit this job and not a single large one.
So the replica reads one byte of each page in a backend's address space, once that session has applied 8,192 rows. Crash recovery already used that system call. Without the permission for it, only the gain is lost.

A store in memory waits for no disk, so it also gets 32 MB. That did not rescue twelve replicas on one machine: one run with these buffers and no mapping in advance had a p99 of 669 ms, with 30 of 32 cores busy.
