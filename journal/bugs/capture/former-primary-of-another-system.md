# Nodes returned to a former primary after a dump was restored elsewhere

**Found by** an independent tester (a model). A dump was restored on the DSN's second host, and the former primary booted again. During a 3 s restart of its successor, the nodes went back, seeded, and served the old data as fresh.

**Cause.** A relay forgot the [hosts that it had left](../relay/former-primary-on-equal-timeline.md) when the system id changed, and timelines order no two systems.

**Fix.** It keeps a former host of another system and address, and rejects each connection to that system, except at the address that it follows.

**A failed attempt.** Keeping the host was not enough: the rejection followed only a source's error, and another system is noticed before the source runs.
The next version rejected only that host and timeline. A second tester recovered the former primary on a new timeline, and the nodes went back (`TestEveryHostOfAFormerSystemIsRejected`).

**Test.** `TestRelayDoesNotReturnToAFormerPrimaryOfAnotherSystem` failed on both sources.

**Cost.** Going back on purpose needs an edit of the DSN. A relay still follows a listed system that it has never seen, because that is how it finds the restored dump.
