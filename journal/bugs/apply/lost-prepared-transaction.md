# A lost file of pg_twophase made part of a commit visible

Found by an independent tester (a model). A replica was killed after the decision of a large commit, and one file of `pg_twophase` was removed.
It then served 59,040 of 100,000 rows as fresh.

Recovery took a decided transaction that was not prepared for committed. The server takes it for aborted.

The name of a prepared transaction now ends with its 64-bit transaction ID. `ReadDecision` reports damage if a decided transaction is neither
prepared nor committed. A name of an earlier release has no ID and is not checked. Undecided transactions need no check: a stream that lacks a segment is applied again.

Test: `TestRecoveryDetectsALostPreparedTransaction`. Cost: one round trip to the store before each `PREPARE TRANSACTION`.
