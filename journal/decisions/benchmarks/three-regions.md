# Three regions, routers and real power loss

## Questions that one machine cannot answer

1. Do lag, seeds and clones hold over links of 80 to 150 ms with 0.1% loss and limited bandwidth, and does each byte cross a link once? A proxy on one machine adds delay, but TCP never sees a loss or a long round trip.
   What do a region's routers and replicas do while it is cut off?
2. Do resumable seeds, clones and large transactions survive the loss of unsynced writes? A kill keeps the page cache.
3. Do reads scale linearly with replicas and routers, and what do clients see when a machine is destroyed? One 32-core machine saturates at 36,000 to 41,000 reads a second under the write load.

The first two need a relay and two replicas in each of two remote sites, a primary and a load generator. The third begins with the same size, and grows only if the trend leaves it open.

## Method

Virtual machines joined by tunnels that use their own cores, with 2 ms of round trip inside a site. PostgreSQL 18.6, TLS everywhere but to the primary, stores on disk. Region b is 80 ms from the primary's, and region c 150 ms, with 0.1% loss each way.
The load generator had no delay to any region, so lag includes the link once. **Wakeups and page faults are very slow on these machines:** several reported 3 to 5 of their 8 cores as stolen under this load, and none under a pure CPU load.
So rates are lower bounds, and every figure is one run. Lag is p50 / p99 / maximum in ms. Every run that ended compared equal checksums, and no client saw a wrong answer.

## Links, a partition and power loss

Five replicas with 6 cores, 2M shipments, 200 Mbit/s, and packets of 1,500 bytes. [Five faults showed](../relay/long-links.md), and are fixed.

| Run | The primary's region | b | c |
|---|---|---|---|
| 40,000 bookings/s and a rebill, BBR | 60 / 152 / 283 | 196 / 1,439 / 1,579 | 170 / 552 / 792 |
| 20,000 bookings/s; b is cut off for 20 s | 16 / 63 / 178 | Fresh 5 s after the link's return | 93 / 385 / 568 |

The first row's peak in b lasted about 7 s during the rebill, and was not explained. A relay received 178 MB for two replicas, and sent 355.

While b was cut off, its router answered for 2 s and then refused every read with `72000`. It answered again as soon as the link returned, from the other regions.

| Power loss | Outcome |
|---|---|
| 4 of a replica and 1 of a following relay, during three rebills at 20,000 bookings/s | No seed. The longest refusal at a replica was 14.3 s. 400 clients of a router had **no error** in 330,000 reads; the slowest took 3.0 s. |
| 2 during a logical seed from the primary, and 1 of its relay | It continued on later snapshots, and its four large tables equalled the primary's. |
| 1 during a clone | It resumed, and received 981 of 1,215 MB. |

Whether a rebill's saved segments were used was not recorded.

## 50 replicas and 60,000 clients

18, 16 and 16 replicas, of which 46 had 4 cores, with one following relay and three routers in each region. Ten machines ran 6,000 clients each. Links had 1 Gbit/s.

46 empty replicas that started together served 5M shipments after 18 s in the primary's region, 74 s in b and 122 s in c. **Nine seeded from the primary across a link**, because the first relay had no replicas of its own to offer.
A region's replicas now wait for a first logical seed too; that was not run again at this size.

| Offered | Outcome |
|---|---|
| 40,000 bookings/s (37,297 reached) and 240,000 reads/s | Most reads timed out. The median replica's p99 was 0.5 s with 8 cores, and 1.0 to 1.5 s with 4. The worst refused for 26 s. |
| 20,000 bookings/s and 50,000 reads/s | The same collapse. The median replica's p99 was 0.3 to 0.5 s, of which the primary's commit took 0.1. |

**Both runs measured a bug**, [the routers' churn of connections](../../bugs/router/connection-churn.md), and the replicas' CPUs went to new backends. Looking for it at this size was a mistake: one region showed it as well.

## One region, after that fix

16 replicas, 3 routers and 3 client machines, all with 4 cores, and 18,000 clients, who logged in within 18 s. A router had 460 MB.

| Offered | Reads: p50; p99; p99.9; slowest, in ms | Errors |
|---|---|---|
| 15,000 reads/s, before the fix, without writes, on 15 replicas | 77 to 155; 3,000; 4,600; 9,013 | 0 |
| 15,000 reads/s and 20,000 bookings/s. Two replicas' machines are destroyed, and one is replaced. | 6 to 7; 38 to 68; 113 to 210; 1,066 | **0** of 1.5M |
| 48,000 reads/s without writes | The routers' machines are saturated, with a p50 of 2 s. | 1,096 reads were never sent. |

A destroyed machine cost its reads about 0.4 s. The replacement cloned a peer in 8 s. The slowest reads came later, about when the benchmark began its checksums. Lag was 28 / 191 / 526.

**The target of 1M reads a second was not run.** Here a router needs about 125 µs for a read, and its tunnel more, so it would take 125 cores of routers. Whether replicas and routers scale linearly up to that is not shown.

## After pools were shared among addresses

Do 50 replicas now carry 60,000 clients from more machines than a pool has connections, and does the read rate grow linearly with the routers? The replicas of the [trace](time-on-separate-machines.md) get routers and clients in steps.

One region, 50 replicas, 32 routers and 20 client machines, all with 4 cores. TLS on both sides of a router, `--pool-size 16`, and every client machine connected to every router, so each pool saw 20 addresses.
60,000 clients logged in within 17 to 23 s. Latency counts from a read's scheduled time, and is that of the median client machine, with the worst in parentheses. One run each; no answer was wrong.

| Offered | p50; p99; p99.9; slowest, in ms | Errors |
|---|---|---|
| 40,000 reads/s from 7,500 clients on 4 routers, no writes | 17; 331; 472; 652 (45; 504; 765; 964) | 0 |
| 100,000 reads/s from 60,000 clients, no writes | 11; 406; 900; 1,703 (57; 874; 1,155; 2,572) | 0 |
| 220,000 reads/s, no writes | 29; **1,167; 4,724; 9,073** (356; 11,966; 14,528; 17,281) | 2,575 of 4.4M were never sent, because their clients were behind |
| 60,000 reads/s, 40,000 bookings/s and a 5M-row rebill. Two replicas' machines are destroyed during it. | 13; 225; 470; 1,167 (35; 291; 522; 4,286) | **0** of 4.2M |

In the last run the replicas had 0.6 idle cores on average. The median replica's lag was 0.7 s at p99, and the worst of the 47 that were probed refused reads for 39 s.

**The rate did not grow linearly:** four routers carried 10,000 reads a second each, and 32 were past their limit at 6,900 each. At that rate a router's process used 0.7 cores (100 µs a read, with 1,000 probes a second),
and its machine 1.9, beside 0.7 that the host withheld. A replica's Go process used 0.66 cores for 4,400 reads a second, and its machine 2.8. The rest of each machine's time is the store's and the tunnels', which this run did not separate.
The hosts withheld over 2 cores from several machines of each role, and their clients have the worst latencies. Routers also dropped replicas for a moment that had not answered a probe within 350 ms.

**1M reads a second were not reached.** At 100 µs they need 100 cores in router processes, and at 150 µs 150 in gateways, which is 3 on each of 50 replicas, before the stores' time. So the target needs replicas with about 16 cores.
Every router probes every replica 20 times a second, so that cost grows with the product of the two numbers.
