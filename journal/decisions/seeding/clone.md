# Cloning a peer's files in rounds

## Problem
A logical seed of 8.3 GB from a peer took 59 s and several times the CPU time of `pg_basebackup`, which took 13 to 21 s. At 5 TB, a copy lasts hours, and anything that has to
stay open or be kept for that long fails: a snapshot, a backup's session, the WAL since its start.

## Options
| Design | Kept on the peer | Replayed at the end | After a crash of the peer |
|---|---|---|---|
| Send the base image of a store in memory | All WAL, in a temporary slot | All WAL of the copy | From zero |
| One backup, with the WAL streamed to the receiver | Little | All WAL of the copy, by one process. The receiver's disk has to hold it. | The backup cannot be stopped. It needs a hand-written label and a recovery across timelines. |
| Repeated passes that compare hashes or page LSNs | The WAL of the last pass | The same | Continues |
| **Rounds, with the changed pages named by the peer's WAL** | Little | At most 512 MiB, usually | Continues with another round |

Only the last was built. The third reads every changed 1 GB file in its last pass, which under uniform updates is the whole database. PostgreSQL 17's WAL summaries give the same page lists, but stores
run 14 to 18, and the WAL decoder already had a parser. Each round is a real backup, so the end of a clone is an ordinary backup's, and a resumption is just another round. The image and the clone share the
backup's start and stop, the file list, the division into blocks, and the page checksum.

Tracking pages cannot converge if they change faster than they are copied. A round that does not halve the missing bytes therefore ends the clone with whatever WAL the peer has kept, and after six rounds
without a gain the logical seed takes over.

## Authentication
The relay names peers by IP address, which their certificates need not have, and a replica needs no certificate at all. A new port would have needed firewall changes. So a clone uses the gateway's port,
an anonymous certificate, and an HMAC of the TLS session's key under the relay's token, whose holders already receive every change and verifier.

## Measurements
All on a 32-core machine with a load average of 35 to 80, on 11 shared CPUs and one disk for all nodes. That disk took 0.8 to 1.0 GB/s from `dd` with direct writes.

`bench cloning --store-medium disk --rows N`, at 10,000 bookings/s, three runs each:

| Rows; primary's and store's GB | `pg_basebackup`, s | Until its standby is current | Transfer | Until the clone is current | Peer's highest staleness, s |
|---|---|---|---|---|---|
| 2M; 0.34, 0.55 | 3.0; 1.8; 2.3 | 3.5; 2.1; 2.6 | 1.9; 1.2; 2.2 | 4.6; 2.7; 4.9 | 0.23; 0.54; 0.20 |
| 8.5M; 1.2, 2.1 | 3.8; 4.5; 5.5 | 4.5; 5.3; 6.3 | 3.5; 4.1; 3.4 | 5.3; 6.8; 5.7 | 0.32; 0.23; 1.05 |
| 18M; 2.4, 4.3 | 7.8; 5.1; 6.2 | 8.7; 5.7; 6.9 | 6.8; 5.4; 6.4 | 9.5; 6.8; 9.5 | 0.61; 1.60; 0.37 |

The largest transfers ran at 2.3 to 2.9 TB an hour, against a goal of 1.

**The goal of half of `pg_basebackup`'s time is missed.** The store has 1.6 to 1.8 times the primary's bytes, because it leaves room for updates, and the transfer runs near the disk's limit. Half the time would
need 1.1 to 1.7 GB/s with no start-up at all. Per byte, the transfer is 1.6 to 2.8 times as fast. The start of the store and the catch-up add 1.4 to 3.2 s, whatever the size.

| Variant, 2.06 GB without load | Transfer, s | Decision |
|---|---|---|
| 8 streams, direct writes | 3.3; 2.9; 3.9 | Kept |
| 16 streams | 3.2; 3.4; 3.2 | No gain |
| Writes through the page cache | 3.2; 3.8; 3.9 | No gain. In one pair of runs under load, the peer's staleness reached 0.70 s against 0.28 s. |
| Those, with `sync_file_range` after each block | 2.7; 3.3; 3.2 | Within the noise |
| A buffer of 256 KiB below TLS | 3.1; 2.5; 2.6, against 2.9; 2.9; 2.7 | Removed: it saved 4% of the peer's 1.4 CPU-s per GB, and 7% of the receiver's 1.9. |

A replica that has to seed again keeps its files and sends each block's hash. Seconds until it served, for 2.2 GB:

| Start | Seconds | Received |
|---|---|---|
| Logical seed from the peer | 28.4; 14.4; 13.8 | |
| Clone into an empty directory | 6.4; 4.0; 4.6 | 2.2 GB |
| The last 2% of the rows updated | 3.8; 3.0; 3.3 | 0.12 to 0.18 GB |
| Every 1,000th row updated | 4.4; 5.4; 3.7 | 2.1 GB |

So the comparison is kept: it costs nothing measurable when it fails, even on loopback. Stores of different seeds share no block, which their system identifiers reveal.

Seven replicas of 0.7 GB that started at once beside one peer were ready after 13 s. They finished in groups of 1, 1, 2 and 3, from three sources: a source is free again while its clone is still starting.

The effect of slowing down for a stale peer is not shown. With all nodes on three CPUs at 15,000 bookings/s, the peer's staleness stayed under the threshold: 0.27, 0.47 and 0.26 s, and 0.35, 0.32 and 0.31 s
in a build that never slows down. Four runs at 35,000 did not finish within 2 min, in either build. The table above predates the present condition.

## Long and slow links
A stream waits a round trip for each block of 2 MiB, so eight streams cannot exceed 168 MB/s at 100 ms. And 1 TB an hour needs 2.2 Gbit/s without compression.

| Option | Verdict |
|---|---|
| Several requests in flight on each stream | Not built. A torn page's retry and the comparison with an old block would need a queue of buffers, and one TCP window would still limit each stream. |
| **Another stream while the round trip is over a quarter of a block's time,** up to 40 | Chosen. A full link, a slow disk or a lagging peer lengthens the blocks and stops the growth. |
| Skipping each page's hole | Not built. Pruning leaves old bytes there, which the checksum covers. The receiver could not write less either: the hole is in the middle of 8 KiB and rarely covers a block of the file system. |
| Always zstd | Rejected: about 5 more CPU-s for each GB, mostly on a serving peer, for no gain on a fast network. |
| **zstd while the wait for the network that it saves exceeds the wait for an encoder** | Chosen |

1.2 GB with a fillfactor of 70, both sides on 4 shared cores, through a proxy with that delay and rate and a window of 3 MB for each connection. It has no loss and no slow start. The rate is that of the files, between 25% and 95% of the transfer.

| Link | Before, MB/s | More streams alone | With compression | Sent, GB |
|---|---|---|---|---|
| Loopback | 1,058; 867; 897 | 1,403; 935; 1,024 | 870; 993 | |
| 100 ms, 10 Gbit/s | 152; 155; 153 | 670; 683; 661 | 687; 518 | 1.11; 0.91 |
| 100 ms, 1 Gbit/s | 122; 123; 124 | 134; 126; 126 | 374; 296 | 0.44; 0.52 |

So both links reach 1 TB an hour, which is 278 MB/s. The handshakes, the first blocks and the requests of a round add about 2.5 s at 100 ms.

**Wrong guess:** that the time from a block's first byte to its last measures the network. A block waits in the link's queue and then arrives at the full rate, so the first version compressed little but its probes,
and is the middle column. The measure is now the whole request without the source's time and the round trip.

On one disk, neither change helps towards half of `pg_basebackup`'s time: at 3,000 bookings/s, a clone of 1.9 GiB took 4.4 s and a standby of 1.1 GiB 3.3 s. The store's extra room is limited to half of `shared_buffers`,
and to 7% for the other tables, so the ratio of the bytes falls with the size. About 1.3 s of the clone follows its transfer.

## At 5 TB
Nothing above 4.3 GB was run. These are estimates.

| Item | Size |
|---|---|
| First round | 2.2 h at the measured 640 MB/s; 5 h at 1 TB an hour |
| Later rounds | Each is shorter by the ratio of changed to copied pages a second. With 5,000 newly changed pages a second and 30,000 scattered reads, 2.2 h is followed by 22 min, 4 min, 37 s and 6 s. |
| CPU | 7,000 s on the peer and 9,500 s on the receiver: about one core each |
| The receiver's page sets | 1 bit for each page: 76 MB, for each of the fetched, the changed and the planned pages |
| Saved progress | The first of these, compressed, every 2 s. This is the one cost that grows with the size. Runs of fetched pages compress to almost nothing; uniformly scattered changes could make it 38 MB/s. |
| Fetched in every round | The file list, 5,000 entries and one for each relation; `pg_xact`; and 1.4 GB of free space and visibility maps, as hashes if they are equal |
| WAL on the peer | At most 8 GiB |
| The relay's log | Needed only from the last round on |

## What went wrong
- **The file of a prepared transaction arrived as zeros.** What a file lacks is padded, which is right for a relation. The backup's own checkpoint writes `pg_twophase`, the commit removes the file, and recovery refused
  to start. The first tests passed because their prepared work stayed open. Removed files are now reported.
- **Without a token, the account of the client's socket was the only check,** as at a relay. But a gateway is often behind a proxy or a port forwarder that runs as root, and every client would have passed. The
  receiver now has to read a secret through `/proc`.
- **A failed attempt counted as progress if it had saved any page.** Every round fetches some, so a failure at the last step would have repeated for ever. Only fewer missing bytes count now.
- **The clone slowed down only while the peer had a backlog.** One run reached a staleness of 1.6 s. On a shared disk the clone can also delay the primary's heartbeat, which leaves no backlog.
- **A seed after wrong rows cloned them back.** The peer was the replica's own source, and had the same rows in a table that no commit had touched. Such a seed now reads the primary, and a file keeps
  that across a restart. Refusing only the peers with the same system identifier was rejected, because logical seeds pass rows on too. The cost: if a whole fleet finds wrong rows, all its seeds read the primary.
- **An outage of the primary deleted an interrupted clone.** Every peer is stale then, and the wait for the peer expired. Only the time in which a relay follows the primary counts now.
- **A new fleet did not clone.** Replicas that waited for the primary took a logical seed from the first peer. They now start over once.

## The rules in detail

| The peer needs | Remark |
|---|---|
| The same `--relay-token-file` | Without a token: the same machine and account |
| The same architecture and PostgreSQL major version, and no newer Slipstream | Release bbbd2b3 serves no clones. |
| The same versions of the C library, ICU, collations, extensions and PostGIS's libraries | They are compared after the transfer. From 16 GiB on, those that an empty store knows are also compared before it. |
| The same `--include-table` and `--exclude-table` | |
| The primary's OIDs for its types, and a staleness under 10 s | |
| 16 MB WAL segments, if the new replica sets `min_wal_size` or `max_wal_size` | |

A peer serves one clone at a time, and further replicas wait for any free peer. Each clone becomes a peer, so the fleet doubles in each step. Behind a following relay without a serving replica, they wait for the first one's seed, unless they have table patterns or that seed fails.

- It holds no snapshot, and runs one checkpoint for each round of the clone.
- While its staleness exceeds 0.5 s, it sends only 20 MB/s, except in an outage of the primary.
- It keeps at most 8 GiB of WAL for a clone, and at most a third of its free space. It keeps that for 10 min after the other replica has gone.
- It compresses the blocks, on up to half of its cores, while the network is slower than that. A clone has 8 connections, and up to 40 over a long round trip.
- Every page's checksum is verified. A peer that finds a zeroed page or a truncated file seeds itself.

A page of zeros has no checksum, and can be unused or damaged. So the new replica reads the smallest complete B-tree of each table that has one, and copies the table from the primary if an entry names such a page, or if the table has no such index.

A clone saves its progress every 2 s, and continues after a kill or a power loss of either replica. It waits for a lost peer as long as the transfer has taken, from 10 s to 10 min, not counting the time in which no relay follows the primary.

## Resulting rules and constants

- **`store/clone/`.** An unfinished clone: `files/`, and `progress`, an S2 stream with Go's gob encoding of the peer, a position in its WAL, a bit for each page that is current there, and the pages that were zero. It is replaced atomically, and ignored if damaged.

The peer keeps WAL in the slot `slipstream_clone_ID`. Silence ends a connection after 10 s on the new replica, and after 20 s on the peer.
