# Tests failed when the machine paused

**Found by** developers (models): two chaos tests failed at a load average of 147, and the rest in repeated runs in which processes were stopped for up to 5 s, or by reading.

**Symptoms and causes.**
- The chaos tests counted against P3 and P5 the time in which the machine ran nothing of theirs.
- `TestReadersNeverSeeHalfOfAChange` lost a session whose backend was stopped for 0.78 s. The gateway terminates an interrupted session after 500 ms.
- The benchmark's `reads` scenario was refused at a staleness of 3 s. Seven other tests had such reads, which wait only 1 s by default.
- `TestIdleTimeoutsSpareABusyClient` failed in 1 of 10 runs. A pause above its timeouts of 4 s can fall between the backend's ReadyForQuery and the gateway's next message.
- `TestHAProxy` failed in 1 of 3 runs, with `57P01` during the rolling restart.

**Fix.** In the chaos tests, a probe that uses no node records when it wakes 0.5 s late, which no bound on a duration counts.
Any other delay of 100 ms is reduced by the nodes' own share of the CPUs, and excuses at most half of a period.
Freshness still counts all time, and so does `slipstream-lab chaos`.
The readers' test gives its gateway an interrupt timeout of 30 s, the plain reads have a `wait_timeout` of 1 min with the same staleness bound, and the idle timeouts are 15 s.
`TestHAProxy` is not fixed: it tests the shipped timeouts, and a pause of seconds still fails it.

**Failed attempts.** The first probe excused every delay of 100 ms, without a cap: 81 to 119 s of runs that took 200 s, with about ten runnable processes for each CPU.
A reviewer (a model) planted a repeated stall of 12 s there, and got 17 violations, against 39 when all time counts.
The second excused only pauses and delays of 1 s. Beside two test suites it excused nothing, and a recovery took 59.3 s of its 60 s.
`TestHAProxy` once repeated a read that was refused just after a measured pause. That retry could hide a real refusal, so it was removed.

**Wrong guess.** Stopping a store's processes while its node runs only makes the watchdog continue them, which the tests rightly report.

**Test.** `TestCheckCountsNoHostStall` and `TestHostStallsExcludeTheLoadOfTheNodes`. In one run on two shared CPUs, each replica had a repeated, planted stall of 12 s in which 25 of its threads spun.
That history has 20 stalls above the bound when all time counts, 13 by the present rule, and 7 by the first.
The failures at a load average of 147 were not reproduced, and their logs are lost.

**Cost.** A node that saturates the disk can at most double a bound. The chaos tests still need enough CPU for their load:
beside two test suites and that planted run on eight CPUs, a replica stayed stale for 197 s, which fails under each rule.

## A kill that raced with the store's shutdown

`TestCopyOfKeylessTableResumesUnlessItIsWritten` failed once on two cores, while another program saturated the disk: after a crash at `after-range`, the copy began again without a word about resuming.
A range commits asynchronously. The replica's death begins a fast shutdown of its store, which writes the WAL, and the test killed the store meanwhile. Normally the shutdown is first; the log suggests that it was not here, and that was not reproduced.
Losing one range is within the promise, so the test now waits for that shutdown. Its second crash still kills the store.
