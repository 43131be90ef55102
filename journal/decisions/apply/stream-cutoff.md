# Cutting off a committed stream that is far behind

## Problem

Without [segments at intervals](stream-segments.md), a crash, a restart or a hang that blocks every worker repeats a whole stream. Near a commit of 5M rows all tables then waited: 22.6 s on 8 cores under load,
against a bound of 10 s. A slow index, or a table that falls back to one worker, does the same without a fault.

## Options

| Option | Result |
|---|---|
| Segments at intervals again | They cover no replica restart and no slow index, and delay a second pass over the same rows. |
| Route the chunks after the fastest worker again, as pending. Shadow tables had this rule. | After a hang, or with one worker for a table, the fastest worker is at the end, so nothing is gained. Removed. |
| **Chosen:** each worker stops where it is, and the existing routes select its unapplied rows | They are a suffix for each key, so they count as pending, and [large tables catch up](shadow-tables.md). |

The first plan put those rows before all pending changes, where the workers would have written them. But a worker's row may fail ahead of its DDL, which is harmless only before the decision. They keep their offsets instead.

The first policy was a limit that halves every 200 ms. That assumes a rate, and one worker that repeats its part passes chunks several times faster. The measured progress can now veto a cutoff.
A cutoff before the first 200 ms was tried, and dropped for the same reason.

## Results

PostgreSQL 18.6 with the WAL decoder. All processes shared one virtual machine of 8 cores. A store backend was killed after 4.8M rows of a 5M-row update, without other load. Three alternating runs, in seconds:

| | Longest time without a visible commit | The restart | From the fault until the table is readable |
|---|---|---|---|
| Before | 7.1; 6.8; 6.7 | 4.6; 3.5; 4.4 | 11.7; 10.3; 11.0 |
| With the cutoff (53d125f) | 4.4; 5.2; 3.5 | 4.5; 5.2; 3.4 | 14.0; 14.9; 11.1 |

One hang of a worker at the same point stalled commits for 1.5 s, and the table caught up in 0.8 s. A hang that blocks every worker was not repeated.

**The job's table pays for it.** One goroutine decodes its remainder and spills it a second time, and the second engine then reads the later log.
A restart or DDL during the catch-up turns it into a copy. The lag of other tables also no longer shows whether a large transaction is applied, so `bench drain` reads the job's table too.

With a limit of zero rows and a period of 10 ms, four seeds of the differential test and the wal cases of `test/apply` had no wrong row. Only eight assertions that no table catches up or is copied failed.

## Resulting rules and constants

| Time for which later commits have waited | Unapplied rows above which their tables catch up |
|---|---|
| 0.2 s, 0.4 s, 0.6 s | 2M, 1M, 524,288 |
| 0.8 s or more | 262,144. From 1 s on, a row that takes over 10 µs counts as that many times more. |

No table catches up if the workers, at their latest rate, finish within 1 s in all or within 0.6 s more.
A row of a shadow table counts 8 times. If the transaction changes a table's columns or key after such rows, later commits wait for up to 4 s, and the table is then copied.

- **A new key, or a new collation or operator class of the key, on a table above 32 MiB; a dropped column of such a table under `REPLICA IDENTITY FULL`.** It catches up, once its index is built. The size is 1 MiB once the transaction has indexed 64 MiB.
