# `min_lsn` after a failover

**Problem.** A standby that lacks some commits is promoted at the fork F. A replica has applied the lost commits, up to
P > F. A client writes on the new primary at L, with F < L <= P, and reads with `min_lsn = L`. Until the replica learned of
the failover, it answered without that write: for `max_staleness`, or for ever under `off`. `TestFailoverNeverServesLostHistory`
excused the first 2 s.

| Option | Outcome |
|---|---|
| Put the timeline into the value | Exact and free, but the interface is a bare `pg_current_wal_insert_lsn()`, which would stay wrong. |
| Trust an LSN that is older than some heartbeat | Wrong: the promoted standby can lag by any amount, so the new primary can assign any LSN again. |
| Accept a heartbeat of the last few hundred milliseconds | A bet that no failover is that fast. It narrows the window and does not close it. |
| Treat `min_lsn` as `max_staleness = 0` | Correct, but every read waits, and a lagging replica refuses LSNs that it has. |
| **Chosen:** after each assignment, wait for the *answer* to a later heartbeat, not for its position | The relay answers only subscribers on the primary's history. One round trip per assignment. |

The two cases look the same to a replica that has heard nothing since the client got its LSN, so no option closes the
hole without that round trip. A read right after its write waited for a heartbeat already. A read with an old LSN now
pays for one, and is refused while the primary is unreachable. `slipstream.confirm_min_lsn = off` keeps the old behaviour.

Not covered: an old primary that still commits heartbeats (split brain), and a function that assigns the LSN that the
session already has, if the new timeline has a write at exactly that LSN.

## The rules in detail

- That read takes at least one round trip through the relay and one commit on the primary, even if the write is old.
  Concurrent reads share a heartbeat, and further reads under the same assignment need none.
- It is refused while the primary or all relays are unreachable, whatever `max_staleness` says.
- Behind a pgoutput relay or a following relay, it also waits for the snapshot with that heartbeat, which has the earlier role changes.
- If the replica has reached the LSN, the read waits up to 250 ms for the heartbeat even with a shorter `wait_timeout`.
