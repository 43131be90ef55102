# A removed socket stalled a replica whose apply had failed

**Found by** an independent tester (a model). After `rm -r store/socket`, a replica refused every client until it was restarted.

**Cause.** The [probe](../store/unresponsive-store.md) restarts the store after three seconds within one attempt. Once apply had failed, each attempt ended at its first connection.

**Fix.** An attempt that fails for a missing file restarts the store if its socket is missing.

**Test.** `TestReplicaRecoversFromAnUnresponsiveStoreWithoutASeed`.

**Cost.** None.
