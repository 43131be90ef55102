# A terminated session kept its connection

Found by an independent tester (a model). After `pg_terminate_backend` or an idle timeout, the client was not told, and still counted against the limits. `client_connection_check_interval` had no effect.

**Cause.** A session waits for one of its two sockets at a time.

**Fix.** The gateway's monitor polls the other socket every 250 ms. It checks the client's only if that setting is not 0, because a client may close its sending side and still read.

**Test.** `TestClosedSocketEndsTheSession`.

**Cost.** Four system calls a second for each session.
