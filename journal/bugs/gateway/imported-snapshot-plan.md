# An imported snapshot bypassed a guard

Found by an independent tester (a model). After `SET TRANSACTION SNAPSHOT`, a prepared statement read a table that was catching up in that snapshot, and showed part of a transaction.

**Cause.** Guards run in planning. An import is the one way in which a session moves to an older snapshot, and it kept its plans.

**Fix.** `DISCARD PLANS` follows a client's import.

**Test.** `TestImportedSnapshotUsesNoEarlierPlan`.

**Cost.** The importing session plans its statements again.
