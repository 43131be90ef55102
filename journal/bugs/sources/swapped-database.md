# A relay kept decoding a database whose name another had taken

**Found by** an independent tester (a model), who swapped the names of two databases that both had an intact set-up. Replicas stayed stale until the relay was restarted.

**Cause.** A rename does not end the wal source's physical connection, which filters by the old database's OID. Heartbeats reconnect by name, so they went to the other database. The OIDs were compared only when the source reconnected.

**Fix.** Each poll compares them, and stops the source if they differ. The relay then starts a new log, and replicas seed, as on pgoutput.

**Cost.** One more small query for each poll.

**Test.** `TestNodesFollowADatabaseThatTakesTheName` fails on the wal source without the fix.
