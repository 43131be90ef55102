# A store that did not start was deleted before a seed was possible

The [journal](misconfiguration-deleted-store.md) admitted it: a fault of the environment whose message is not listed, and which spares an empty store, counted as damage.

**Fix.** No list can name all such faults, so the inference now has the fallback of a lost history: the store stays, and its start is retried, until a relay streams and a seed can replace it.
What is deleted can then be rebuilt. A replica also stops reporting its durable position as soon as it suspects damage.

**Open.** With a source at hand, such a fault still costs a seed. And between a restart and the detection, `durable_lsn` is the earlier one. Reporting zero until the check was the behavior of an earlier release,
and looked like a loss after every restart. The replica serves nothing in that time, and its seed has to reach that position, so no commit is skipped.

**Test.** `TestStoreThatCannotStartStaysUntilASeedIsPossible`.
