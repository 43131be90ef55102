# The statements after a refused BEGIN committed one by one

Found by the independent tests of 4bb018a (`refused-begin-lets-transaction-autocommit`). With the primary down for 5 s, pgJDBC's `BEGIN` got "The statement has not run",
the `UPDATE` behind it committed alone, and the application's retry debited again.

**Cause.** The router's own ReadyForQuery had the status `I` unless a `BEGIN` had completed. PostgreSQL's `BEGIN` does not fail, so no client expects that.

**Fix.** A refused group that would have left a block open leaves the status `E`. Two details were not in the proposal:

- psycopg2 does not count a failed `BEGIN` as a transaction, so its `rollback()` sends nothing. A `BEGIN` that directly follows a refused one therefore starts afresh.
- The gateway answered a write in a failed transaction with `25006`. PostgreSQL gives `25P02`, and now the gateway does too.

**Test.** `TestTransactionBoundaries/refused_BEGIN`.
