# PREPARE and FETCH from a held cursor took a snapshot

Found by an independent tester (a model). A demand after SQL's `PREPARE` always got 72000 on a healthy replica, and a lag of 3 s
ended an export through a `WITH HOLD` cursor.

Both statements counted as a transaction's first query, although neither reads a snapshot.

They now run in a staging block. `PREPARE` waits for the demand as a Parse does. In the extended protocol that applies only if an
Execute without a row limit arrives with the Bind, because a portal would not outlive the staging block. Otherwise they take a snapshot as before.

Test: `TestPrepareAndHeldCursorsNeedNoSnapshot`. Cost: the store parses such a statement again at its Bind, because SQL can replace a named statement.
