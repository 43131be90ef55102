# Links between regions

## Problem

[Separate machines](../benchmarks/three-regions.md) with links of 80 and 150 ms, 0.1% loss each way, 200 Mbit/s and 1,500-byte packets showed five faults. A proxy that only adds delay had shown none.

## The log does not fit into one CUBIC connection

The log needs 2 to 3.4 MB/s. CUBIC, the default of most distributions, treats each loss as congestion: its window stayed at 35 to 56 packets, or 0.5 MB/s.
The test machines default to BBR, so the first run hid this.

| Sender | Lag in the two remote regions | A clone of 743 MB over 80 ms |
|---|---|---|
| CUBIC, 30,000 bookings/s for 25 s | p50 35 s, maximum 48 s; reads refused for 46 s | 128 s |
| BBR as the system's default, 40,000 bookings/s and a rebill | p50 166 to 196 ms, p99 0.5 to 1.4 s | |
| CUBIC as the default, and BBR chosen for the socket | p50 104 to 128 ms at 20,000 bookings/s with rebills | 37 s, which is the link's rate |

| Option | Outcome |
|---|---|
| `TCP_CONGESTION` on each accepted socket whose handshake took 10 ms or more | Chosen: one system call. An ordinary account can select BBR once the module is loaded, so `deploy/` loads it, and a node logs a failure. |
| BBR on every socket | Not measured. Pacing adds a timer for each packet, and near clients gain nothing. |
| Striping the log over 8 to 16 connections | Not built. It needs no module, but each loss still delays all later records. |
| Two copies of the log, or error correction over UDP | Not built. Only these remove the round trip that each loss costs, about twice a second at this rate. So the remote p99 is about 2.5 round trips, and misses its goal of 100 ms and one round trip. |

Two faults followed. The relay's listener began to wrap its sockets, and the type assertion for `*net.TCPConn` silently skipped them all, so a TCP connection without a descriptor is now an error.
And the smoothed round trip includes a busy peer's delayed acknowledgments, so the least one decides.

A logical seed from a distant primary depends on that machine's default: it ran at about 1.6 MB/s with CUBIC, and at 5 MB/s with BBR.

## Each replica of a region crossed the link

Two empty replicas behind one following relay both got the upstream relay's peers, and both cloned one of those, one after the other (32 s and 60 s for 567 MB).

The relay now names its oldest holder, and later replicas wait for that one as long as it says that its seed has not failed: 38 s and 43 s for 743 MB, and one crossing.
Withholding the upstream peers instead would have been shorter, but a first replica that fails for good would then block the region. The wait is only an optimization, and ends by itself.

The first version waited until the relay listed that replica. It was still stale for a moment then, refused, and the second replica fell back to a logical seed from the primary. The wait now ends when it offers a clone.

## A late list of peers ended a clone's wait

A following relay gave its upstream 1 s to list the peers. That takes three round trips, and more after a lost packet, so the list was sometimes empty. A replica that was waiting for a busy peer
then seeded from the primary, in 4 of 4 attempts at 150 ms. It now keeps asking the busy peers, and the timeout is 2 s.

## A DSN without TLS could use no peer

A logical seed reused the primary's `sslmode=disable` at a peer, whose certificate makes TLS compulsory. It now tries TLS after plain text, as `sslmode=allow` does.

## Sessions stayed in a distant region

After a partition had healed, a router used distant replicas for 5 s while its own caught up. Sessions moved back with a probability of one half each second, which suits equal replicas,
so the last of 400 took 15 s. A distance does not shrink when others leave, so a session now leaves at once if the distance alone is twice the other replica's cost.
