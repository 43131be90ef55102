# An index that was left to a catch-up was never filled

Found by an independent tester (a model), in two forms. An index of a large table that was the key's for only a part of a transaction stayed empty. And after `TRUNCATE`, a load and a new
primary key, that key's index had the entries of the old rows. Lookups missed rows or returned others.

**Cause.** A catch-up fills only the present key's index, and only if it has one page. A small table is truncated by `DELETE`, so its indexes have more.

**Fix.** The store records the file of each index that it leaves unfilled, so a speculative insert cannot hide it either. One that stops being the key's is dropped and built again.
A table is really truncated before it receives a shadow table's files.

The upgrade cannot recognize an index that an earlier release left so, and `verify` does not read indexes. `resync` of the table repairs it.

**Test.** `TestIndexesOfChangingKeysAreComplete`: `reload` and `former_key`. The speculative insert has no test.

**Cost.** One more `TRUNCATE` when a small table is reloaded with over 1 MiB.
