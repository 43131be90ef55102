# Restoring a statement took the snapshot before a LOCK

**Found by** the author of lazily restored statements, by reading. The tester of that change reproduced it with libpq. 4bb018a was not affected.

**How it showed.** After `BEGIN ISOLATION LEVEL REPEATABLE READ`, the query `LOCK t; EXECUTE x` waited for a writer and then returned 1 instead of 11, without that writer's row.
A pipeline of `LOCK` and a `DO` block with dynamic SQL had the same cause.

**Cause.** No message can go inside a Query, so the router prepared `x` before it, in a savepoint. Analysis takes the transaction's snapshot, and no savepoint undoes that.

**Fix.** In an open block, the router splits such a Query after its leading commands that take no snapshot, if those include `LOCK` or `SET TRANSACTION`. That costs one round trip.
Splitting after every `SET` would also move ParameterStatus messages, which is why it does not. A pipeline with one of the two commands gets no restoration in advance:
its own `EXECUTE` is restored in place, and only a dynamic one can get an error.

**Test.** `TestRequestsOnThePrimary` (snapshot after LOCK).
