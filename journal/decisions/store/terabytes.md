# The work that visits all data, at 5 TB

## Problem

The target is 5 TB at eight times memory: 670 million pages, 5,120 segment files and about 25 billion rows. Nothing may grow with that size except one pass over the bytes.
No store of that size was available. The figures are single runs on PostgreSQL 18 and three CPUs of a shared machine, and **[E]** marks arithmetic.

## The scrub

| | Before | Now |
|---|---|---|
| A pass [E] | 4 MiB/s: 15 days, from the beginning after each start | 121 MiB/s: 12 h, and its position is saved |
| The first reading after a seed [E] | 32 MiB/s: 45 h | 485 MiB/s: 3 h |
| The same two on a 125 MiB/s volume [E] | The same, with a quarter of the disk | About 5 days each, with a tenth of the disk's time each |
| Reads | One for each page, through the page cache | 1 MiB, past the cache if the store exceeds the memory |

Up to 168 GiB the pass keeps its old rate, so a small store's cost is unchanged. No rate makes a pass short on a small volume: all of its bandwidth would need 12 h.

**Wrong guess: the old minimum is harmless.** With 64 MiB of new pages in each period as a floor, a 4 GB store at 125 MiB/s had 4.0 s of lag at 8,000 updates a second, against 1.1 s in an earlier run of the old code, whose first reading was
probably over by then. A block trace showed the scrub's share. An uncached store now reads only 8 MiB of each kind while apply lags.

Each checkpoint also made the scrub read all unused pages again, before the new ones. With one gap for each 16 MiB of a load, that is up to 160 GB [E]. The ends of the files now come first, and gaps are read again only in files that have been written.

## The size guard and start-up

A table of sparse segment files, after a kill:

| Size | Comparing the sizes, every 2 s | Start until connections are accepted | With the guard's check |
|---|---|---|---|
| 1 GiB | 2.2 ms | 0.23 s | 0.24 s |
| 512 GiB | 2.8 ms | 0.27 s | 0.29 s |
| 5 TiB | 10.7 ms | 0.43 s | 0.56 s |

So neither needed a change, and `recovery_init_sync_method` stays `fsync`: `syncfs` would wait for other programs' writes. A disk that takes 1 ms to flush a clean file would add 5 s [E].

The record did grow. With 327,680 gaps it has 11.7 MB, and takes 114 ms to write and 223 ms to read. It was written every 2 s, and now waits 2 s for each 4 MiB unless a file has shrunk. A denser format was not needed for that.

## `verify`

It held one snapshot of the primary for the whole database: 9 h for 25 billion rows [E].

| Option | Verdict |
|---|---|
| Block ranges on successive snapshots, as in a seed | Rows move between blocks, and the two sides place them differently. The log has neither a row's old values nor its block, so the sums cannot be corrected. |
| Block ranges of one side, looked up by key on the other | Two passes, and a random read for each row. |
| A hash of the key for each snapshot | One pass for each snapshot. |
| **Chosen:** ranges of the key, each compared at one position | One pass if the key follows the physical order, and otherwise random reads. The store's index supplies the bounds. |

The changes between the two snapshots are assigned to a range in Go, so the key has to begin with a type whose order is that of its bytes. Text could also have another order on each side. Such tables, and keyless ones, still hold one snapshot.

An update that moves a row into the range lacks its unchanged out-of-line values. At first that cost the attempt, so a table with such updates stayed unverified, and 60 damaged rows went unreported. Now the primary's side also reads those rows under their old keys.
A row that moves between two snapshots can be compared twice or not at all. The replica has then rewritten all but its out-of-line values.

20.2 million rows (2.9 GB) under 500 updates a second, with `--copy-snapshot-age 5s`, took 27 s. The oldest snapshot was 5.8 s old, and the replica's process peaked at 96 MB. Memory is that of one part of 256 MiB, whatever the table's size.

## Vacuum

All of this is arithmetic. Apply uses up to about 1,600 transaction IDs a second, so a vacuum against wraparound starts every 35 h. It skips frozen pages, and the store freezes each page that it vacuums, so one that apply's DDL terminates loses little.
The default throttle allows 400 MB/s of reads or 40 MB/s of writes. If every page is dirty that takes 38 h, against 10 days until the failsafe removes the throttle. So the throttle and the freeze ages stay.

The memory for dead rows did not scale. Between two such vacuums, 8,000 updates a second of indexed columns leave a billion dead rows. With 512 MB that is 11 passes over 1.5 TB of indexes at 6 bytes a row.
A large store now gets a 32nd of the memory, up to 8 GB, which makes it one or two. PostgreSQL uses at most 1 GB before version 17, so there it stays at six.

## `shared_buffers`

| `shared_buffers` | Start, s | `CREATE` and `DROP` of a table, ms |
|---|---|---|
| 4 GB | 0.22; 0.26 | 3.7; 5.0 |
| 16 GB | 0.37 | 17 |
| 32 GB | 0.55 | 35 |

A lookup by key took 3.7 to 4.1 µs from the buffers and 8.3 to 9.7 µs from the kernel's cache. Since each `DROP` scans all buffers, a quarter of a large machine would slow every migration of a small store for no gain.
So the size above 4 GB follows the store's, at each start. The memory is now also that of a nested control group, such as a systemd unit's.
