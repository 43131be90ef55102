# The removal of the store's directory ended the replica

Found by an independent tester (a model). After `rm -rf` of `store/`, the replica exited with status 2, after which systemd does not restart it.

PostgreSQL's programs reach that directory through a descriptor, which still named the deleted one. So `initdb` failed, which counts as a configuration error.

Before each attempt of the supervisor and before `initdb`, `Server.RestoreDirectory` compares the descriptor with the path. If they differ, it kills the server,
creates the directory and opens it under the same descriptor number. A store on disk then seeds. A store in memory restores its image.

Test: `TestReplicaRecoversFromTheLossOfItsStoreDirectory`. The fix has no cost in normal operation.
