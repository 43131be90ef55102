# Tests failed when the machine paused

**Found by** developers (models): two chaos tests failed at a load average of 147, and the rest in repeated runs in which random processes were stopped for up to 2.5 s, or by reading.

**Symptoms and causes.**
- The chaos tests counted against P3 and P5 the time in which the machine ran nothing of theirs.
- `TestReadersNeverSeeHalfOfAChange` lost a session whose backend was stopped for 0.78 s. The gateway terminates an interrupted session after 500 ms.
- The benchmark's `reads` scenario was refused at a staleness of 3 s. Seven other tests had such reads, which wait only 1 s by default.

**Fix.** In the chaos tests, a probe that uses no node records its own delays of at least 100 ms, and no bound on a duration counts them. Freshness still counts all time, and so does `slipstream-lab chaos`.
The readers' test gives its gateway an interrupt timeout of 30 s, and the plain reads have a `wait_timeout` of 1 min with the same staleness bound.

**Wrong guess.** Stopping a store's processes as well only made the watchdog continue them, which the tests rightly report.

**Test.** `TestCheckCountsNoHostStall`. The failures at a load average of 147 were not reproduced, and their logs are lost.

**Cost.** An overloaded machine judges less: with about ten runnable processes for each CPU, the probe excused 81 to 119 s of runs that took 200 s.
Load that a node causes itself can be excused too.
A reviewer (a model) planted a repeated stall of 12 s on an overloaded machine. The test still failed, but with 17 violations, against 39 when all time counts.
