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

Both level off, so **this did not reproduce the 36-fold size**, and no run lasted an hour. A table of up to 64 MB can still get the fillfactor 10, and so ten times its size.

**Wrong guess: a prompt vacuum saves writes after a rebill**, because the scan and the vacuum would then dirty a page within one checkpoint. One run with three replicas on 8 cores, 8,000 bookings/s and two 4M-row rebills:

| Replica | Disk writes, MB/s | Lag, p99 / max (ms) |
|---|---|---|
| Checkpoints by size, as in the release | 36.4 | 90 / 220 |
| By redo time | 35.5 | 94 / 276 |
| That, and prompt vacuums of tables of any size | 38.4 | 90 / 214 |

A likely reason is that the first scan prunes a heap-only rebill, so that autovacuum has little left to do. Large tables were therefore left to autovacuum; that variant was not run.
**A rebilled table is still written again for its hint bits.** No setting avoids that with checksums on.
