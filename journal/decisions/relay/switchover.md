# Switchovers without a seed

A planned switchover made every replica seed again on the WAL decoder: PostgreSQL does not copy physical slots, and a missing slot was a gap.
With a slot created on the standby by hand, replicas continued.

## Who keeps the slot

| Option | Result |
|---|---|
| No slot; read whatever WAL the promoted standby has | It works until a restartpoint passes the decoder's checkpoint. Kept as the fallback: a missing segment is an error, so trying is safe, and a status update moves a physical slot backwards. |
| A temporary slot | Nothing to clean up, but a relay that is down at the switchover loses it. Used only where `max_slot_wal_keep_size` is unlimited. |
| A persistent slot that follows the primary's | Chosen. The primary's `pg_replication_slots` is the only state, so any relay, and teardown, can tell that a standby's slot is stale. |

A logical slot gets the suffix `_standby`, because one with the name of a failover slot stops PostgreSQL's synchronization of all slots. The source copies it after the promotion.

## What failed

- **A host that never answers.** The driver tries hosts in turn for 5 s each, which exceeds a heartbeat's timeout of 3 s. Staggered attempts were not enough: one that began
  during the outage had been refused by both real servers and waited for the silent one, so every recovery in the test took almost that timeout. Refused hosts are now tried again while another is pending.
- **`pg_create_logical_replication_slot` on a former primary that was catching up** was cancelled by a recovery conflict after 30 s, which is `max_standby_streaming_delay`. It waits for replay, and replay
  waited for its snapshot. The replication command has no snapshot.
- **Dropping a former primary's logical slot.** It looks like a failover manager's copy, so a relay that had been down could only wait to see whether it advances. From PostgreSQL 16 the relay advances it and keeps it.

## An open large transaction

A resume point was refused on a new timeline, because the log needs a Reset there. The decoder would read the open transaction twice and stream it again, only to abort it.
Now its first pass continues to the fork, and a transaction that is aborted by then is not needed. If the resume point's transactions are all unneeded, it serves as an ordinary checkpoint.
The test removes the WAL segment with the transaction's rows.

pgoutput has no such shortcut: the walsender starts at the slot's `restart_lsn`.

## A long transaction right after a restart

[Run 8009](../testing/faults-under-load.md#a-rebill-right-after-a-restart-of-the-primary) had two causes. Each now has a test; the run itself was not repeated.

- No list of running transactions lay between the restart and the transaction. The end of a shutdown checkpoint or an end-of-recovery record is now a horizon while the database has no prepared transaction.
- The first checkpoint of a connection was begun after 2 s, when the next long transaction was open. The same held without any fault for two long transactions in a row, so the slot kept both.
  A checkpoint is now begun at the exact record where a connection reaches the log's end, and where a distant checkpoint settles.

## Measuring it

```sh
go test ./test/faults -count 1 -v -timeout 30m -run 'RepeatedSwitchovers/wal' \
    -switchover-rate 40000 -switchover-rows 5000000 -switchover-replicas 3 -switchover-load-duration 20s
```

`recovery_s` is the time from the return of `pg_promote()` until the last replica shows a commit of the new primary and refuses no more reads. The primary and its standby run with `fsync=off`, and there are no dashboards.

Every run is listed. Each had one replica behind a following relay, and PostgreSQL 18.6 on an 8-core virtual machine that both servers, the three relays, the replica and the load shared.
The goal was a lag under 2 s within 5 s of the promotion. One relay is down during the second switchover.

| Build | Bookings/s offered | Achieved | Rows of the open transaction | `recovery_s` of each switchover |
|---|---|---|---|---|
| 9c687b4 | 20,000 | 19,980 to 19,992 | 2M | 0.36, 0.39, 0.59 |
| 9c687b4 | 30,000 | 29,938 to 29,979 | 1M | 0.39, 0.18, 0.11 |
| 9c687b4 | 40,000 | 39,922 to 39,976 | 1M | 0.68, 1.05, 0.38 |
| 3de0e00 | 40,000 | **31,634** | 5M | 0.64; **the test then failed on a full disk** |

The first three ended with equal tables and no seed. In the last the CPU was saturated, the update took over three minutes, and the three copies of the data and their WAL filled the 24 GB before the second switchover.
So the full rate and the full transaction were measured only apart. pgoutput was not timed.

## The rules in detail

List every server that can become the primary, in the DSN of each relay and replica. Each connection goes to the one that is not in recovery and has the latest timeline.
A host that does not answer delays it by at most 250 ms, and the first connection of a process by another second.

**Nodes never return to an earlier timeline**, even if only a former primary answers. A relay asks the listed standbys before each heartbeat, and follows one that is promoted
while the old primary still runs. So remove a standby from the DSNs before you promote it for another purpose. To return to an earlier timeline on purpose,
as from a disk copy that predates a promotion, restart all nodes with empty data directories. A node whose store or log never was on the later timeline
forgets it at a start whose `--primary` and `--relay` list none of the servers that reported it. A replica keeps its store while its relay is on a later timeline than its `--primary`.
Of two primaries with one timeline number, a relay returns to the one that it has left only if that has its whole log. Remove the other from the DSN to override this.
While both answer, replicas keep their stores, and seeds, copies and `verify` do not read either.
Nor does a relay return to a host that it has left for another system, such as a restored dump, while the DSN lists both. Stop the former one: a replica that reaches it first cannot seed or copy.

| Source | Slot on a standby | The standby needs |
|---|---|---|
| wal | A physical one, advanced every second. It does not hold back vacuum. | `wal_level = logical` and `hot_standby = on`. Without `max_slot_wal_keep_size`, the slot is temporary and ends with the relay's connection. |
| pgoutput, PostgreSQL 16 and later | A logical one, advanced every 5 to 30 s. Like the primary's, it holds back the vacuum of the catalogs. | Those three settings, and `hot_standby_feedback = on`, best with a `primary_slot_name`. |
| pgoutput, 17 and later, with `sync_replication_slots = on` | PostgreSQL's copy of the relay's failover slot, once that exists. | PostgreSQL's requirements. `synchronized_standby_slots` keeps relays from getting ahead of the standby, and pauses them while it is down. |
| pgoutput, 14 and 15 | None. Replicas seed again, unless a failover manager copies the slot. | |

- A new slot is ready when the transactions that were open at its creation have ended.
- After a promotion, pgoutput decodes the WAL again from the start of the oldest transaction that was open, and at least the last 15 s or so. The WAL decoder reads only the last seconds again.
- The WAL decoder also continues on a standby without a slot, such as one behind a virtual address, if that still has the WAL. This is not guaranteed.
- Relays drop a standby's `slipstream_*` slots once the primary lacks them, and advance or drop those of a former primary. The logical slot of another relay is dropped there after lagging for 3 minutes.
