# Sequence values come from the primary when they are read

## Problem

A dump of data needs each sequence's value, and it must not be below that of a dumped row.

## Options

Only the last one was built.

| Option | Verdict |
|---|---|
| Decode the WAL's sequence records, and attach them to the next commit | It works while the primary is down, but only on the wal source. As rows, they are hot keys that make a batch's slices wait for each other, about 1,250 times a second at 40,000 inserts. As a new kind of change, they alter the log's format during a rolling upgrade. The decoder's checkpoints, seeds, existing stores and a switch to a pgoutput relay each need their own handling. |
| Read all sequences with each heartbeat | It costs the primary ten reads of each sequence a second, and commits between two heartbeats still lack their values. |
| Copy them from the primary before a statement that reads one | Chosen. It costs apply nothing, changes no format and works on both sources. A read needs the primary, and is refused without it. |

`last_value + log_cnt * increment` on the primary is the logged value, which is what a standby shows. The copy follows the statement's snapshot, so no visible row is ahead of it.
A sequence that has moved back, as after `TRUNCATE ... RESTART IDENTITY`, is written only after the replica has applied all earlier commits. Otherwise a lagging replica would show the old rows with the new value.

The gateway decides from a statement's words whether to copy, and the store refuses the read if it has not. A wrong guess therefore costs time or gives an error, never an old value.
A sequence's name alone was too wide a test: the first word of `"Order number"` is in every `ORDER BY`.
Words are hashed to 32 characters, so a table with a longer name has its sequence's word, and each `SELECT *` of it read all sequences on the primary. Such a name now counts only if it has `_seq`.

A read of one of four sequences took 11 to 20 ms on a busy machine. One of 1,000 took about 115 ms more than `SELECT 1`, and a dump of their values 0.6 s on 18 and 1.4 s on 15.

## If reads must work without the primary

Carry the values in the log as in the first option, attached only to heartbeat commits, and let a read wait for the next heartbeat. That leaves apply's rows alone, and still needs the format change and the initial values.

## Resulting rules and constants

The change log has no sequence values. Before a statement that reads one, the replica reads all sequences on the primary, through one connection that concurrent statements share.
An explicit transaction reuses them for 1 s. After `ALTER SEQUENCE`, a step back or a restart of the replica, the first read also waits until the replica has caught up.
