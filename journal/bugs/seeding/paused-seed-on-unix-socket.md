# A paused seed on a Unix socket kept its snapshot and its locks

**Found by** the independent tests of 4bb018a: `paused-seed-over-unix-socket-blocks-primary`. `ALTER TABLE` waited without a limit.

**Cause.** Only `tcp_user_timeout` ended a backend that was blocked in a send, and a Unix socket ignores it.

**Fix.** Each relay terminates Slipstream's sessions on Unix sockets that have waited in `ClientWrite` for 30 s, with the same statement and the same progress of `COPY`. That covers replicas of earlier releases, and another relay's sessions.

**Rejected, by reading.** `statement_timeout`: a blocked send reacts only to termination. A watchdog session for each scan would need a further connection and snapshot.

**Test.** `TestOnlyOwnStalledSendersAreTerminated`.

**What remains.** It takes a running relay, and the default `application_name`.
