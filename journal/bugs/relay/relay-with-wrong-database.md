# One start of a relay with the wrong database made replicas seed

**Found by** an independent tester (a model). The DSN lacked `dbname` once. The relay set up the database `postgres`, and deleted its log and its slot.

**Cause.** Another database counted as a lost history.

**Fix.** `relay.json` has the database's name. A relay refuses another name while the server still has the log's database under the old one.
Comparing OIDs alone would also have refused a restored database that is renamed into place.

**Test.** `TestRelayKeepsItsLogBesideAnotherDatabase`.

**Cost.** One more connection at each reconnection. Moving a relay to another database of the same server needs an empty data directory.
