# A router kept replacing its connections

Found on [separate machines](../../decisions/benchmarks/three-regions.md): 18,000 clients from three addresses sent only 15,000 reads a second through three routers, and got a p99 of 3 s. Beside writes, most reads timed out, and it never recovered.

The first guesses were the machines, which showed much CPU steal, and Go's collector. Two such runs were wasted before a goroutine dump showed the cause: **about 600 of a router's 800 slots were opening a connection**, and 100 ran a query.

Each client address has its own pool. A client whose pool had no idle connection closed another pool's and opened its own. Opening takes 100 times as long as a point query, so the slots in use shrank, more clients
missed, and the replicas spent their time on new backends. Every benchmark on one machine had had one pool.

| Simulated: 3 pools, 50 slots, 2,000 requests/s, one pause of 1 s | Unfinished after 10 s | Connections opened |
|---|---|---|
| Replace whenever a client misses | 16,778 | 2,200 |
| Replace only while under an eighth of the slots are being opened | 10 | 73 |

`TestPoolsDoNotKeepReplacingEachOthersConnections` is that simulation. A limit on all openings was rejected, because a few slow login triggers would then block a replica's free slots.

The limit brought a bug of its own. A release inspects 64 waiters. If all of them were logins or of other pools, and might not replace, the connection went idle although a later waiter of its pool could use it.
That waiter then advanced only at the rate of the openings. Each pool now has its own queue as well.

**This is no cure for more pools than slots.** Hundreds of application hosts still replaced connections at the limit's rate, until [addresses shared them](../../decisions/router/client-addresses.md).

Slow logins can use up the limit, and then block every replacement. Two changes were measured with 512 pools, 2,000 clients, 3,000 reads/s, and two replicas with 200 slots each, all on five CPUs:

| Build | p50, ms | Slowest, s | Errors in 24,000 reads |
|---|---|---|---|
| Neither, five runs | 167 to 295 | 6.7 to 11.6 | 3 to 53 |
| A client that has waited 250 ms may always replace a connection that has been idle that long | 913; 1,201 | 9.6; 13.5 | 309; 544 |
| **A waiter moves only to a replica that would grant its claim** | 262; 428 | 3.8; 3.7 | 0; 0 |
| Both | 838; 876; 867 | 8.2; 10.3; 9.3 | 64; 178; 101 |

The guess was that an unused connection costs nothing to replace. But the replica's CPUs limit the openings, so more at once only take time from the queries. The blocking therefore remains.
The second change raises the median and halves the maximum, probably because a waiter no longer leaves its position in one queue for the end of another.

The same runs showed two smaller costs. Choosing a replica took time quadratic in their number. And the collector's limit left no room for the stacks of thousands of sessions.
