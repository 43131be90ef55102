# Shared statements, computed commands and restores

An independent test sent about 70 ways to change a session's state through one pooled connection. No setting or role leaked. These cases failed.

## A prepared statement kept another client's constants

Two clients prepared `SELECT '2020-01-01'::timestamptz` under one name, in different time zones. Their definitions were equal, so both got the instant that
one had parsed. The same omission changed a statement after a move (`standard_conforming_strings`), and lost one that needed `SET LOCAL ROLE` or a local `search_path`.

| Option | Result |
|---|---|
| Share no statement | It ends the leak, but costs a Parse at each hand-over, and a move still changes or loses statements. |
| A hash of the settings in the signature | Each statement that precedes a `SET` would be dropped at a move. |
| **The settings are part of the definition** | The router assigns them before it prepares. The gateway reads them only if the transaction has assigned a parameter. |

The store also analyzes a statement again after an invalidation, so a connection keeps none when its next client has other such settings.
The router does not see `SET LOCAL`, so after a local time zone or format the gateway discards its plans at the next hand-over.

## A cached plan kept another client's values

A later test compared 29 queries from several addresses on one pooled connection with their answers on a replica's own port. Two kinds failed.

**An `IMMUTABLE` function that reads the session.** A policy `tenant = get_tenant()`, whose function calls `current_setting`, showed the first client's rows to each later one with an equal
prepared statement. The declaration is untrue, but harmless on a standby while a session keeps its value. `current_user` and `pg_stat_activity` leaked likewise.

| Option | Verdict |
|---|---|
| Discard the plans whenever two clients' settings differ | Every application with a setting for its tenant would plan each read again. |
| A report of the store, as for `inet_client_addr()` | `current_setting` is inlined, and `current_user` is no function. |
| **An effect of the immutable functions whose definitions can reach such a read** | Chosen. Only a statement that can call one makes the next hand-over discard the plans. |

**A constant in PL/pgSQL.** `'1970-01-02'::timestamptz` in any function kept the time zone of the backend's first caller. The router now discards the plans, and prepares the statements again,
if the next client has other formats or the previous one has changed them. The gateway treats an assignment that a request has reverted like a local one.

A function that assigns a format only while it calls another one, in a `SET` clause or in its code, leaked such a constant too. It now has the effect of those immutable functions.

Tests: `TestClientAddresses`. Not covered, and not reproduced: an `IMMUTABLE` function in C that reads a setting, and a function that assigns and restores a format whose name `prosrc` does not show.
Treating every immutable function in C as such would plan each query of PostGIS again.

## Computed SET and PREPARE were lost at a move

Pinning each session that runs dynamic SQL would exhaust the pool for ordinary applications. But such SQL is always traced, and the record of a utility
statement quotes its text. The gateway takes the name from there. A name that it cannot read, `PREPARE` and `DEALLOCATE` pin the session.

## A replica behind a disk copy accepted sessions that had read lost commits

It continues without a seed, rightly, and reaches the lost positions again. Treating each interruption of its stream as a possible restore would end sessions
at ordinary failovers. A commit's identity in each position needs a log that still has it. But a restore always starts the server, so the lineage now has its start time,
and a relay ends its subscriptions when that changes. A replica accepts only a position with its own start time. The router advances a session's
if one store had its position before the restart and was fresh after it, without a seed. Relays of earlier releases send none, which leaves the rule for seeds.
The start time was at first only in memory, so a replica that restarted without a relay accepted every session. It is now on disk before any commit under it.

## A write dropped the prepared reads that the primary cannot prepare

Each write restores all the session's statements on the primary, and dropped those that failed there. `slipstream.position()` exists only on replicas, so in a recorded run
every second such read of a writing pgx session gave `26000`. The session now keeps such a statement, and removes it when a Close or `DISCARD` reaches the primary.
That restoration also waits for the locks of unrelated tables, which is a known issue: preparing lazily needs hidden requests inside a client's transaction.

## Open: cached OIDs of types

Ending each moved session that has read `pg_type` would fail reads that are right, and would not help drivers that share their types among connections. That needs equal OIDs on all replicas.
