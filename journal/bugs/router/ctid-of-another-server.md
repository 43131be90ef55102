# A DELETE by ctid removed another row

Found by the independent tests of 4bb018a (`delete-by-ctid-removes-another-row`, `routed-delete-by-ctid-removes-another-row`, `routed-paging-by-ctid-skips-rows`).
A replica answered `SELECT ctid`, and the primary ran the `DELETE`. Without a primary, an export that paged by `ctid` got 50 of 100 rows when its session moved.

**Cause.** Physical standbys share their rows' locations, and stores do not. Nothing in the router knew that.

**Fix.** The [allowlist](../../decisions/router/replica-allowlist.md) finds `ctid` also in views and routines. With a primary the statement runs there, or gets `55000` in a `READ ONLY` transaction.
Without one, the session stays on that store and ends with `57P01` if it is lost. It holds no connection for that.

**Test.** `TestReplicaAllowlist/row_locations`, `TestRowLocationBindsSessionToItsStore`.
