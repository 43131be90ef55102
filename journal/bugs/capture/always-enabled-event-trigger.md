# An event trigger with ENABLE ALWAYS failed capture's ALTER PUBLICATION

**Found by** an independent tester (a model). The trigger's function used an unqualified name. A new table caused a seed, and a table that lost its key stayed published, so its updates failed.

**Cause.** `session_replication_role` does not suppress such a trigger, so it ran under capture's `search_path`.

**Fix.** From PostgreSQL 17, capture's commands on publications run with `event_triggers = off`. Otherwise a command that has failed is repeated with those triggers disabled within the transaction.

**Rejected.** Running the trigger under the user's `search_path` would let that user choose what a superuser executes.

**Test.** `TestUserEventTriggersDisturbNoCommandOfCapture`.

**Cost.** Before 17, only one open transaction at a time can disable the trigger. By reading, another one's new table then waits for a relay.
