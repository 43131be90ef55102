# A test assumed that a lone SET runs on a replica

**Found by** the tester of lazily restored statements, in one run of `TestWrites` under `-race` on an overloaded machine. A second run passed.

**How it showed.** `SET default_transaction_read_only = on` returned a ParameterStatus, which only the primary sends for that parameter.

**Cause**, by reading. A request that reads no data goes to the primary while the replicas are over a second behind the session's write. The preceding subtest cuts the replica from its relay.

**Fix.** The request now includes a query, so it waits for the replica, and the test asserts that it has run there.
