# A relay that had been down followed the former of two primaries

**Found by** the independent tests of 4bb018a: `known-relay-follows-former-primary-of-equal-timeline`.

**How it showed.** The primary moved to a disk copy while the relay was down, and the former one booted again. Replicas served it as fresh.

**Cause.** Nothing orders two hosts of one timeline number, and the relay took the one that it knew.

**Fix.** Before each new run the relay asks all listed hosts. If two are primaries, and it has not seen one replace the other, it waits and names both. If the successor does not answer then, [nothing can tell](../../decisions/relay/histories.md#what-has-no-fix).

**Test.** `TestRelayDoesNotReturnToAFormerPrimaryOfTheSameTimeline`.
