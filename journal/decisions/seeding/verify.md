# Comparing a replica with the primary at one position

## Problem

Only a replication slot gives a snapshot of the primary with a known position, and that position is known only afterwards. By
then the replica has passed it, inside a batch.

## Options

| Option | Verdict |
|---|---|
| Pause apply, create the slot, apply exactly to its position | Creating a slot waits for open write transactions, so a rebill would stall apply. |
| Snapshots of the primary before and after the replica's; compare rows that are the same in both | Never checks hot rows, and cannot tell an extra row from a short-lived one. |
| The replica's snapshot first, rolled forward to the primary's | The interval then holds the very transaction that the slot waited for: millions of rows. |
| The primary's snapshot first, rolled forward in memory to the replica's next commit | Chosen. The interval is one or two batches. If it holds DDL or more than 16 MiB, the attempt is repeated. |

Only the last was built. Rows are hashed in Go from binary `COPY`, because the log's values are binary too. Equal values can differ in
that form: arrays and records embed type OIDs, and an array keeps its has-nulls flag after its last null is overwritten. Both are cleared.

A limit: for the few rows that change within the interval, the expected value comes from the log, so a decoder's mistake in just those
changes shows only in the next verification.

## Results

**Provisional** (shared machine): 20M rows under 2,000 tx/s took 6.3 s and 5.6 s, with the replica's process under 93 MB.
With the replay removed on purpose, the end-to-end test fails on both sources.

The stress test found that apply terminates a verifying session whose lock delays a schema change, and that a session which is sending
rows then ends with a bare EOF and not with SQLSTATE 57P01. Both now repeat the attempt. With DDL about twice a second, up to 19% of
tables ended as `unverified`, and none as `different`.

## The rules in detail

`verify` compares both sides at one position while writes, apply and reads continue. It reads each table from the primary
once, or twice if it differs, and names up to 100 keys for each. After `--copy-snapshot-age` it continues at a later position. A table above 4 GiB is compared in ranges of its key for that,
if the key begins with an integer, `uuid`, date or timestamp. A row whose key changes meanwhile can be compared twice or skipped. Any other table holds one snapshot while it is read.

It also compares columns, partitions, views, functions, operators, casts, types with their constraints, collations, text search, extensions' versions, owners, privileges, policies, roles, and the [settings](../../../docs/access.md) that change results.
With table names it compares only those tables' definitions. It skips what the replica refuses or `--store-setting` overrides, indexes, defaults, passwords, `pg_hba.conf` and built-in objects,
