# Reading pgoutput so that the walsender's writes coalesce

**Problem.** The walsender calls `send` once per message, and over TCP each call transmits a packet. An earlier throwaway program
got 2.5x from a 32 KiB receive buffer that it read every 2 ms. The question was how to make that a safe default.

All figures are provisional: `BenchmarkDrainBacklog`, PostgreSQL 15, loopback, the rows of one table run at the same time on a
shared machine. *Small* is transactions of three rows per second; *large* and *wide* are rows per second of 60 and 1,900 bytes.

## Fixed settings

| Pause | Buffer | TCP small | TCP large | TCP wide | Unix small | Unix large | Unix wide |
|---|---|---|---|---|---|---|---|
| none | default | 21,400 | 96,000 | 78,000 | 30,700 | 235,000 | 133,000 |
| 200 µs | default | 30,900 | 122,000 | 92,000 | 24,200 | 207,000 | 79,000 |
| 2 ms | default | 30,000 | 113,000 | 78,000 | 16,000 | 92,000 | 21,000 |
| 2 ms | 32 KiB | 39,000 | 208,000 | **12,000** | 15,300 | 94,000 | 21,000 |
| 4 ms | 64 KiB | 34,800 | 173,000 | 10,000 | 10,500 | 55,000 | 11,000 |
| 1 ms | 16 KiB | did not finish in 10 minutes | | | | | |

- The fixed setting doubles narrow rows and makes wide rows six times slower. A Unix socket only loses from a pause.
- The 16 KiB run moved about 100 kB/s. `ss` showed a window of 23 kB, a segment size of 32 kB and the persist timer: the sender waited
  for a window that fits a segment. So the connection now limits its segments to 8 KiB, and the buffer is never below 32 KiB.

## Wrong guess: `TCP_WINDOW_CLAMP`

It looked better than `SO_RCVBUF` because it is reversible and drops nothing. With a pause computed from the message size it gained
nothing (small 19,000 to 20,000, large 97,000 to 108,000; unpaced 21,000 and 106,000), and neither did a feedback controller on the read
size (19,000 to 22,000 and about 105,000; unpaced 24,600 and 95,000). The clamp bounds the bytes in flight, but the window slides on as long as the
buffer has room, so the sender is never held back: the segment counter still rose by about one per message.

## Chosen: a small `SO_RCVBUF`, only while it pays

Pacing is on above 30,000 messages a second, over TCP with a round trip under 300 µs. The pause is the time in which a walsender
would fill the buffer at a fixed interval per message, and pacing is off when that is under 500 µs (wide rows).

| Buffer | Interval per message | Small | Large | Wide |
|---|---|---|---|---|
| pacing off | | 23,200 | 116,000 | 87,000 |
| 32 KiB | 2 µs | 34,600 | 232,000 | 98,000 |
| 32 KiB | 3 µs | 42,800 | 179,000 | 93,000 |
| 32 KiB | 4 µs | 37,300 | 159,000 | 84,000 |
| 16 KiB, 4 KiB segments | 3 µs | 27,700 | 132,000 | 85,000 |

The default is 2.5 µs, between the two best rows; it was not timed by itself. The cost is up to 3 ms of lag while pacing is on.
The round-trip limit is reasoned (a 64 KiB window must not be the bottleneck), not measured on a real network.

The pause and the sink's flush sit beneath TLS. Above it each read returns one record, which would have meant one pause and one flush per message.

## The fixed interval was a limit, and each start stalled

The first samples of the [walsender's load](../relay/walsender-saturation.md) showed it waiting for its socket during a rebill. On PostgreSQL 18 and a newer kernel, a trace of the pacer found two causes.

| Finding | Change |
|---|---|
| A read returned 32 KiB, not the assumed 64. So the pause allowed 190,000 messages a second, where a Unix socket carried 360,000 to 450,000. | The pause shrinks while under 10% of the messages have a packet of their own, which means that the sender has a backlog. It doubles otherwise. |
| A smaller `SO_RCVBUF` did not reduce the offered window of up to 2 MB. The first pause then lost packets and cost 200 ms, which ended the pacing, and so on: some runs never paced. | `TCP_WINDOW_CLAMP` first, and the small buffer only once the earlier window has been read. Waiting without the clamp did not help, because the window slid on. |

`bench drain --source pgoutput --backlog 200000 --rows 800000`, alternating, on four CPUs of a shared machine:

| | Bookings a second | Rebill rows a second |
|---|---|---|
| Before | 34,900; 57,100; 58,300 | 267,000; 218,000; 154,000 |
| After | 67,800; 65,800; 61,600 | 227,000; 234,000; 257,000 |

With only the first change and a threshold of 30%, 1.2M inserted rows drained at 292,000 to 322,000 a second against 224,000 to 241,000 at the same time; with both, once, at 332,000. A fixed interval of 0.9 µs reached 531,000 in one short run, but the table above shows that it would not suit a slower walsender.

Packets are still lost now and then when many small ones fill the buffer. At 14,000 bookings a second the p99 of the lag was 38 and 99 ms after, 68 and 190 before, and 126 and 262 without pacing, so the machine's noise hides what that costs.
