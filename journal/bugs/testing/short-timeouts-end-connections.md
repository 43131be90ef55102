# A very short timeout of the database kept nodes from connecting

**Found by** an independent tester (a model), with `ALTER DATABASE ... SET transaction_timeout = 1`.

**Cause.** A session disables its timeouts with `SET`, because a startup parameter hides the server's own value, which replicas follow. A timeout of 1 ms expires before that statement ends.
So do `statement_timeout` and `idle_session_timeout`. The connection that creates a logical slot on a standby did not disable `transaction_timeout` at all.

**Fix.** After two such failures, a connection disables the timeouts with startup parameters.

**Cost.** Such a database needs three attempts for each connection.

**Test.** `TestShortestTimeoutsOfTheDatabaseEndNoConnection` fails without the fix.
