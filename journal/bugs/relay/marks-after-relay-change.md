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
