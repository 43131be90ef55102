# Backends had other defaults than their session's login, and a disabled role kept writing

**Found by** the independent tests of 4bb018a: `new-session-gets-removed-role-default` and `disabled-role-keeps-writing`, and a later test, `new-password-is-refused-after-routed-change`.

**How it showed.** A session read schema `green` although its role's default was `blue` at its login. A session that only wrote outlived `NOLOGIN`. A new password was refused for as long as the replica lagged.

**Cause.** Each new backend got the role's present defaults, and joined the pool of an earlier login. Only gateways checked roles. A repeated login waited for nothing.

**Fix.** The grant has the defaults of the login. A later backend, of a replica or of the primary, gets the difference as command-line options, so `RESET` returns to those values too.
With `--primary` a login waits up to 1 s for the primary's latest commit; without that wait the router would have restored defaults that were outdated already. If the replica is staler, the primary's defaults apply there.
Before a span on the primary, at most every 250 ms, the router asks the primary whether the role may still connect.

| Option for revocations | Verdict |
|---|---|
| Replicas report them in their status | A session that only writes needs no replica, and would keep writing while they are down or stale. |
| **A query on the session's backend** | Four small queries a second for each busy connection. |

**Remainder.** A custom parameter that is added as a default cannot be removed from a new backend. Defaults that replicas do not follow, such as `default_transaction_read_only`, are the newest ones on the primary.

**Tests.** `TestBackendsStartFromTheLogin` and `TestStateOnPrimary` (revocations).
