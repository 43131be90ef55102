# A role that was set before a demand was not checked again

Found by an independent tester (a model). After `REVOKE tenant FROM pool` had committed, `SET LOCAL ROLE tenant` succeeded
under the default staleness. After `SET LOCAL slipstream.min_lsn`, the query read a row that was written after the `REVOKE`.

The gateway checked a role again only if its assignment had missed the demand of its own time.

An assignment of the role now records its definitions, as a Parse does. If they miss a later query's demand and have been
replaced, that query first checks the role. A `REVOKE` that follows the assignment leaves the session its role, as in
PostgreSQL, unless no heartbeat separates the two and the session then raises its demand.

Only the current role is checked, not a session's role that a `SET LOCAL ROLE` hides at that time.

Test: `TestLaterDemandChecksTheRoleAgain`. Cost: one more command in that case.
