# A mark that a change of relay skipped

A pgoutput relay marks only the first commit that a changed probe covers. Relays probe at different times, so each marks another commit.
A replica that had received that commit unmarked from one relay got the following ones unmarked from the next, and published rows that had committed with a revocation.
It was found by reading, and `TestRowsFollowTheAuditAfterARelayChange` provoked it at the first attempt: it stops the second relay, so that one probe covers both commits.

| Option | Verdict |
|---|---|
| Mark every commit until the capture | Each is then a schema change on every replica. |
| Let the relay say whether a position lies between a mark and its capture | It needs a durable index of marks, also in following relays, and a lagging relay does not know yet. |
| Publish nothing until a heartbeat that is requested at the connection | Wrong: a lagging relay can probe after it has written that heartbeat. |
| **Publish nothing until a heartbeat that is requested after the new log's first commit** | Chosen (`snapshot/logchange.go`). A fresh read needs such a heartbeat anyway, and it also works behind earlier relays. |

A replica that is far behind then keeps its snapshot during the whole catch-up, which holds back the store's vacuum. So it withdraws that snapshot after a minute.

The suspension was not durable at first, so a restart within it published the position that the store had. `log-change.json` now restores it.
A clone did not get that file, so one that ended while its peer was between such a mark and its capture published that position.
Sending the file with the clone would miss a peer that follows another relay than the new replica. So every seed from a peer writes it, with position 0, and its first connection counts as a change of log.

A seed from the primary has the same gap: its snapshot can contain the marked commit of a probe that also covers later ones. `TestRowsFollowTheAuditAfterASeed` leaked in 4 of 4 runs.

| Option | Verdict |
|---|---|
| Publish nothing before the heartbeat that the seed awaits | Wrong, as above: a lagging relay can probe after it. |
| Write `log-change.json` at every seed | It would also withhold the seed's own position, which is consistent, and delay the wal source. |
| **A store without a commit time takes its first connection for a change of log** | Chosen. Only pgoutput reports that change, and a replica is ready only after a heartbeat anyway. |

The test's first versions leaked in one run of four: the relays' captures at their start made them mark the next commit again.
