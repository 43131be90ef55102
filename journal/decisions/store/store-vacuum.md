# When the store vacuums

## Problem

On release d656498 a small, repeatedly rewritten table with long readers reached 693 MB in the store, at fillfactor 10 and without a completed autovacuum. It had 19 MB on a primary with `autovacuum_naptime=5s`.
And a rebilled table was written up to three times: by apply, by the first scan, and by autovacuum up to a minute later.

## Options

| Option | Verdict |
|---|---|
| A shorter `autovacuum_naptime` | Not built. During a rebill or beside a long reader it would scan the same tables again and again, and remove nothing. |
| Vacuum once the oldest snapshot has passed the transactions that made the rows dead | Chosen, for tables of up to 500,000 rows. It yields to any session that waits for its lock. |
| `vacuum_freeze_min_age=0`, so that no later vacuum writes a page only to freeze it | Chosen. Its gain comes after 50M transactions, and was not measured. |

## Results

Two replicas of one primary, with 50,000 rows rewritten every 2 s. Each replica always had a reader, which held its snapshot for 20 s; the primary had none. Sizes in MB:

| After | 30 s | 1 min | 2 min | 6.5 min |
|---|---|---|---|---|
| Primary | 14 | 14 | 14 | 14 |
| Autovacuum only | 53 | 74 | 74 | 74 |
| With prompt vacuums | 50 | 59 | 64 | 64 |

Both level off, so **this did not reproduce the 36-fold size**. A table of up to 64 MB can still get the fillfactor 10, and so ten times its size.

**Wrong guess: a prompt vacuum saves writes after a rebill**, because the scan and the vacuum would then dirty a page within one checkpoint. One run with three replicas on 8 cores, 8,000 bookings/s and two 4M-row rebills:

| Replica | Disk writes, MB/s | Lag, p99 / max (ms) |
|---|---|---|
| Checkpoints by size, as in the release | 36.4 | 90 / 220 |
| By redo time | 35.5 | 94 / 276 |
| That, and prompt vacuums of tables of any size | 38.4 | 90 / 214 |

A likely reason is that the first scan prunes a heap-only rebill, so that autovacuum has little left to do. Large tables were therefore left to autovacuum; that variant was not run.
**A rebilled table is still written again for its hint bits.** No setting avoids that with checksums on.

## An hour with rebills and long readers

One run of 3de0e00, which still vacuumed large tables promptly, with PostgreSQL 18.6 and a default store on one 8-core virtual machine. Its 24 GB of disk limited the rate.

```sh
slipstream-lab bench --replicas 1 --store-medium disk --rate 4000 --rows 2000000 --rounds 42 --margin 60s --duration 60m --primary-setting max_wal_size=2GB
```

A rebill ran about every 80 s until minute 56. Beside the 25 clients, one reader of the replica held a snapshot for 4 minutes in every 5, and another held consecutive ones for 30 s each.
Lag was 9 / 26 / 144 ms (p50 / p99 / max), and its maximum in each 10 minutes was 75, 136, 144, 82, 143 and 79. No read failed, the 126 completed snapshots each gave the same sum twice, and the checksums were equal.

| MiB, with indexes; replica / primary | Minute 0 | 5 | 16 | 37 | 42 | 60 |
|---|---|---|---|---|---|---|
| Shipments | 452 / 249 | 912 / 502 | 921 / 567 | 922 / 585 | 1,346 / 585 | 1,346 / 586 |
| Customers | 16 / 36 | 114 / 37 | 121 / 37 | 130 / 37 | 132 / 37 | 135 / 37 |
| Bookings | 0 / 0 | 118 / 118 | 358 / 358 | 848 / 848 | 971 / 971 | 1,369 / 1,369 |
| The store's `progress` and `undo` tables | 0 | 4.4 | 4.6 | 4.8 | 5.0 | 5.1 |
| Resident size of the replica's process | 163 | 219 | 359 | 361 | 346 | 203 |
| Of the relay's | 50 | 401 | 402 | 403 | 404 | 404 |
| Private memory of the store | 89 | 167 | 175 | 177 | 177 | 177 |

Lag and memory levelled off. The shipments made one late step, from 1.6 to 2.3 times the primary's size, at the end of the only snapshot that overlapped four rebills. The store does not return that space.
**The customers had not quite levelled off:** at 3.6 times the primary's size they still grew by 1.7 MiB in 10 minutes, against 6 early in the run. The other tables stayed within 8% of the primary's, and the store's WAL under 1.3 GB.
The run was not repeated after large tables had been left to autovacuum.

## The thresholds

- A table of up to 500,000 rows is vacuumed as soon as a fifth of its rows, and at least 10,000, are dead and no reader needs them. Larger ones are left to autovacuum.
