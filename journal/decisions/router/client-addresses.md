# Sharing connections among client addresses

## Problem

A pool's key had the client's address, so hundreds of application hosts [kept replacing each other's connections](../../bugs/router/connection-churn.md). Two things depend on the address:
the host rules, which a gateway applied at the login, and the client file, whose content `inet_client_addr()` [puts into a cached plan](../../bugs/gateway/client-address-for-each-row.md).

## Options

Only the last one was built.

| Option | Objection |
|---|---|
| Refuse a statement that needs the address, and repeat it on a connection of that address | One policy with `inet_client_addr()` brings the churn back. `pg_stat_activity` has no address for the others. |
| Keep the address in a setting, which follows the session | A client can assign it. A signature would cost a statement at each hand-over. |
| Find the statements that need it by their words, and update it for those | A missed word, as in a function in C, is a leak. |
| Write the file and discard the plans at each hand-over | Every read is planned again. |
| **Write the file at each hand-over, and discard the plans if the store has reported a read of a value that changes** | |

The function that the planner folds writes that report to the server log, so no plan can get the value without one. Address and port are reported separately, because the port changes at every hand-over.

The file is mapped into the gateway, so a hand-over makes no system call and does not update an inode. Another session can read it at that moment, so it has a checksum.

**Host rules.** Replicas can have different rules, so the check at the client's login is not enough: another address's connection would bypass them. Each Attach evaluates the rules that the connection's
login had, and caches a success. Using the newest rules would end sessions that a standby keeps. After a refusal the session joins a pool of its address, which is the earlier design, and so gets that login's own error or connection.
A pool's key has a hash of the rules, or a newly admitted host would meet older connections and stay in such a pool. It includes the method, which `system_user` shows.

The first login of each address waits for a heartbeat, to hide which roles exist. A router's session now does so only once for each role, because it holds a slot meanwhile.

## Runs

`slipstream-lab clients` with 2,000 clients and 3,000 reads/s for 8 s, one router with 200 slots for each of two replicas, PostgreSQL 18, no TLS and no writes. Everything ran on five CPUs of a busy machine, and the builds alternated.
Openings and CPU times are of 7 s after the logins. No run had an error.

| 512 addresses | p50, ms | p99, ms | Connections opened | µs for each read: router; gateway; store |
|---|---|---|---|---|
| Before | 172; 181; 220 | 2,220; 2,176; 2,288 | 2,377; 2,428; 2,105 | 86 to 91; 180 to 196; 1,154 to 1,168 |
| After | 0.80; 0.77; 0.74 | 2.6; 2.7; 2.5 | 0 | 82 to 90; 144 to 163; 163 to 166 |

| One address | p99, ms | µs for each read, in all three |
|---|---|---|
| Before | 2.4; 2.3; 52; 4.9; 6.7; 4.5 | 362; 349; 635; 468; 545; 510 |
| After | 2.1; 16; 2.6; 10.5; 5.4; 4.4 | 345; 460; 416; 542; 509; 513 |

The machine's noise exceeds the difference: the means are 478 and 464 µs. Not measured: a policy with `inet_client_addr()` on every read, for which each hand-over to another address costs new plans.

A login still costs a backend and two connections to a replica. Only a new backend applies every check, such as `CONNECTION LIMIT` and the validity of the startup parameters.
