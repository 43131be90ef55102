# INSERT ... ON CONFLICT lost its row when an index expression wrote

Found by an independent tester (a model). On the wal source, replicas lacked the row of an `INSERT ... ON CONFLICT` if an index
expression of its table aborted a subtransaction that had written, or ran such an insert itself.

**Cause.** The primary evaluates index expressions between the speculative insert and its confirmation. The decoder kept one speculative row for each
transaction. Any subtransaction's abort cleared it, and any nested insert, confirmation or cancellation replaced or ended it.

**Fix.** A transaction has a stack of such rows, each with its file and subtransaction. A confirmation or cancellation ends only a row of its own file, and an abort
only those of its subtransaction. A confirmation without a row is no error: a table can be published between the two records, and is then copied.

PostgreSQL's own decoding fails on nested speculative inserts, so replicas on pgoutput [copy the tables](decoding-error-after-begin.md) after one.

**Test.** `TestNoRowChangeIsLostInDecoding`: `nested_abort` and `nested_upsert`.

**Cost.** The resume point's format has changed. The stack reuses its buffers, and `TestDecodingDoesNotAllocatePerRecord` passes.
