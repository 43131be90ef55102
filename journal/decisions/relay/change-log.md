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

## Resulting rules and constants

- **`timeline.json`.** The latest timeline that the node has seen, by system id, the hosts and relays that reported it, the last primary's address, and the hosts that it has replaced on one timeline or with another system. It rejects earlier timelines.

- **`watermark.json`.** The latest value of the relay's counter on the primary. If the counter is lower on the same timeline, the primary has lost commits and the relay starts a new log. It is not synced.

- **`followers.json`.** For the admin URL of each node that has followed the relay: the position after which it needs the log, and its seconds of absence. It is replaced atomically.

- **`heartbeat.json`.** In a following relay, as in a replica: the last heartbeat that it received. It is written once a second, and not synced.

- **`source/`.** The WAL decoder's `wal-checkpoint`, and its `wal-resume-point`, which only saves time. Each is the line `slipstream WAL checkpoint 3`, then a checksummed Zstandard frame with Go's gob encoding, and is replaced atomically. `wal-checkpoint.0` to `.8` are optional earlier checkpoints. On pgoutput, `role-hash.json` identifies the roles that replicas have. Without it the first commit is marked as a role change.

- **`log/<offset>.segment`.** Frames, back to back. The name is the first frame's offset in hexadecimal. A segment ends after 64 MiB, or an eighth of the retention if that is less.

- **`log/<offset>.summary`.** Optional, for a segment beyond the retention: its end, seek points and streams' frames. The relay starts without reading that segment.

A chunk can follow commits that came after it in the WAL. A frame of kind `C` holds the commits and heartbeats of up to 2 ms (5 ms with 20 subscribers) or about 256 KiB. Any other frame holds one
record. There is no index file: the relay verifies all frames at start and indexes their headers.

| Finding | Action | Replicas that no other relay covers |
|---|---|---|
| Invalid frame in the last segment, at or after the checkpoint | Torn write: truncate. | Continue. |
| Any other invalid frame, a missing segment or an invalid manifest | Start a new log at the checkpoint, on the same slot. | Those before the checkpoint seed again. |
| The slot is missing, invalidated or ahead of the log | Start a new log, on a slot that covers the open transactions if there is one. | Seed again. |
| The log goes past the point where the primary left its timeline | Truncate to that point, then check the slot. | Those past that point seed again. |
| An earlier timeline of the same system | Wait for a primary on the latest one. | Go stale. |
| `--primary` names another database, and the server still has the log's | Keep the log, and wait for a correction. | Go stale. |
| Another system, a database that has replaced the log's, or a later timeline that does not descend from the log's | Start a new slot and a new log. | Seed again. |
| A write or a sync fails | Write the same frames again from memory. Stop reading the primary when 64 MiB are waiting. | Go stale until the disk works. |

A primary that is restored from a disk copy *without* a new timeline uses its positions again. So each commit has the time of its WAL record.
A replication origin can make that zero or negative. It is then stored without its sign bit, and with bit 62 set.
A relay starts a new log unless the primary has the log's last commit with that time, and refuses a subscriber with `history` unless the log has the subscriber's.
A commit that another relay's log can lack is *optional*, and has its time negated: a stream that was wholly rolled back, and on wal one with only an undescribed catalog write.
After one, a subscriber presents the negated time of its last other commit, which must also be the log's last other one through that position.

The relay always keeps `--retention-bytes` of log, and beyond that what its followers need. Older segments that hold a frame of a stream
that is open at the start of the log come on top. So a subscriber can join at every position from the start on, and an idle transaction keeps only its own segments.

- **`undescribed`, `captured`.** A commit that changed catalogs without an event trigger, and the capture that covers it. With the scope `files`, a pgoutput relay writes both, around the commits that can precede a `TRUNCATE` or rewrite. In the WAL, such a `captured` only gives the relay a commit at which to end them.
