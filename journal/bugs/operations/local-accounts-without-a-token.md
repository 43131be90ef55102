# Any local account could run the operator's commands

The manual admitted it: without a token, `verify`, `resync`, `forget` and `default-staleness` served every process of the node's machine, and `/debug/pprof` anyone who reached the address.
So an unprivileged account could make a replica serve stale data to sessions with the default bound, or read keys from `verify`.

**Fix.** These endpoints use the relay's rule for a connection without a token: the kernel must report the node's own account or root as its owner.

**Kept.** `/status` and `/metrics` stay open, because routers, load balancers and Prometheus read them. They have table names and reasons, and no rows or secrets.

**Tests.** `TestProfilesRefuseAnotherAccount`, `TestHandlerServesOnlyAuthorizedRequests`.
