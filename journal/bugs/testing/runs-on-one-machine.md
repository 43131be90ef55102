# Fault runs that earlier checks had left out

All nodes shared one machine, with PostgreSQL 18. Unless a section says otherwise, other work loaded it, so the times are no measurements of capacity.

## Power loss

Two relays and two replicas each had an ext4 file system on a loop device. A loss killed the node's processes, shut that file system down without flushing its journal, and deleted a store in memory.
To tear writes, each 512-byte sector of a relation, WAL or log file that differed between the page cache and the disk then took either version at random.
In 60% of a replica's losses, its next start had a crash point such as `after-decision`, and a second loss followed that crash, or 15 s without it. `chaos observe --load 0.3` recorded the clients.

| Seed | Source, store | Losses | With torn writes | Checked reads | Violations |
|---|---|---|---|---|---|
| 13001 | wal, disk | 64 | about half | 3,510 | **[5 seeds](../store/torn-map-page.md)** |
| 13002 | pgoutput, memory | 57 | about half | 1,839 | 0 |
| 13001, after the fix | wal, disk | 65 | all | 2,132 | 0 |

Eleven second losses came between a decision and its pending work. A further run is void: the script could not read its remounted disks, and left three nodes down.
The primary lost no power, and directory operations kept the order of ext4's journal.

## Twelve restores at once

Twelve replicas with 445 MB each in memory were killed together and lost their files, three times, under `pgbench` at 500 transactions/s. All were fresh again after 5, 6 and 7 s.
None seeded, and `verify` found all tables equal. Stores of the benchmark's size were not tried.

## Guards off loopback

An independent tester (a model) ran nodes in two network namespaces. A relay without TLS or a token did not start. Wrong tokens, wrong authorities and TLS 1.2 were refused.
Remote commands worked only with the admin token, and requests with a browser's headers got 403.

## Access rules under faults

An independent tester (a model) killed, paused and restarted nodes 251 times on both sources, beside 962 changes of `pg_hba.conf`, settings and privileges.
None of 1,524 logins and 14,616 reads was wrong, and no replica seeded. Each login followed a fresh read, because a reload reaches replicas with a delay.

## Promotions, partitions and lost disks at the full load

On an idle machine, `chaos --full-load --replicas 3 --standby --seed 13004 --faults 30 --max-duration 4m --kinds 'primary-switchover,primary-failover,*-partition,*-empty-disk'`
had one switchover, one failover, 14 partitions and 8 lost disks of replicas. None of 149,437 reads was wrong, and the checksums matched.

**It violated P3 twice.** Two replicas lost their disks together and recovered after 80 s. In the one whose log was read, DDL ended two seeds from the only peer, which cost 24 s.
The seed from the primary took 31 s, and the catch-up 22 s. That is unfixed. Outside a replica's own faults, 48 reads were refused as stale and 433 for an unavailable table.

An earlier run with 45 kills of stores and backends (seed 12004) passed, with a longest stall of 7.6 s. Its five watchdog actions continued the WAL writer that the fault itself had stopped.
Its 497 stale reads and 8 disconnections outside a replica's own faults are unexplained.

## Handoffs

| `TestHandoffStress`, on idle CPUs | Handoffs | Each second | Longest wait of a writer |
|---|---|---|---|
| Model store | 2,000,000 | 65,860 | |
| PostgreSQL, a worker for each stream, 1 minute | 2,524,000 | 41,688 | 14 ms |
| PostgreSQL, shared workers, 1 minute | 364,500 | 5,649 | 7.2 s |

The last two ran together on 24 CPUs. No wakeup was lost, and the watchdog did not act.
The test at first had only the last configuration, and seemed to miss the brief's 20,000 a second. There the policy for light streams leaves at most nine of the 64 workers.
