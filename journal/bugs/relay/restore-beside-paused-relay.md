# After a restore, a replica waited for a paused relay

**Found by** `chaos --source wal --standby --relays 3 --following-relays 1 --seed 12001`: a stall of 10.6 s. No release has the bug.

**Cause.** A relay that notices a restored primary starts a new log, and refused earlier positions with `gap`. A gap concerns one relay, so the replica gave its paused second relay up to 30 s.
No relay can continue a history that the primary has lost.

**Fix.** The relay remembers the timeline and end of the log that it discarded, and refuses positions up to that end with `history`. The replica then waits 3 s for the others.

**Rejected.** Refusing every earlier position in that way. A relay that learns of the restore late would make a replica seed that already follows the restored primary through another relay.

**Test.** `TestLogOfARestoredPrimaryIsRefusedAsLostHistory`. Its first version failed once, because it assumed that no heartbeat follows the last commit.

**Cost.** None. A replica that was ahead of the discarded log, or asks after a restart of that relay, still waits up to 30 s.
