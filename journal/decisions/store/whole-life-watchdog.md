# Hangs outside apply, and stalls that are none

## The watchdog took work for a stall

The job was a `TRUNCATE` and then 60M rows for a table that the replica excludes. The leader decoded and skipped them in one call, the store used
no CPU time, and after 5 s the watchdog restarted apply, every time.

| Option | Result |
|---|---|
| Count each decoded chunk as progress | Rejected unbuilt. It fixes this loop, but not the next one: one copy of a large value, a read of a chunk file on a slow disk. |
| Count the CPU time of the process | Rejected unbuilt. The gateway's readers would hide every real stall. |
| Sample the state of the waiting task's goroutines | Chosen. It is what the watchdog does for the store's processes, and no loop needs a counter. |

A task is a profiler label, which child goroutines inherit. The goroutine profile is taken only for a wait that the store has not worked on for a whole period,
and at most once a period. A busy sample takes back two idle periods and does not reset the count, so a loop that only polls is still a stall.
A loop that spins for good is not detected, as in the store. A restart would not end it either.

## Nothing observed the store outside apply

A process that was stopped during `initdb`, a seed, crash recovery or the set-up after it kept the replica down until somebody continued it. A stopped flush session froze the durable position.

| Option | Result |
|---|---|
| A timeout for each phase | Rejected unbuilt. A seed or a crash recovery has no bound, and a restart does not make a slow disk faster. |
| Wrap each connection, and register every blocked read as a wait | Rejected unbuilt. It misses the postmaster and programs such as `initdb`, and most such waits may last. |
| No process of the store may stay suspended | Chosen. One scan covers all phases, and every connection that later code adds. |

The scan reads at most 24 processes in 125 ms, and reports a suspension after 1 s, so that apply's watchdog, which can save open transactions, acts first.
The price is that a debugger on any process of the store restarts it.

Three defects were found by reading the first version. The store has to be killed before the guarded code has returned, because the leader can be in an operator's request
with another context. A tracer that never calls `wait` withholds the exit status of a killed postmaster. Cancelling `initdb` left its stopped child holding the output pipe.

## Housekeeping errors caused a seed

Every server error outside a few classes counted as proof of wrong rows. That holds for apply's statements only. Housekeeping now reconnects by itself and reports only damage and a full disk.
A failure of the set-up has to occur three times.

Retrying apply's own errors before a seed was rejected: the retry can merge the failed change with a later one, and so hide a real difference.

## Autovacuum's truncation blocked apply

A truncation holds `ACCESS EXCLUSIVE` across a WAL flush and `ftruncate`, in which the monitor's termination has no effect. On a slow disk apply waited for 7.5 s.

[An earlier entry](store-file-sizes.md) rejected `vacuum_truncate = off` as a way to simplify the file guard. For lag it is worth its costs. PostgreSQL 18 has a parameter. On earlier versions
the inspection sets the table option within a second of the statistics showing a dead row, so an unchanged schema of 10,000 tables gets no DDL. System catalogs can still be truncated there.
The slow disk was not measured again.

## A seed behind a following relay waited for every writer

Locating an ordinary snapshot needs transaction ids, which only a relay that reads the primary has. Putting them into the log would cost bytes at each commit and a new format.
A follower forwards the request instead, and also offers its upstream's peers if it has none.

## The rules in detail

| Observation | After | Action |
|---|---|---|
| A process is stopped by a signal | 0.25 to 1.5 s | `SIGCONT` |
| A process stays stopped by a tracer, or frozen by a version 2 control group | 0.75 s | Kill and restart the store. A checkpoint runs first, for up to 2 s, unless it blocks. |
| Apply makes no progress, and no process of the store waits for the disk | 5 s | Roll back uncommitted work. Kill and restart the store if its sessions do not end within 1 s. |
| Apply waits for a lock of a terminated session that does not end, as during JIT compilation | 5 s | Kill and restart the store |
| The store's start, its postmaster or a flush is idle without an answer | 5 to 6 s | Kill and restart the store. Each further attempt of a start gets twice the time. |
| A background process or a session of the replica's own, such as a copy's, sleeps outside PostgreSQL's waits, or waits for a lightweight lock while the whole store is idle | 6 to 7 s | Kill and restart the store |
| The store refuses new connections, for example because its socket is gone | 3 s | Kill and restart the store. If a resource or a library is missing, report `failed` and fail `/readyz` instead. |
| Commits wait for one round trip of row statements | 4 s of CPU time (0.3 s within 5 s of a cancellation), and 0.1 s for each MB | Cancel it. The table of the running statement [catches up](../../../docs/bulk-jobs.md). |

Any other work counts as progress, the replica's own too. For a process that does not block apply, the first two actions take 1 to 2 s longer, or up to 4 s with 500 clients.

A restart ends all client sessions of the replica. Its crash recovery takes up to 1.6 times as long if the replica may not read the store's memory, as for root without `CAP_SYS_PTRACE`.
