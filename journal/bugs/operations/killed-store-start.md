# Two kills during its start deleted an intact store

Found by an independent tester (a model), who killed the postmaster of a store and of its next two starts, as the OOM killer can. The replica discarded the store.

The supervisor took two failed starts, beside an empty store that starts, for damage. `Server.Start` dropped the exit status.
Two kills of `initdb` or of an empty store likewise counted as a configuration error, which ends the replica.

`Start` and `Initialize` now return `ErrInterrupted` if the exit status or the output of that attempt shows a termination signal, for the postmaster or a child.
The supervisor retries such a failure without limit. Signals that a process raises itself, such as SIGABRT, still count as evidence.

Test: `TestKillsDuringTheStartOfAStoreCauseNoSeed`. Cost: a store whose recovery is killed every time is never replaced by a seed.
