# The assembler's subtransaction state

**Problem.** Both sources must turn "subtransaction S aborted" into an index range, in constant time per subtransaction, with
millions of them in one transaction and a memory budget that does not depend on its size. pgoutput also needs the exact
ranges of every subtransaction at commit, because it can lose an abort and the lost range need not be a suffix.

| Option | Verdict |
|---|---|
| Map from subtransaction id to first index (PostgreSQL's subscriber keeps a list and searches it) | Not built. It gives suffixes only, and 20M subtransactions would need several hundred MB. |
| A slice of runs `(id, first index, byte offset)` | Not built. 24 bytes a run: 480 MB for 20M rows with an `EXCEPTION` block each. |
| A stack of runs stored as varint deltas, popped by id order | **Chosen.** 2 bytes a run in `TestAssemblerStateOfManySubtransactionsIsSmall`. |

The stack needs no lookup. Ids are assigned in increasing order, so while S is open every later id of the transaction is a
descendant, and an abort pops the trailing runs with an id of at least S. That also covers a parent whose first change
follows its child's, which "from S's first change onwards" gets wrong unless the children's aborts are reported too.
Ids are compared as offsets from the top-level id, so a wraparound needs no special case.

The withheld tail is two batches that swap, so no change is moved after it is encoded. Only a transaction that has filled a batch has its
idle tail emitted: emitting a small one would occupy replica workers for every session that is idle in a transaction.

`TestAssemblerMatchesModel` passed 20,000 seeded cases of 300 steps (nested savepoints, lost aborts, wraparound, eviction, resets).

Provisional timings, one run on a shared machine, 84-byte tuples, a sink that discards: 36 ns a change in a large transaction,
144 ns for a transaction of three changes, no allocation.

## Resulting rules and constants

A small transaction is one record. A large one, one that has been writing for 0.3 s, or one with a row of 2 MiB is a *stream*: its chunks are logged while it is still open, followed
by a commit or an abort. A savepoint rollback voids a range of a stream's changes. Schema changes and heartbeats travel as
rows of tables that only Slipstream's role can write, so they have a position like any other commit.
