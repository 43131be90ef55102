# A statement ran without a published snapshot

Found by an independent tester (a model). A client parsed a named `SHOW`, replaced it by `DEALLOCATE` inside `DO` and `PREPARE`, and bound it. The query saw part of a transaction, and on
PostgreSQL 15 committed a write. The unnamed statement did the same after a refused repetition.

**Cause.** The gateway trusted its record of a statement's kind, although SQL and its own repetition could change the store's statement.

**Fix.** A named statement that needs no snapshot is parsed again from its recorded text at each Bind. `PREPARE` is recorded by name, and after code with the word `PREPARE` or
`DEALLOCATE` the gateway reads the store's list. A repetition closes the statements that it undoes. A block that evaluated any expression is verified before its commit.

**Not chosen.** Parsing again alone is safe, but runs the old statement where a standby runs the new one. That remains the outcome if both keywords are computed.

**Test.** `TestReplacedStatementReadsAPublishedSnapshot`.

**Cost.** One more Parse for each such Bind, and one more local round trip to commit a `SELECT set_config(...)`, which took 0.20 ms instead of 0.08 ms
(best of 8 runs of 100, one client, a loaded machine).
