# Users' event triggers ran inside set-up

**Found by** an independent tester (a model). A DDL audit trigger with an unqualified table name failed the set-up of an upgraded relay, and `teardown`. That relay passed `/readyz` and wrote no heartbeat.
Other triggers gave Slipstream's tables and functions to an ordinary role, or added row triggers to them.

**Causes.** Set-up suppressed no trigger. A relay gave up its set-up after any error but a lock conflict or an outage, and then counted as ready.

**Fix.** Set-up and `teardown` run with `session_replication_role = replica`, and disable the triggers with `ENABLE ALWAYS` or `REPLICA` within their transaction.
Set-up takes back objects of other ordinary roles, and drops foreign triggers, that an earlier release has recorded as correct. A relay repeats a failed set-up every 10 s, and is not ready until that or a heartbeat succeeds.

**Surprise.** The start trigger took set-up's own text for a `DETACH ... CONCURRENTLY`, whose pending trigger event failed a later `ALTER TABLE`. It now ignores Slipstream's commands.

**Tests.** `TestUserEventTriggersDisturbNoCommandOfCapture` and `TestSetupUndoesWhatAUserEventTriggerDidToAnEarlierOne` failed without the fix. `TestSetupIsRepeatedAfterAnyError` covers the relay.

**Cost.** A DDL audit no longer records set-up. Where a managed service reserves that setting, ordinary triggers still fire.
