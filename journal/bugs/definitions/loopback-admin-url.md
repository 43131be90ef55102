# Commands skipped remote replicas with the default admin address

**Found by** an independent tester (a model), in two network namespaces. `status`, `verify` and `default-staleness` reached only the local replica through a relay's URL, and exited with 0.

**Cause.** Every replica reported `http://127.0.0.1:7433`, and equal URLs were merged.

**Fix.** The relay replaces the loopback host of another machine's subscriber by that machine's address, and a command does so for the subscribers on a remote relay's machine.
Such a replica is reported as unreachable. If the address is the command's own and refuses the connection, the command tries loopback.

**Tests.** `TestLoopbackAdminURLsOfTwoMachinesDiffer` and `TestLoopbackFollowerIsOnTheMachineOfItsRelay`. Only the tester's script covers the attempt on loopback.

**Cost.** None. Replicas behind one proxy or address translation still look like one machine.
