# Transaction boundaries and modes through a router

## Problem

The router chose a server once for each request that began outside a transaction. So statements [ran outside their transaction](../../bugs/router/refused-begin-autocommits.md),
[on a replica after its transaction](../../bugs/router/transaction-continues-on-replica.md), or [under a weaker level](../../bugs/router/serializable-reads-on-replica.md).

## Decisions

**The router splits a group after the end of a replica's transaction.** Letting the gateway refuse the remainder is smaller and safe, but `COMMIT; BEGIN` is ordinary use.
The first part gets a Sync of the router's own, whose ReadyForQuery is hidden. A simple query returns to the read buffer with spaces over its first part, so that an error's position stays valid.
A needless split changes nothing inside a block, so the router's list of prepared `COMMIT`s need not be exact. The gateway's refusal remains as the second check.

**A transaction that changes its mode is replayed on the primary**, with the checksum that a failover uses. The proposal was to do that only before the first snapshot.
That needs no test: after a query, the primary itself answers `25001`, or the replay differs and gives `40001`.

**The default level comes from the replica.** Asking the primary once for each pool would put a login there before a pool's first read, and a wait for it during an outage.
Replicas already had all settings of roles and of the database. The relay now also describes the server's `default_transaction_isolation`, which no store follows.
A session keeps its login's value, so an open one misses a later change of the server's.

**`READ COMMITTED READ ONLY` stays on replicas**, with one snapshot. Moving it would move most read-only transactions.

## Cost

The router reads the first token of each Parse, and scans each request inside a replica's transaction for modes and ends. `SERIALIZABLE` reads load the primary.

A `READ ONLY` transaction with one point query took 485, 531 and 626 µs on 4bb018a, and 423, 600 and 677 µs afterwards.
[These runs](replica-allowlist.md#cost) were on a busy machine, and include the other changes of the router.
