# A store that hung asleep or refused connections was never restarted

**Found by** an independent tester (a model).

**Symptom.** A startup process that hung asleep kept a replica down for good. With a sleeping postmaster, or without the socket's file, no client could connect, while apply continued and `/readyz` succeeded.

**Cause.** Outside apply, the watchdog looked only for processes that the kernel shows as stopped, traced or frozen. Readiness meant only freshness, which needs no new connection.

**Fix.** `watchdog.GuardRequest` limits the time for which the processes behind one request may be idle. It guards the server's start, each flush, and a probe that connects and logs in once per second.
A stalled start is repeated with twice the timeout, and never counts as damage. After three refused probes the store restarts, with a new socket directory. If the machine is the cause, the replica is `failed` and not ready instead.

**Failed attempts.** The guard first counted its caller's goroutines as work, as apply's does. `Server.Start` polls, and the hang stayed undetected. Restarting only apply after a stalled flush did not remove the blocker.

**Tests.** `TestReplicaRecoversFromAnUnresponsiveStoreWithoutASeed`, `TestReplicaIsNotReadyWhileItsStoreRefusesLogins` and `TestStalledFlushDoesNotStopTheDurablePosition`. A FIFO in place of a file makes a process sleep.

**Cost.** Two short-lived processes of the store per second. With other jobs on the same three CPUs, the hung startup process cost 7 s and the hung postmaster 12 s, recovery included.

**Open.** A session of a seed or a table copy, or a background process that nothing waits for, is still not detected if it hangs asleep. A hang during redo still repeats the redo.
