# Apply kept the table definitions of a replaced store

An independent tester (a model) let a running replica seed again while two tables exchanged their names. Later inserts went to the wrong table, and were served as fresh.
With an array column and no DDL at all, each insert forced a further seed. A restore from a memory image had the same effect.

**Cause.** Each run of apply hands its catalog to the next, for the streams that continue. Closing the handover before a seed removed the streams and kept the catalog.
A definition counted as current if its OID, layout and revision were equal, and a new seed reproduces all three.

**Fix.** A handover without streams is ignored. Comparing more fields was rejected, because the definitions also depend on helper types in the old store.

**Test.** `TestApplyForgetsTableDefinitionsOfADiscardedStore`.

**Cost.** A restart of apply without open streams loads every table's columns, as the first start does.
