# Raw arrays, kept values and ranges of keys

PostgreSQL 18.6 on four CPUs of a shared virtual machine, whose speed varied by 20% between runs. The variants alternated, and every checksum matched.

## Problem

A replica needed 3.3 times a standby's CPU time for `bench orders` without its rebill, and about 5 µs for a row of a mass update.

| Work | Share of the replica's CPU time, % |
|---|---|
| Orders | B-trees 18, buffers and their locks 13, Go 17, parsing `jsonb` 11 and about 5 more in its allocations, kernel 10, pglz 6 |
| Mass update | Go 24, `unnest` and the hash join about 20, heap 15, buffers 11, kernel 9, WAL 9 |

## Changes

| Change | What it does |
|---|---|
| Raw arrays | The replica builds an array as the server holds it, and passes it as `bytea`. It converts the text of `jsonb` at about 300 MB/s. A value without an exact raw form, such as `NaN`, sends its statement the old way. |
| Kept values | An update keeps a compressed value whose bytes are equal, and so does not compress it again. |
| Ranges | An update of at least 512 nearly consecutive integer keys scans their range, and subscripts expanded arrays. It also works before version 17. |

| Measure | Without | Raw arrays | All three |
|---|---|---|---|
| 1,000 orders/s: the replica's CPU time over a standby's | 3.24; 3.48; 3.25 | 3.36; 3.08; 2.90 | 2.96; 2.97; 3.19 |
| 3M rows: µs in the store | 4.13; 3.25; 3.19 | 3.52; 2.98; 3.56 | 2.59; 3.53; 3.00 |
| The same, in Go | 1.63; 1.21; 1.45 | 1.27; 1.36; 1.35 | 1.12; 1.52; 1.28 |
| The primary's seconds for that update, which show the machine's speed | 6.3; 4.7; 4.9 | 5.1; 5.1; 5.3 | 4.7; 6.0; 4.9 |

Relative to the primary's time, raw arrays alone save 3% of the store's time for a row, which is within the noise, and ranges a further 10%. The figures for a row include the idle replica's time.
In the profile of orders, kept values lowered pglz from 6.4% to 4.2%. An insert of raw arrays logs more WAL than `COPY`: the replica wrote 30 MB/s instead of 27.

A backlog of 400,000 bookings took 11.9, 15.7 and 17.0 µs each without the changes, and 12.1, 14.5 and 14.2 with them.
Beside a rebill of 500,000 rows, at 600 orders/s, a9fcfc66 needed 2.39 and 2.38 times a standby's CPU time, and 6c29dda6 2.14 and 2.04. The latter also has other changes to apply.

**Both goals were missed:** 1.5 times a standby, and 3.7 µs. The searches of indexes and buffers alone cost more than the standby's whole replay, which has the page of each entry in its WAL.

## Options that were dropped

| Option | Reason |
|---|---|
| The primary's datums in the log | They would also keep a value compressed. But pgoutput has none, so both forms would stay, and a replica of the previous release could not read them. |
| lz4 for every value | `pg_column_compression` would differ from the primary's, and an index that is created later may fit only with pglz. |
| Raw arrays in every statement | The first version. The server finds a function of language `internal` by comparing its name with each built-in one, in every execution: about 30 µs for `byteasend`. `varchar` comes earlier in that list, and copies nothing. Small statements use raw arrays only for `jsonb`. |
| A cast instead of that function | It needs no privilege, so a reader could forge values. |
| Text sliced from one `bytea` for ranges | `array_append` returns an expanded array, which gives constant-time subscripts for every type and for NULLs. |
| A bitmap before the router's map of pinned keys | It saved 0.6% of the replica's time. |
| Spilling without S2 | Not built. S2 has 4%, and the file would be about three times as large. |
| Sorting a batch for its indexes | Not built. One order suits one index, and a batch of 5 to 40 ms has few rows for each leaf page. |
| Sorting scattered updates by key | Not built. They arrive in the order of the primary's heap, which the store's heap shares after a seed. |

## What limits the rate of orders

One run of `bench drain --orders --backlog 40000 --rebills 0`, and the primary of the runs above. An order has 18 rows with its booking.

| Node | CPU time for an order | Limit |
|---|---|---|
| Primary | 1,000 to 1,300 µs | Its cores: 20,000 orders/s would need 20 to 26. |
| Relay | 148 µs, of which zstd has 46% on several threads | The decoder's one goroutine takes a third, mostly to print `jsonb`, and so allows about 20,000 orders/s. It drained 17,300. |
| Replica | 144 µs in Go and 463 in the store | It drained 4,600 orders/s on four cores, so 20,000 would need at least 12. |

On equal machines the primary stops first, up to about 24 cores. Beyond that the decoder does. Both are extrapolations.
