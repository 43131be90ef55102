# SET UNLOGGED failed where capture did not find its table

**Found by** the independent tests of 4bb018a: `set-unlogged-in-sql-procedure-fails` and `set-unlogged-below-security-definer-fails`.
Another tester (a model) saw `teardown` reset an identity that its owner had set with `REPLICA IDENTITY /* comment */ FULL`.

**Cause.** PostgreSQL rejects `SET UNLOGGED` on a published table, and tells an event trigger neither table nor clauses. So capture searches the running text.
The call stack has no statement of a `LANGUAGE sql` routine. The regular expressions did not know dollar quotes, `E''` or `U&""`, and names resolved to `pg_catalog` first.
A `SECURITY DEFINER` function counted only if its own source had the keywords.

**Fix.** One lexer, `read_first_statement`, serves `SET UNLOGGED`, `SET EXPRESSION` and `REPLICA IDENTITY FULL`. It also reads the bodies of the SQL routines that the call stack names.
Names resolve by the user's `search_path` alone. Any `SECURITY DEFINER` function of the owner on the call stack counts.

**Tests.** `TestCommandsAreFoundInEveryKindOfText`; `TestFirstStatementOfRandomText` generates 300 statements that the server accepts.

**Cost.** In three alternating runs on a loaded machine, 400 `ALTER TABLE` took 206 to 265 ticks of CPU time, and 173 to 240 before.
A first version also searched Slipstream's own frames for function names, which doubled the time of a `GRANT`.
A role that may execute such a function can put its name and another's table into a statement that a function runs. Replicas then copy that table.

**What remains, by reading.** An extension's script before version 18 has no text in the call stack. `UESCAPE`, and a command above 64 kB, are not read.

**Upgrade.** Set-up leaves the five replaced functions in place, because a command that is running during the upgrade can still call them. `teardown` drops them.
