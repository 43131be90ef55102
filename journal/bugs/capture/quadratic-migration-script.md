# A migration in one query string took quadratic time

**Found by** the independent tests of 4bb018a: `large-migration-script-takes-quadratic-time`. 60 `ALTER TABLE` beside 10 MB of data took 31 to 40 times the CPU time, with their tables locked.

**Cause.** Each command copied `current_query()`, and ran several regular expressions over it.

**Fix.** `primary_query.sql` searches a query above 4 kB once for each question, and keeps the answer in a setting under `statement_timestamp()`. A keyword test with `strpos` precedes each regular expression.
The setting lasts for the session, because a script can have a `COMMIT` after each command. The script now takes 56 ticks, against 44 with separate queries.

**Rejected.** Counting commands would tell which statement of the string is running, but a `ROLLBACK` in the script resets the counter.

**Test.** `TestLongQueryIsSearchedOnce` counts the reads of the query.

**What remains.** Each `ALTER TABLE` still examines all `SET UNLOGGED` commands of its string, in one catalog query. Each command below an `EXECUTE` of a long text copies and hashes the call stack.
`ALTER EXTENSION` searches the string for its keywords each time, because its description runs in a subtransaction that is rolled back.
