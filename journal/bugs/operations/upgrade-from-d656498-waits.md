# The first relay that is upgraded from d656498 waits for a dump or DDL

**Found by** an independent tester (a model), who upgraded the only relay while `psql` ran a long `CREATE` statement. It is open.

**Symptom.** The relay streamed nothing until that statement had ended, and likewise during a `pg_dump`. No seed followed.

**Cause.** That release has no table `slipstream.installation`, so the relay takes the path of a repair. It waits for a session that looks like a restore, and its set-up needs locks that a dump holds.

**Not attempted.** Streaming before the set-up would need a second check of that release's objects, outside the set-up's transaction. The changelog's upgrade step names the wait instead.
