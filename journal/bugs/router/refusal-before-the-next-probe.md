# A replica's refusal arrived before the probe that showed its fault

## Problem

A store was killed while two routed reads waited for their sessions' writes. The replica refused them with `72000` after 110 and 140 ms, and the clients got that error
although another replica answered direct reads with `max_staleness = 0` at the same time. Two of five recorded runs, with about 33 faults each, showed it.

A refused Attach, and any other refusal above 100 ms, is repeated only on a fresher replica, so that an outage of the primary costs one wait. The router's last probe still showed the failed replica as fresh.

## Options

| Option | Result |
|---|---|
| Repeat it on any replica that meets the session's bound | Rejected. A `min_lsn` that no replica reaches would wait three times. |
| A new flag in the report | Not built. Routers of the previous release would ignore it. |
| **A replica without any snapshot reports `FailureMissing`, and fails an Attach with `57P03`** | Chosen. Routers already try the other replicas after those. |

## Wrong guess

The first fix covered only the refusal of a query, because both failures had taken over 100 ms. The next one took 62 ms: these reads had waited in their Attach.
