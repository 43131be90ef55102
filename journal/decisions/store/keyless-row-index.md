# The index of a keyless table starts with a time and an integer

## Problem

Keyless tables are now [replicated by default](../capture/keyless-tables.md), and most are logs. Their index on a hash of the whole row made each insert write a random page.

## Options

Inserting 1 million rows of five columns on a plain PostgreSQL 18, three runs each:

| Index | Time |
|---|---|
| A serial primary key | 2.4 to 3.0 s |
| A primary key of random text | 6.4 to 7.5 s |
| The hash alone | 5.6 to 6.1 s |
| A time, an integer, and the hash of all columns | 3.5 to 4.0 s |
| The same with a hash of only the other columns: chosen | 3.5 to 4.0 s |
| The same with each type's own hash function in place of `hash_record_extended` | 3.0 to 3.5 s. It needs a list of functions and collations. |
| None until the first update or delete | About 0.4 times the serial key's, in another run. Not built. |

Having no index is the only way to cost less than a serial key. But the first delete from a large log, such as a monthly purge, would then restart apply and leave
the table unreadable for a whole index build, on all replicas at once. A standby has no such outage, so the insert cost was preferred.

**The goal of costing no more than a keyed table is therefore missed for a serial key.** With 600,000 rows in transactions of 100, three runs each on shared CPUs, a whole replica used:

| Table | Keyed | Keyless |
|---|---|---|
| A log with a serial key | 1.7 to 1.9 s | 2.3 to 2.4 s |
| A join table of two integers | 1.1 to 1.4 s | 1.6 to 2.1 s |
| A log with a random key, against the hash of all columns | 4.7 to 5.3 s | 2.7 to 3.1 s |

**Wrong guess:** that a join table would cost the same once its index had only its two columns. Its index still grew to 33 MB against 22 MB, probably because
apply gives a keyless table's inserts to several sessions at once, which splits pages in the middle. That was left as it is.

Indexes of earlier releases are recognized and kept. The first build looked for a node name that differs between PostgreSQL's versions.
On 14 a later session then took the new index for an old one, and scanned the table for each row (`TestRowIndexIsRecognizedByALaterSession`).

## Duplicates

[The earlier fix](../../bugs/apply/keyless-duplicates.md) tracked at most 16,384 values, only those that one step deleted twice, only rows with `xmax = 0`, and never after one short list.
Each of the four left a quadratic case. Now one in 16 deleted rows starts the tracking of its value, so the memory is a few bytes for each row and needs no limit.
A row counts as unlocked if its deleter has aborted.

A replica's CPU time for an `UPDATE` of a table with 20,000 distinct values, one run each:

| Rows | One in 32 tracked, 256 surplus candidates | One in 16, 16 surplus candidates: chosen |
|---|---|---|
| 500,000 | 19 s | 15 s |
| 1,000,000 | 43 s | 31 s |
| 2,000,000 | 126 s | 44 s |

## Composite, `xml` and `tsquery` columns, and those beyond 64

These had no stable hash, so each batch of deletes read all rows that agreed in the other columns. A mass update took quadratic time.

| Option | Verdict, by reading |
|---|---|
| Hash them, and build the index again after `ALTER TYPE` | An instant command would make a large table unreadable. |
| Hash a composite's fields | It misses arrays of composites, `xml` and wide tables. |
| Keep one scan's addresses for the whole transaction | 12 bytes for each row in each of 16 workers, and a single update still scans. |
| **A last index column with a digest of their text, as a hint** | Chosen. A delete that finds too few rows through it falls back to the scan, so no DDL can make it miss a row. |

A replica's CPU time for a table of an integer and a composite, two alternating runs on a busy machine:

| Rows | `UPDATE` before | After | `INSERT` before | After |
|---|---|---|---|---|
| 200,000 | 4.3 to 5.0 s | 4.9 to 6.4 s | 1.0 to 1.1 s | 2.1 s |
| 800,000 | 9.3 to 15.6 s | 4.7 to 6.0 s | 2.8 to 3.5 s | 4.3 to 4.8 s |

So the digest slows such a table's inserts. The times are too noisy to show the growth, which the tests check by counting the rows that are read.
In PL/pgSQL the digest took 2.6 µs for a pair of integers, and as an inlined SQL function 0.8 µs.
The digest ignores trailing NULLs, so `ADD ATTRIBUTE` outdates nothing. **Wrong guess:** that a `tsquery` has one image. Its input and receive functions
order the operands differently, so the hint compares its binary format.

## A second look at the cost of appends

With 600,000 rows in transactions of 100, a replica used 2.2 to 3.2 s of CPU time for a keyless log and 1.9 to 2.3 s with a serial key, on a busy machine.
A profile showed no single cause. The largest difference, 13% of the extra samples, was `_bt_compare`: rows with one time arrive in no order of the next column.
Skipping `clearArrayFlags` for tables without arrays should have saved 3%, and three alternating runs showed no gain (4.4 to 5.6 s before, 4.3 to 6.1 s after, for a million rows), so it was not kept.

## Resulting rules and constants

- **A replica.** An index `slipstream_row_N`, which catalogs show. It starts with the table's first time and integer columns, so a log appends to it.

With 600,000 appended rows of four columns, a replica used 1.2 to 1.4 times the CPU time of a table with a serial key, and about half that of one with a random key.
An `UPDATE` of 0.5 to 2 million rows that share 20,000 values took 22 to 31 µs of a replica's CPU time for each row. Both ran on three shared CPUs with PostgreSQL 18.

- The index omits the columns that were added to a large table, and before PostgreSQL 18 those beyond 264. `DROP ATTRIBUTE` or a label's rename inside a composite
  outdates its entries until their rows are written again. Each batch of deletes then reads all rows that agree in the other columns.
