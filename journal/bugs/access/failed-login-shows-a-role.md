# A failed login showed whether its role exists

Only an unknown role waited for the replica to catch up, and its SCRAM salt differed between replicas without a router token.

| Option for the wait | Verdict |
|---|---|
| None | A role could not log in directly after `CREATE ROLE`. |
| After a wrong password | SCRAM sends the salt first, and libpq rejects a second exchange. |
| At every login | A client that connects for each request would pay the replica's lag each time, and 1 s while the primary is down. |
| At every login but those of an address and role that have succeeded, and at none on a replica that is over 1 s behind | Chosen. The wait never depends on the catalog. |

**Cost.** On a busy machine the median first login took 27 ms and a later one 13 ms (41 roles; 38 and 22 ms through a router).
With the relay stopped, first logins took 1 s during the first second and at most 42 ms afterwards. None failed, even with a `wait_timeout` of 1 ms.

Clients behind one address could still learn which roles had logged in from it, so [every login now waits](failed-login-shows-earlier-logins.md).

**The salt's key** is a random comment on a function of the primary, which the database's description carries. Set-up may add no table, and whoever can read the comment can read `pg_roles`.
That replaced a file in each data directory, and the router token, which the salt had exposed to offline guesses.

**Tests.** `TestFailedLoginHidesWhetherItsRoleExists`, and `TestSaltOfAnUnknownRoleIsStable` with two replicas and no router.
