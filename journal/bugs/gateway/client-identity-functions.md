# system_user was NULL, and a SECURITY DEFINER function saw no client addresses

Found by an independent tester (a model), in a comparison with the primary.

The gateway logs in to the store by trust, so `system_user` was NULL. It is now a replaced function that returns the method of the client's host rule and its role.
The first version made `verify` report views and policies with it as different, because the store deparses a plain call; `verify` now accepts that.

`get_client_info` tested the privileges of `session_user`. It now returns a session's details exactly if the built-in function shows them to the current role.

Not attempted, because each needs new fields in the capture: `pg_get_serial_sequence`, the attributes `CREATEDB`, `CREATEROLE` and `REPLICATION`, and the
memberships of built-in roles themselves. `TestKnownDifferencesInCatalogsAndGenericPlans` shows them.

Tests: `TestFunctionsReportTheIdentityOfClients`, `TestNormalizedTextAcceptsReplacedSystemUser`. Cost: each call of `system_user` reads a file, and is parallel restricted.
