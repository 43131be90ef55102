# The relay's cost for a booking and for a subscriber

## Method

Relays of several builds followed one primary at the same time, on four CPUs of a shared machine, so drift affects all alike. Beside the bookings, 600 synchronous commits a second
made the primary flush often. The subscribers only read their sockets. Each cell has three samples of 2 s.

## Roofline

A booking is 625 bytes of WAL and 210 bytes of records. In tight loops, parsing and decoding take about 1.5 µs and zstd 1.0. The paced relay took 12 µs at 20,000 a second: compression 30%, decoding 20%,
parsing 8%, sockets 11%, and the scheduler 15% with another 8% in its monitor thread. So computing takes nearly three times as long as in a loop, presumably for cold caches. A socket write costs 10 µs, so 50 subscribers at 400 frames a second cost 0.2 cores.

## Changes

| Cumulative | µs a booking: 20,000/s, 1 subscriber | Cores: 10,000/s, 50 subscribers |
|---|---|---|
| Before | 12.6; 12.0; 12.2 | 0.39; 0.36; 0.36 |
| Socket calls that bypass the scheduler | 10.9; 10.6; 10.6 | 0.37; 0.35; 0.35 |
| Frames of commits up to 64 KiB use one encoder, without Huffman tables | 10.5; 10.1; 9.9 | |
| The batch interval is 250 µs for each subscriber, between 2 and 5 ms | The same | 0.28; 0.26; 0.26 |

Without Huffman tables such frames are 4% larger, and decompress 25% faster on every replica. The longer interval halves each replica's wakeups, and delays a commit by 1.5 ms on average only while commits arrive faster than it.

## Rejected

| Attempt | Result |
|---|---|
| Four encoders as a stack, so that one stays in the cache | 0 to 5%. It is in the second row. One encoder for small frames needs no code. |
| Reading the WAL at most once a millisecond | Nothing at 600 flushes a second, and 6% at 4,000, for up to 1 ms of lag |
| 5 ms for any number of subscribers | 20% with one subscriber, which is 0.05 cores, for 1.5 ms on each read after a write |
| S2 | 2.3 times as fast, but 60% more bytes between regions, and a new format |
