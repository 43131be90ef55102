# A CI that fails only for real faults

**Problem.** Three whole runs before a release failed for three different causes. The last was the checker's own logical slot, which PostgreSQL could not decode
([the server's bug](../../bugs/sources/undecodable-transaction.md)); the oracle then retried from the same position for ever.

## The oracle's commit order

| Option | Verdict |
|---|---|
| Skip the undecodable transaction | It loses commits, so the oracle is no longer exact. |
| `pg_walinspect` | Not in 14, and it cannot be asked after the fast shutdown of a switchover. |
| `pg_waldump` | Needs the primary's files, which a run against separate machines lacks. |
| The product's `xlog` package | A defect in it would hide itself. |
| A physical replication stream and a splitter of about 100 lines | Chosen. A shutdown delivers all WAL to it, and it verifies each record's CRC. |

The writers already named each transaction in a logical message. Its record has the XID in its header, so no writer has to ask for `pg_current_xact_id()`,
and a transaction whose client lost the connection is still identified. A test compares 2,000 end positions with logical decoding, across page boundaries, segment switches and reconnects.
Two cases needed a rule: zeros follow a segment switch, and after a crash a page without the continuation flag cancels the partial record before it.

## Stages

Chaos runs asserted 10 s and 60 s bounds while four other packages ran under the race detector. They now run alone, with the same bounds and seeds.
The stage is chosen by the test's name, because a marker inside a test can skip that test but cannot skip all the others.

`make test-unit` is `go test -short`: the functions that start a server skip, so no test has to be labelled. That first took 2 minutes on 8 busy CPUs. Eight tests with
real 30 s timers, Spin or 150 seeds then got an explicit skip, which gave 47 s with compilation on the same CPUs.

With the race detector, `make test` keeps 32 cores 85% busy for about 8 minutes, and the timed stage adds 3. Two such runs and the other stages would exceed 25 minutes,
so only PostgreSQL 18 has the race detector. The run on 15 now covers the static program instead.

PostgreSQL 15.20 locks a composite type for a new user, which made two tests wait for their own transaction. They now probe the server, and the versions from conda-forge are pinned.

## One `initdb` for each test process

A plain copy of a data directory has the same system identifier, and nodes tell primaries apart by it. So the copy gets a new one in `pg_control` and in the first WAL page.
The template is held in memory, which leaves nothing to clean up. Nodes still run their own `initdb`, because that is the product.

CPU seconds (user and system) of the pgoutput tests, alternating on a busy machine: 65 and 61 with `initdb`; 45, 43 and 40 with the template. The third figure with `initdb` was not kept.

## Resulting rules and constants

The tests' nodes differ from a user's in these ways:

| Difference | The default is covered by |
|---|---|
| Stores have less memory: `shared_buffers`, `wal_buffers`, `maintenance_work_mem`, `effective_cache_size` | `TestDefaultSettingsSurviveVacuumAndCrashes`, which also fails if they differ in another parameter |
| The program has the race detector, and so cgo | The same test, which runs the static program |
| The cluster's own primary has less memory, and PostgreSQL's default WAL size and segments | `TestClusterCommandWithOwnPrimary` |
| `slipstream-lab chaos` without `--full-load` gives stores 16 MB segments and frequent checkpoints | The other cluster tests |
| `test/apply` sets `--workers-per-transaction`, `--parallel-rows`, `--parallel-batch-rows` and `logical_decoding_work_mem` | The other cluster tests |
| `test/differential` defers all the DDL that it can, in episodes with an even seed | The other episodes |
| Tests in `internal/*` shorten timers and chunks, and run servers without `fsync` and without the store's settings | The cluster tests |

The bounds of the chaos runs in `test/faults` do not count a stall of the machine within the judged period. A probe sleeps for 100 ms, computes for 10 ms and flushes a file.
If it wakes at least 0.5 s late, that delay is excused. Any other delay of at least 100 ms is reduced by the nodes' own share of the CPUs, and excuses at most half of the period.
The report gives their sum. `slipstream-lab chaos` counts all time.
