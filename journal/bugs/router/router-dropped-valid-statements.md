# The router dropped statements that PostgreSQL keeps

**Found by** the independent tests of 4bb018a: `valid-statement-is-lost-with-earlier-schema`, `lock-timeout-drops-valid-prepared-statement`, `prepared-read-is-lost-after-key-widening` and
`routed-rails-reads-fail-after-add-column`.

**How it showed.** `26000` for the rest of the session. Rails and psycopg never prepare such a statement again, whereas Rails recovers from `0A000`.

**Cause.** Any error of the hidden Parse removed the statement. That Parse used the original `search_path` and role, and inferred the parameters' types again.

**Fix.** Only the client removes a statement. The hidden Parse uses the present role and `search_path` and the recorded parameter types, and its error goes to the request unchanged.

**Tests.** `TestRequestsOnReplicas` (missing table, changed parameter) and `TestRequestsOnThePrimary` (lock timeout).
