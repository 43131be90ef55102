# A call that set a session's demand failed its transaction

Found by an independent tester (a model), as a regression of the rule that such a call succeeds as `SET` does. After `BEGIN; SELECT require_lsn(...)`, the next query got `72000`.

**Cause.** Unlike `SET`, the call takes the transaction's snapshot. The gateway skipped its repetition along with its refusal.

**Fix.** The call waits for its demand and runs again. After `wait_timeout` it still succeeds.

**Test.** `TestTransactionMeetsTheSessionDemandOfItsFirstCall`.

**Cost.** The call waits in autocommit too, where no query follows on its snapshot.
