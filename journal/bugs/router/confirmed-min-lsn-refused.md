# A confirmed `min_lsn` was refused during an outage

**Found by** the independent tests of 4bb018a: `confirmed-min-lsn-is-refused-during-outage`.

**How it showed.** A session that had read under its `min_lsn` got `72000` from its first change of connection on, despite `--outage-staleness`.

**Cause.** Each attach, and the router's `SET` that restores the value, counted as a new assignment, which needs a new heartbeat.

**Fix.** The router sends the time since the client last changed any setting. A heartbeat since then confirms the value, on any replica.
Sending the confirmed value instead would have passed an equal value of another timeline.

**Test.** `TestConfirmedMinLSNSurvivesAChangeOfConnection`.
