# A read after a write was refused at once after a restart

**Found by** the independent tests of 4bb018a: `read-after-write-is-refused-at-once-after-restart`.

**How it showed.** After an outage of 7 s, a session wrote and then got `72000` without any wait.

**Cause.** The gateway skips a wait once heartbeats have long been missing, although the write showed that the primary was back.

**Fix.** It never skips the wait for a write that is younger than that wait's timeout.

**Test.** `TestReadWaitsForAWriteAfterAnOutage`.
