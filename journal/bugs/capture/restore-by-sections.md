# A restore by sections failed

An independent tester (a model) restored a dump with `--section` in three runs, beside a relay. The last run failed on Slipstream's objects, and with `--exit-on-error` left the user's materialized view empty.

**Cause.** Between two runs no restore is visible, so the relay repaired the objects, and created the keys, triggers and publication that the last section creates.

**Fix.** When a restore adds a constraint that one of Slipstream's tables has already, the event trigger drops all that the section is about to create. The relay repairs afterwards.

**Test.** `TestRestoresSucceedAndReachReplicas`.

**Cost.** Replicas seed after each of the two repairs.

**With `--jobs`**, another tester (a model) found that the section can begin with a trigger or a publication. Those statements now do the same. Each job first drops the event triggers, so only one job drops anything.
It retries its locks, which other jobs' captures hold. `TestParallelRestoreCanBeginWithAnyObject` fails without that fix.
