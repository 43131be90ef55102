# Commits after a change of an event trigger were visible

**Found by** [earlier work](../../decisions/capture/fail-closed.md), which documented it. Reproduced on pgoutput: one transaction disabled the event triggers, revoked a privilege and inserted a row, which the revoked role then read on a replica.

**Cause.** No event trigger sees a change of an event trigger, so only the next heartbeat stopped the source.

**Fix.** The check that pgoutput's commits wait for now also hashes the row versions of Slipstream's event triggers, so replicas suspend their snapshots from that commit on.
The capture that would resume them first compares set-up's objects, on both sources, and stops the source instead.

**Test.** `TestCommitAfterADisabledEventTriggerStaysInvisible` fails without the fix.

**Cost.** One more query precedes each capture of undescribed commits. That was not timed.
