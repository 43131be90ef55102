# A replica forgot that its store was wrong

An independent tester (a model) found that a replica with under 64 MiB of free disk served a lost history, or a truncated table, after it had detected the fault.
A restart during the replay of a store in memory had the same effect without a full disk.

**Cause.** The subscription deleted `heartbeat.json` as soon as a relay refused it, before anything recorded the need to seed. The supervisor tested
the free space before any reason to seed, and that branch withdrew nothing.

**Fix.** The heartbeat is deleted only after `seeded.json`, or in a following relay after the log. A lost history, a gap, damage and an undescribed
change precede the test of the free space, withdraw the store, and delete `seeded.json` at once.
The time of the last commit is [in the store itself](../capture/restored-primary.md), and so cannot be forgotten.

**Tests.** `TestRefusalKeepsTheLostHeartbeat`, `TestWrongStoreIsWithdrawnDespiteAFullDisk`.

**Cost.** None.
