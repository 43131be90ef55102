# Index builds inside a commit stalled all tables

**Found by** an independent tester (a model).

**Symptom.** Widening a `varchar` with an expression index, or indexing a table whose values are in TOAST, refused all reads for as long as the build took.

**Cause.** The store's `ALTER COLUMN TYPE` rebuilt the indexes that apply had kept. The limits for a build inside apply ignored TOAST, and held for each table alone.

**Fix.** Apply first drops each index for which the type change would read rows: expression and partial indexes, and those whose collation or operator class changes.
They return like new indexes. Sizes include TOAST. An index with expressions or of another method counts four times, and one transaction has a budget for all its tables:
8 MiB for ordinary indexes, and 64 MiB for keys.

**Rejected.** Running the statement on an empty file would show exactly which indexes it rebuilds, but an unexpected rewrite would then remove that shared file.

**Tests.** `TestCommitBuildsNoIndexOnManyRows`, and the case `key_collation` of `TestWorkOfACommitIsBounded`. No test covers the budget for keys.

**Cost.** Queries lack such an index until its background build ends. A large table whose key gets another collation catches up.
