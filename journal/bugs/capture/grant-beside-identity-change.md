# A GRANT failed beside a change of a replica identity

**Found by** the independent tests of 4bb018a: `grant-fails-while-relay-sets-identities`. 16 of 64 statements failed with `tuple concurrently updated`.

**Cause.** `GRANT ... ON ALL TABLES`, and before version 18 every `GRANT`, updates `pg_class` without a lock on the table. It waited for Slipstream's update of that row, and then failed.
The same held for a user's command that removed a key, and for a `GRANT` on Slipstream's objects during a set-up.

**Fix.** The change takes an exclusive advisory lock for the table. At its start, a `GRANT` or `REVOKE` takes the shared one for each named table whose identity is changing or can change.
Beyond 32 tables, or with over 20,000 characters of text, it takes one lock that only relays observe. A `GRANT` on Slipstream's objects waits for the set-up's lock.
`teardown` keeps an event trigger for those two commands until it has reset the identities.

| Rejected, by reading | Why |
|---|---|
| One lock for all tables | Any open transaction with a `GRANT` would keep all keyless tables refused, and one that dropped a key would block every `GRANT`. |
| `ACCESS SHARE` on the named tables | It adds waits and deadlocks with users' own table locks. |
| Only the first tables in the relay's order | A wrong guess: a relay shuffles them. |

**Tests.** `TestGrantWaitsForAnIdentityChange`, `TestGrantSucceedsBesideTeardown`.

**Cost.** In three alternating runs on a loaded machine, 400 `GRANT`s took 58 to 67 ticks of CPU time instead of 47 to 51: about 0.3 ms more for each.

**Still open.** A `teardown` that is repeated for a busy table has no event trigger left.
A user's command that removes a key does not wait for a `GRANT` that has already started, so those two can still meet within the `GRANT`'s own duration.
