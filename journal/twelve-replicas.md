# Twelve replicas on one machine

The runs in this section had 8 of the 32 cores taken by tests, one run each, 40,000 bookings/s.

| Step | Rebill | p99 | Max | What limited it |
|---|---|---|---|---|
| After [the row-cost changes](store-row-cost.md) | 3M rows, first rebill | 71 s | 77 s | The disk: 600 to 780 MB/s written, 20 to 35% I/O wait |
| `wal_compression=lz4`, `wal_writer_flush_after=8MB` | 2M rows, heap-only | 7.6 s | 9.3 s | Backends waited in `ClientRead`, for the Go process |
| Neither setting; a session per node; timer slack | 2M rows, heap-only | 1.0 s | 1.5 s | CPU |

**The scheduler.** `ClientRead` in the middle of a `COPY` meant that a replica process, which needs 0.4 cores, was not getting them.
Linux groups processes by session (`sched_autogroup_enabled`), and each PostgreSQL backend calls `setsid`. The twelve replicas, the relay and the load
generator were one session, with the weight of one backend among 150 runnable ones. Each node now starts its own session, as under systemd.

**Timer slack.** The Go runtime's monitor thread took 14% of a replica's samples, in 20 µs sleeps. With 500 µs of slack the
process went from 0.41 to 0.39 cores, which is within the noise of these runs, and the change was not timed by itself.

**The monitor's query.** `hash_seq_search` had 2.6% of the store's samples. `pg_locks` scans the whole lock table, which is sized for 700
connections, while it holds every partition's lock. The monitor now reads the backends' wait events. This was not timed by itself.

The two WAL settings were dropped without a run of their own: heap-only updates of freshly written pages produce few full-page images (2,992 in 3 million records).

## On an idle machine

| Rebill | Settings | p50 / p99 / max | Rebill took | Peak disk use |
|---|---|---|---|---|
| 5M rows, first rebill | default | 1.5 / 34 / 39 s | 116 s | 72 GB: the disk filled, and the replicas recovered |
| 5M rows, heap-only | default | 0.9 / 8.5 / 16 s | 99 s | 71 GB |
| 5M rows, heap-only | stores' `max_wal_size=640MB`, primary's 4 GB | 0.9 / 10 / 16 s | 95 s | 76 GB |
| 2M rows, heap-only | default | 0.11 / 0.62 / 1.2 s | 30 s | 35 GB |

**The goal is missed at 5M rows.** The machine is saturated (70 to 125 runnable processes, 20 to 25% system time). That slows the primary's rebill from 65,000 to
50,000 rows/s, which makes the run longer, the bookings more, and the version chains of the customers longer. The kernel spent 8 to 12% of a store's samples
on first use of memory.

**Wrong guess:** that a smaller `max_wal_size` would bound the disk use. It is a soft limit, and the run with the smaller one used more. The
stores' tables account for about 3 GB each, so the rest is presumably WAL that slow checkpoints had not removed; I did not measure it during the run.

## After [slices](batch-lanes.md), lz4 and room for the first rebill

5M rows, first rebill, one run each. The first two lost 5 and 3 cores to the host.

| Settings | Lag, p50 / p99 / max | Commit on the primary | Bookings/s | Written, MB/s | Peak disk use |
|---|---|---|---|---|---|
| Partitions from 40,000 changes on, whatever the disk | 0.5 / 3.8 / 6.6 s | 0.11 / 1.4 / 2.7 s | 29,100 | 210 to 1,075 | 74 GB |
| Early writeback, `checkpoint_timeout=30s`, `max_wal_size=3GB` | 0.7 / 8.8 / 20 s | 0.18 / 3.5 / 5.1 s | 31,700 | 490 | 68 GB |
| Early writeback | 0.6 / 7.3 / 9.6 s | 0.15 / 3.7 / 4.6 s | 39,200 | 639 | 66 GB |
| Default | 0.4 / 6.5 / 16 s | 0.08 / 4.7 / 5.4 s | 36,300 | 520 | 65 GB |
| Default, final build | 0.3 / 3.4 / 9.8 s | 0.08 / 2.4 / 2.8 s | Not recorded | Not recorded | 66 GB |

A replica now needs 1.9 cores instead of 2.9, and the machine was 25 to 27 cores busy. **The limit has moved to the disk**: the primary's own commits wait up to 5 s for it, which is more than
the goal for the whole lag. With three replicas the machine writes 270 MB/s, about 55 of them for each store: 25 of WAL, and the rest data pages, among them the empty ones that extend a file.
Twelve and the primary need 760 MB/s, and more after the commit, when each store logs and writes the whole table again for its hint bits. This disk sustained about 600.

Late in the rebill a store held 2.3 GB of data and 1.6 GB of WAL, and the primary 7 GB. Checkpointing less often would halve the writes, but needs about 3.3 GB of WAL for each store, and so
breaks both the 60 GB and the recovery time. Without data checksums the hint bits would not be logged, but a damaged page would be served. Neither was tried.

The profile of the stores is flat: buffer lookups 5%, `XidInMVCCSnapshot` 4% (the workers' savepoints), page faults of parallel query workers 6%, first use of page cache 4%.
