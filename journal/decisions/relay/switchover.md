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
