# A stream missed a CLUSTER, and no Stream Abort showed it

**Found by** reading the server's source during [earlier work](../../decisions/sources/pgoutput-corrections.md), and first reproduced now: on 15, a row lacked the column that its own transaction had added.

**Cause.** The walsender discards a queued catalog snapshot when it interrupts a chunk at a subtransaction that was rolled back. pgoutput does not show a commit such as that of `CLUSTER`, so the source
suspected any DDL after a Stream Abort. The server omits that message if the interruption is at the last change of a subtransaction that it has spilled, as it does with everything before a connection's start.

**Fix.** A chunk that ends before the connection's start, and not with a row of the top-level transaction, counts as interrupted.

**Failed attempts** to reproduce it: a subtransaction of fewer than 4,096 changes is restored whole and gets its Stream Abort. If only the subtransaction is spilled, the commit of `CLUSTER` causes no chunk.

**Test.** `TestStreamThatMissedClusterWithoutAStreamAbort` fails on 15 without the fix. On 18 it passes either way.

**Cost.** A large migration that is idle across a reconnection can be decoded once more. That was not measured.
