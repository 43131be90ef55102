# A table's owner ran code as the primary's superuser

**Found by** an independent tester (a model). A role put a constant call of its own `IMMUTABLE` function into an index, a statistics object or a
domain's check. The next seed, table copy or `verify` ran it as Slipstream's role.

**Cause.** A scan used `COPY (SELECT ... WHERE ctid ...)`, and the planner folds those expressions as the current user. Two relatives were found by reading:
`CHECK` constraints under a database's `constraint_exclusion = on`, and `verify`'s cast to `text`, which the owner of a type can define.

**Fix** (`internal/seed/scan/owner.go`). A table of one range is read by plain `COPY`, without the planner. Any other read first locks the table and looks up its
owner. Unless that is a superuser or Slipstream's role, the query runs in a temporary `SECURITY DEFINER` function of the owner, over a temporary view of
Slipstream's role. The transaction is read-only by then, and is rolled back; the session's prepared statements are discarded.

**Rejected.** `SET ROLE`: the code can undo it. Checking the catalog for user code: `CREATE STATISTICS` does not wait for a reader's lock. A role without any
privilege: inlining an ordinary indexed function then fails on its schema.

**Test.** `TestOwnerCodeRunsWithOwnerPrivileges`.

**Cost.** Each 16 MiB of an ordinary role's table takes four rolled-back DDL commands and a transaction ID, and is materialized once. The time was not measured.

**What remained.** Two races: see [scan-races](scan-races.md).
