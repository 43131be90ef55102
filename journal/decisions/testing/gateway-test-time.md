# The gateway tests' time, and the delay of a revocation

The package took 217 s under `-race` on two contended cores. Three causes: an `initdb` per test, SCRAM's 4,096 iterations
in the instrumented client at each of several hundred logins, and a failure description that quoted an 8 MiB argument on
every call. Tests now take servers from a pool and recreate the database and roles. One shared server would not work:
tests change roles, kill the store and read `pg_stat_activity`.

Run at the same time on two cores each of a busy machine: 100 s (85 s of CPU) before, 34 s (31 s of CPU) after. The pool
alone gave 60 s of CPU.

`TestBarrierEndsOlderReaders` failed in both runs of the old version. Its function that ignores cancellation did get
cancelled, presumably by a second signal outside its one exception block. It now nests eight; the assertion is unchanged.

`TestRevocationOnThePrimaryEndsAccess`, one run under `-race`: 0.14 s for a table privilege, and 0.7 to 1.2 s for
memberships, `NOLOGIN`, `VALID UNTIL` and `DROP ROLE`, which the relay polls each second. The goal is 5 s.
