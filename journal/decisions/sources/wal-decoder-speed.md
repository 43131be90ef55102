# Speed and restart of the WAL decoder

All timings are **provisional**: PostgreSQL 18.6 over loopback TCP on the shared 32-vCPU machine, with load averages of 18 to 42 from other work.
`go test ./internal/source/wal -run '^$' -bench .` drains 1M bookings or a 2M-row rebill into a sink that discards. The change log's cost is not included.

## Roofline

A booking is about 625 bytes of WAL and a rebill row about 455, index records included. Each stage alone, over three or four runs:

| Stage | Bookings/s | Rebill rows/s |
|---|---|---|
| Walsender and socket (1 to 2 GB/s) | 1.5M to 3.2M | 2.5M to 4.0M |
| Records and CRC-32C, from memory | 1.9M to 2.0M | 3.1M to 5.1M |
| That and decoding, on one goroutine | 0.62M to 0.75M | 1.6M to 1.9M |
| Decoding alone (by subtraction) | 0.9M to 1.2M | 2.4M to 4.6M |

A pipeline is bounded by its slowest stage: decoding for bookings, at about 1.0M/s, and any of the three for a rebill, at about 3M/s.

## Where records are parsed

Parsing and checksums were 43% of the decoding goroutine's time. Three variants ran alternately on one backlog, five times each (median, range):

| Variant | Bookings/s | Rebill rows/s |
|---|---|---|
| On the decoding goroutine | 484k (464k to 552k) | 1.36M (1.29M to 2.22M) |
| On the socket's goroutine | 621k (572k to 760k) | 1.23M (1.15M to 1.29M) |
| On its own goroutine (chosen) | 749k (652k to 776k) | 1.96M (1.48M to 2.47M) |

The second was my first guess, because the bytes are in that core's cache. It made the rebill slower: reading and parsing together exceed decoding.
The chosen variant reaches about 70% of the roofline. Converting rows on several goroutines was not tried, because the full load needs under a tenth of these rates.
Either run allocates about 44,000 times, mostly to load the catalog. `TestDecodingDoesNotAllocatePerRecord` guards that.

## Subtransactions

Only a subtransaction's first record names its top level, and no record says that it was released, so every id stays until the top level ends.
A map entry per id would pass the memory limit with a subtransaction per row of a 20M-row job (estimated). One bit mask per 64 ids and transaction replaced it.

## Restart

Replaying from the checkpoint in one pass would stream a delivered rebill to the replicas again, and they would apply it until its commit showed that it was old.
A first pass without rows therefore finds the transactions that are open at the log's end. It costs a second read of that WAL, and it detects a restored primary,
because no record then ends at the log's last position. Late in a large transaction both passes are avoided by a [resume point](../relay/relay-restart.md).
