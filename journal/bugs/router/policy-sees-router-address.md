# A policy on the client's address gave one session two row sets

The manual of 4bb018a admitted it. A replica gives `inet_client_addr()` the client's address and the primary the router's, so a plain `SELECT` and the same one after `BEGIN` saw different rows.

**Cause.** PostgreSQL takes the address from its socket. It has no PROXY protocol, and a policy calls the function by its OID, so no search path replaces it.

| Option | Objection |
|---|---|
| Give replicas the router's address too | Consistent, but every read becomes wrong, and a policy that admits the router's network then shows its rows to all clients. |
| Connect from the client's address | It needs `CAP_NET_ADMIN`, and a route back through the router. |
| Refuse every statement on the primary if any definition calls the function | A common audit trigger would end all writes. |
| **Refuse the statements that can reach it through a policy, a view or a call** | |

**Fix.** Replicas tell the router which names reach the function. On the primary, a statement with such a name gets `0A000` with the reason, unless the client has the router's address.
DDL is exempt, and so is a superuser from policies. A table's owner is not, because the router does not know whether its policies are forced.

Triggers, defaults and computed SQL still get the router's address, and so does a statement until a replica has applied a new policy.

**Test.** `TestReplicaAllowlist/client_addresses`; `TestLimitsOfRouterWithPrimary/addresses` is expected to fail.
