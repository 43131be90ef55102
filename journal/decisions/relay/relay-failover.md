# Relay protocol: failover without flapping, and what counts as final

All timings are provisional: single runs on a 32-core machine at a load average of about 30.

## Leaving a relay

A relay failure may refuse reads for 3 s at most, but a change of relay voids a replica's open streams and replays them. A
plain timeout of 1 s would meet the first and, under CPU load, keep paying the second.

Chosen: silence or a delay of 1 s only starts probes. The client leaves when another relay answers a heartbeat request while its
own is still suspect 100 ms later. A slow primary or a paused client affects all relays alike and moves nobody
(`TestSubscriberStaysWhenEveryRelayIsBehind`).

The delay is measured by the relay. The age of the client's own request was rejected: on a slow link the answer queues behind
frames, so the probed relay would always look better.

Time from the fault to the next proof of freshness, with a fake source on loopback (`TestSubscriberLeavesAFailedRelay`):
stopped 0.08 s; paused, without a primary or cut off from it 1.14 to 1.20 s.

Proofs must pass a replica that is not reading. Two connections would need two failure detectors, so there is one connection
with credits, and the client always reads its socket.

## History

- A log, its heartbeat proofs and its sessions end together. Otherwise a proof from a new timeline could reach a replica that is
  past the fork, and make lost commits look fresh.
- A relay without a source serves nothing, not even its backlog: it cannot know whether the primary still has those commits.
- A history error is sent only after a heartbeat has shown that the relay itself is current. The same heartbeat exposes a
  subscriber whose position is beyond the primary's WAL.
- A log that goes past a fork is truncated and not replaced, so replicas before the fork continue if the slot survived.
- Not solved: a primary restored from a file copy on the same timeline, once its WAL has grown past a replica's position.
  Requiring that position to be a commit in the log fails for seeds, and for sources that differ on empty transactions.

Two mistakes in the first version, found by reading:

- A subscriber stayed on a relay without a primary for ever if the only working relay had a gap for it. Relays now drop their
  subscribers after 5 s of outage (`TestSubscriberOfARelayInALongOutageLearnsThatItMustSeed`).
- A following relay passed on proofs before its log had reached them, and so looked current while it was catching up.

## Fan-out

`BenchmarkFanOut`: 40,000 bookings/s and 150,000 streamed rows/s, from due time to `Next`, with all subscribers in the relay's process.

| Subscribers | p50 | p99 | Max |
|---|---|---|---|
| 1 | 2.7 ms | 5.8 ms | 9 ms |
| 12 | 2.7 ms | 10 ms | 26 ms |
| 100, sharing 4 decompressors | 3.2 s | 6.0 s | 6.2 s |
| 100, one decompressor per core | 21 ms | 148 ms | 271 ms |

With 100 subscribers, their decoding took 7.8 cores of a saturated machine. The relay's own part was 0.7 cores for sending and 0.4 for
compression. Separate machines were not measured. Commits are batched for at most 2 ms, which bounds socket writes at about
500 a second for each subscriber.

## Bugs put in on purpose

The tests failed for each: a heartbeat that started before a request answering it; the commit at the joining position
delivered again; no lineage check of the log after a failover (by timeout).

## Resulting rules and constants

- **`A` reply.** relay, once. JSON: a refusal (`unavailable`, `denied`, `gap`, `history`), or the primary's lineage and start time (the relay ends a subscription when that changes), the log's range, a bookmark, peers, the replica that seeds first behind a following relay, whether the source marks role changes, and whether the WAL decoder feeds the relay. 1 MiB.

**Joining.** A bookmark is an incarnation, an offset and one offset per open stream. If the relay can continue from it,
the client keeps its open streams. Otherwise the relay starts at the position and replays the streams that are open
there. Replayed frames take turns with later ones, so commits do not wait for a large transaction's replay. A stream's own
frames stay in order. A relay serves only while its source is connected.

**Locating a snapshot.** A `locate` hello has the transaction ids of an ordinary snapshot of the primary. The reply has the position whose state it shows, or 0, and ends the connection.
A relay keeps the ids of its last 131,072 commits or more in memory for this. A following relay has none, and forwards the hello over at most 8 hops.
It also forwards a `hold` if it has no peer to offer. After a refusal, the client asks the next relay or waits for a slot.

**Keeping the log.** Every 5 s, a node sends each of its relays a `retain` hello with the position after which it needs the log. The reply ends the connection.
A `hold` keeps the log while its connection lasts, from the log's start or from the position of its reports.

**Turns.** A replica repeats a `seed_turn` hello while it waits to seed or seeds. The relay counts it for 3 s, in memory.

**Flow control.** The relay starts a frame only while it has sent less than the credit, which the client keeps 4 MiB
ahead of what it has decoded. States therefore reach a replica whose apply is blocked.

**Heartbeats.** A request is answered when a heartbeat that the relay started after the request arrives in the stream.
A relay starts one 10 ms after the last for a request in an `R` report, 100 ms after it for one in a `D` report, and otherwise after a second.
A relay that follows another passes both kinds on. The *delay* is the age of its oldest unanswered request,
or the time since it lost its source.

| Condition | Time | Action |
|---|---|---|
| Always | 200 ms | Each side sends a report or a state. |
| The relay is silent, or reports a delay | 1 s | The client probes the other relays, and moves only if one answers a heartbeat request within 750 ms. |
| The relay is silent | 5 s | The client reconnects. |
| The relay has no source | 5 s | It drops its subscribers. |
| A following relay receives no commit | 5 s | It drops and refuses other relays, which ends a cycle among them. |
| The client is silent | 10 s, or 60 s for a hold | The relay drops it. |
| Every relay refuses with `gap` or `history` | at once | The replica seeds again. |
| One refuses with `history`, and the others are unreachable, or `unavailable` | 3 s, or 15 s | The replica seeds again. |
| One refuses with `gap`, and the others are unreachable or `unavailable` | 30 s | The replica seeds again. |
