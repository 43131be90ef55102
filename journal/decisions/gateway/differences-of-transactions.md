# Which differences from a standby's transactions remain

The manual of 4bb018a listed several behaviors that a review counted as wrong answers. Each was compared with a physical standby in `TestTransactionsComparedWithAStandby`, unless the table names another test.

| Behavior | Result |
|---|---|
| `to_regclass` shows a table that is later than the snapshot. | Equal to a standby under `REPEATABLE READ`. |
| A sequence shows a value from outside the snapshot, up to 32 ahead. | Equal; see also `TestSequenceValuesEqualTheStandbys`. A transaction reuses a value for 1 s, as a standby that lags by that time would. It is [never below a visible row](../../bugs/gateway/old-sequence-value.md). |
| Behind PgBouncer's transaction pooling, a session's `SET` reaches the next client. | Equal to PostgreSQL itself (`TestSessionSettingBehindPgBouncerBehavesAsOnPostgreSQL`). That client's `SHOW` reports the value that is enforced. The server cannot tell the pooler's clients apart. |
| `READ COMMITTED` runs as `REPEATABLE READ`. | Open. |
| A syntax error does not prevent the earlier statements of its string, a `WITH HOLD` cursor runs at its declaration, and `now()` can be the time of the first query. | Open. |

No fix of the last two was built, for these reasons.

**`READ COMMITTED`.** Only a published snapshot is a prefix of the commit order, and PostgreSQL imports one only before the first query of a `REPEATABLE READ` transaction.
A snapshot for each statement would need a new transaction of the store for each, which closes cursors and releases savepoints and locks. Even then, the statements inside a volatile function would share one snapshot.
A refusal would fail the default of every driver. SQL allows a stricter level, and each answer is still the primary's at one position.

**`now()`.** The import has to be the first command of the store's transaction. So that transaction begins again if anything has taken a snapshot before the first query, or if that query is repeated, and nothing can assign its start time.

**The syntax error.** Each statement of a string can end the transaction or change the next one's requirement, so the gateway sends them one at a time. It could first have the store parse the whole string.
But a Parse of several statements always fails, which aborts the open transaction, so each such string would cost a savepoint and a round trip. The earlier statements only read, or assign settings that the error rolls back unless the string commits.

**The cursor.** `COMMIT` would run its query [after the gateway's last check](gateway-transactions.md#commit-or-roll-back). Its rows are the same, but an error comes earlier.
