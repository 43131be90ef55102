# Tests that failed now and then

Independent testers (models) listed six, after two submissions had failed in CI.

| Test | Cause | Fix |
|---|---|---|
| Any that starts a server | `pgtest` released a port before its server bound it, and during restarts. Another test process took it. | It uses the cluster's reservations across processes, now in `internal/loopback`. `TestAllocatorRefusesPortsInUse` shows them. |
| `TestSeedUsesPeerThatReturnsDuringTheWaitForThePrimary` | The killed replica's store still wrote to the directory that the test deleted. | The test kills the store first. |
| `TestOracleMatchesPrimaryAcrossCrashes` | It waited for 6,000 transactions, and then asserted jobs, an abort and a rebill. | It waits for those too, with the same thresholds. |
| `TestLoginRulesFollowThePrimary` | Its helper waited for a marker setting. The store loads settings before it commits the transaction that has the login rules. | The helper then reads with `max_staleness = 0`. The guess about `CONNECTION LIMIT 1` was wrong: a lingering connection only supports the expected refusal. |
| `TestShadowTables` | It failed only in a build with a cutoff for overloaded replicas, with "tables had to catch up". | That build was discarded. Without it the test passed 3 of 3 runs with the race detector on one shared core. |
| `TestWatchdogJudgesSuspendedProcess` | Suspected by reading. It runs on `synctest`'s virtual clock, so the machine's speed has no effect. | None. It passed 300 of 300 runs. |

A seventh showed in a CI run: the tests of `internal/apply` crashed inside the race detector, and did so again in 3 of 76 runs on 32 threads.
Go's runtime gives all timers of a `synctest` bubble one detector context, and two threads can use it at once. With the detector, that package now runs on one thread, where it still finds races.
CI runs it a second time on all CPUs without the detector. Avoiding tickers was rejected, because any channel timer that has expired takes that path.

`TestTableCopyNeverWritesTheTableThatTakesItsName` began to fail when two copies could run at once: it waited for the session name of only the first.
`TestLoadedTableHasRoomUntilItGrows` failed once on busy CPUs. By reading, a stream that no worker has begun by its commit counts as no load, so the test now waits for the worker. A periodic review could also forget a load before it was handled.
`TestUnexpectedSeedFailsRun` deleted rows on a store under load, and apply once terminated that session as a blocker. The test now pauses the replica for the delete.
`TestLaggingReplicaReleasesTheSnapshotOfACopy` failed once because its paused relay still sent a commit, as the logs' times show. `SIGSTOP` takes effect only when the receiving thread runs, so `Node.Signal` now waits for that, in every test.

The first four causes were found by reading, and the failures were not provoked again. The fixes cost nothing in the product.

**`TestRandomWorkloadEqualsPgoutputAndTables`** failed once because its oracle did: PostgreSQL 18's walsender raised `could not open relation with OID`, also without streaming.
Two runs with the same seed passed, as the interleaving differs. After that one error the test now compares the commits before it with pgoutput, and all of them with the logged layouts, the final tables and the other decoders.

**`TestWordThatIsNoCommandAllowsRepetition`** failed twice under load: it expected `72000` and got an answer. A periodic heartbeat between the statement's arrival and its lease
meets `max_staleness = 0`, so the answer was right. The test now stops the heartbeats first.

**Two episodes of the differential test** failed in one CI run with `address already in use`, for a port that was reserved for them. The allocator had probed the port with a listener and closed it.
A child process that another test forked meanwhile held a copy of that listener until its exec. A server starts milliseconds later and had never noticed; this test listened again at once.
`TestAllocatedPortIsFreeWhileProcessesStart` failed 20 of 20 runs with that probe. The probe now binds without listening, which conflicts with no later `SO_REUSEADDR` socket, and the test passed 100 of 100.
The episode's own listener, from before the allocator's reservations, is deleted. The first guess, another package's test taking the port, was wrong: the reservation excludes that.

**Three tests of the WAL decoder** lost their replication connections in the same second. All three servers' logs had the same gap of 22 s, although one of the tests took 3 s by the monotonic clock:
the virtual machine had been paused, and `wal_sender_timeout` goes by the wall clock. A relay reconnects after that; these tests treat the end of a source as a failure, and are unchanged.
Another such pause failed `TestDeferredSchemaChanges`: the relay's reconnection ended the deferral, as a change of log does, and the leader then waited for the queue that the test was holding.

**`TestReadsContinueDuringRoleChanges`** timed out on a slow host. Its writers outpace a busy replica, and kept running through three reads, so each read's wait multiplied the next one's backlog.
A series for each read was less strict, because no read came late in a series. There is now one series again, in which a read waits at most 2 s for the previous one,
and the timeout starts when the store has the reads' rows. It fails with a relay that locks the catalogs only in a series' first 500 ms.
Throttling the writers was rejected: their pause lets any capture succeed. The replica had also [become slower](../access/continuous-role-changes.md).

**`TestIndexBuildDoesNotStallApply`** waited to see a build that an old reader held. Builds no longer wait for readers, so it passed only by catching one of 66 ms. Holding it with one writer's lock covered only its first phase.
The test now holds a build in each of the three phases that can wait, the last one with a lock on the index's row in `pg_index`, and applies rows and DDL in each.

**`TestRotatedSecretsNeedNoRestart`** failed on both sources in a CI run beside other load. After it had changed the password, it compared the tables with the earlier one,
which works only until the replica applies that change. It now waits for the row with the new password.

**A search for further races** ran the newest tests oversubscribed on four CPUs, and then again while random processes were stopped for 50 to 450 ms. Only the second method found one:
[a race of `resync`](../seeding/resync-beside-index-build.md). It also fails any test that expects no action of the watchdog, which continues stopped processes, so those failures are no evidence.
Reading found two more. `TestIndexSettingsChangeWithoutARestart` read an index's failure before its job had to have run, and `TestStatusReportsASaturatedWALSender` read a sample that can lack the walsender. Both now wait.
