# transaction_timeout ended a transaction that had already failed

Found by an independent tester (a model). `ROLLBACK` 3 s after an error got 25P04 under `transaction_timeout = 2s`. No release has this bug.

The fix for idle timeouts opens an empty block for a failed transaction, which started that timer again. PostgreSQL stops it at the error.
The empty block now sets it to zero.

Test: `TestFailedTransactionOutlastsTransactionTimeout`. Cost: one more command after an error.
