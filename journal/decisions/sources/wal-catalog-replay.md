# The WAL decoder replays the catalogs instead of receiving layouts

## Problem

A heap record names a file and holds a tuple's bytes. To decode it we need the table, its columns, their types and the enum labels
as the writing transaction saw them.

## Options

1. **Layouts in the schema-change row** (the first plan). Rejected on paper, not built:
   - `TRUNCATE`, `VACUUM FULL` and `CLUSTER` change the file without an event trigger, so `pg_class` must be replayed from the WAL anyway.
   - The trigger's queries use the transaction's snapshot, which is stale under `REPEATABLE READ`.
   - A user's event trigger can write rows between the DDL and our trigger, and triggers can be off.
   - Two transactions that describe the same type need a merge rule.
2. **Ask the primary about an unknown file.** Wrong whenever the decoder lags by two truncations.
3. **Replay eight catalogs** with the code that option 1 needs for one. Chosen. There is no `schema_change.layouts` column, and the decoder adds no SQL to the primary.

## What made it hard

- Catalog records are not logged for logical decoding. After a checkpoint the tuple is only in a (compressed) page image, and an update omits the
  prefix and suffix that it shares with the old version. So the copy holds raw bytes by tuple address.
- No query returns raw bytes. The fixed-size part is rebuilt from the columns, which leaves the old length unknown. A suffix is then copied from the
  same offsets. That can be wrong for `atthasmissing` and `attisdropped`, which change together with the length, so the null bitmap and `atttypid = 0` stand in.
- `VACUUM FULL` of a catalog moves every row and logs only page images. Rows are matched by key and `xmin`. Both files stay valid until a commit or abort
  record drops one, so the relation map is never read.
- No position matches a snapshot. `Initialize` starts decoding before every transaction that the snapshot does not see, and replays only those.

## Failures

- **`Initialize` hung** in 3 of the first 6 long random runs. A subtransaction whose first record preceded the start of decoding was taken for a top-level transaction,
  which never ended. Transactions that the snapshot sees are now ignored entirely. `TestInitializeOverlapsTransactions` hangs without the fix.
- **An enum label differed from pgoutput's.** A row written before a concurrent `RENAME VALUE` has the old label here. pgoutput sends what its cache holds (the new label in a
  direct test on 15 and 18). The random workload now locks the tables before a rename, as the product's event trigger does, and `TestRowHasTheEnumLabelOfItsWriteTime` fixes our behaviour.
- **Layouts differed from pgoutput's** on 15.18 and 16.14. To find out who was wrong, a statement trigger now logs the table's columns in the same transaction. In the mismatch that
  recurred with that oracle, the decoder was right and pgoutput wrong. pgoutput also stopped twice with `could not map filenumber`. That made 7 of 26 long runs with
  `logical_decoding_work_mem=1MB`, and 0 of 28 with 1GB, so it involves streamed transactions. It was not seen in 10 runs on 17.10 and 18.6. A cause in the server
  was [found later](pgoutput-corrections.md#a-stream-that-misses-a-schema-change). The reference no longer streams, and the layout oracle stays in the test.
- Once in about 60 long runs on 15 and 16, the primary itself (16.14) reported at the end that a table which nothing drops did not exist. The workload runs `VACUUM FULL pg_class`
  beside DDL and prepared transactions. Unexplained. The decoder only reads the WAL.

## Checks

- PostgreSQL's regression scripts, with every table published under `REPLICA IDENTITY FULL` unless it had an unsupported type, and the decoder restarted after each group:
  888,130 changes on 15.18 (212 scripts) and 918,413 on 18.6 (226 scripts), all equal to pgoutput's. Left out: publication, subscription, stats, oidjoins and encoding.
  The C functions of the suite were not built. The driver is not committed.
- 10,000 tables of ten columns (provisional, shared machine): 344,000 catalog rows, 138 MB, a checkpoint of 4.3 MB, 3 s for `Initialize`, 1 s to load. Copying the state stops decoding
  for 70 ms (250 to 360 ms before the slice was preallocated), and only after a catalog change. Attribute rows of indexes and system columns are about half of the rows, and could be left out.

## Resulting rules and constants

Three goroutines form a pipeline: one reads the socket, one splits the bytes into records and verifies their checksums,
and one tracks transactions and converts rows. A large transaction is streamed while it runs.

**Layouts.** The decoder keeps a copy of `pg_class`, `pg_attribute`, `pg_type`, `pg_enum`, `pg_range`, `pg_namespace`,
`pg_publication` and `pg_publication_rel`. It reads them once, then replays their WAL records with the primary's visibility rule:
a transaction sees committed rows and its own changes. So it needs no event trigger, and follows `TRUNCATE`, `VACUUM FULL` and `CLUSTER`,
also of the catalogs themselves.

**Loads.** The decoder also emits the inserts into a file that their own transaction has created, for a rewrite or for a table without a key. If that transaction goes on to publish the table with
the same file and columns, the decoder confirms the load, and replicas need no copy. pgoutput has no such rows. Either form of the transaction is complete by itself.

**Undescribed commits.** The decoder notes each transaction's writes to the catalogs of roles and of replicated objects, and the descriptions that event triggers add. If a write has none
at the commit, it marks that commit. Replicas then publish no snapshot until the relay has captured the change.
It also marks the first commit after a restart of the primary, which can have loaded other libraries.

- A row that is written before an enum label's rename and commits after it has the old label. pgoutput sends either.
  Replicas never store such a row: the rename waits for its writer, or the table is copied again.
