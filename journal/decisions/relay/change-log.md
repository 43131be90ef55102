# Change log: serve from memory, index by headers, replay in turns

All timings are provisional: single runs on a 32-core machine that was busy with other work.

## The disk is off the delivery path

A slow fsync must not be replica lag. Options, by reasoning and not by measurement:

- Serve after fsync: simplest, but every disk stall is lag on all replicas.
- Serve after `write`, with a separate syncing goroutine: `write` also blocks under dirty-page throttling, several
  segments can be torn at once, and a failed fsync cannot be retried.
- **Chosen:** serve from a 64 MiB tail, and let one goroutine write and sync behind it. Only the last segment can be
  torn. Frames stay in memory until synced, so any failure is retried by writing the same bytes again, and a full disk
  heals without a reopen.

The cost: after a crash, offsets are used again. So an offset is valid only within one opening of the log. That loses
nothing, as the source sends a reset after a restart anyway.

A torn tail is told from corruption by an unsynced checkpoint file. Any value in it is a true lower bound. It also
holds a position, so a damaged log can start again on the same slot, and current replicas do not seed.

## No index files

Every record that concerns a stream gets its own frame, with kind and stream in the header. The index is then rebuilt
from headers, and a replay sends stored frames without decompressing them. Verifying the whole log at start ran at
7.0 GB/s from the page cache (`BenchmarkOpen`), so about 0.6 s for the default 4 GiB. A cold start is bound by the disk
and was not measured.

Retention first looked like "keep everything from the oldest open stream's first chunk". That has two faults: one idle
transaction makes the log grow without bound, and a large transaction's start is deleted the moment it commits, just
when a restarting replica needs it. The manifest now lists the streams that are open at the start of the log, and only
their segments are kept before it.

## Replay takes turns with later frames

The first version replayed all open streams and then went on. A replica that changes relay late in a 5M-row update then
waits for 500 MB before its next commit, and for 5 GB at 50M rows: 0.7 s and 7 s of decompression alone at the rate
below. The cursor now alternates one replayed frame with one batch of later frames, and holds back only the replayed
streams' own frames. The bookmark has one offset per open stream, which made the separate cut offset unnecessary. The
client lost its check that offsets are contiguous; it still checks their order. The gain was not measured end to end.

## Codec

Synthetic 100-byte rows, CPU time of one core:

| Frame | Codec | Ratio | Compress MB/s | Decompress MB/s |
|---|---|---|---|---|
| 24 KB | zstd fastest | 5.9 | 178 | 627 |
| 24 KB | S2 | 3.1 | 524 | 1,225 |
| 24 KB | S2 better | 3.4 | 355 | 1,573 |
| 410 KB | zstd fastest | 5.6 | 128 | 794 |
| 410 KB | S2 | 3.2 | 487 | 1,381 |
| 410 KB | S2 better | 3.6 | 541 | 2,278 |

At the full load of 27 MB/s, zstd costs a replica 0.04 cores, and 100 replicas need 3.8 Gbit/s instead of 7. So zstd. The
guess of 300 to 500 MB/s for one core was wrong, and the drain goal needs 150 MB/s, so frames are compressed on up to
four cores. `BenchmarkAppend`, through to fsync: 2.2M bookings/s, and 7.0M rows/s in chunks.

## Bugs put in on purpose

`TestReaderAtAnyPositionGetsExactlyTheLaterTransactions` failed for each: a stream that ends exactly at the joining
point counted as closed; a stream commit sent before its replay had finished; retention deleting an open stream's segment.

Found by reading, with a test added: a missing segment before the start was not noticed at recovery, and would have made a
subscriber reconnect for ever.
