# Nodes returned to a former primary

An independent tester (a model) started the old primary again after a failover and restarted the relay. The relay took the first host that was
not in recovery and discarded its log. The replica seeded from that host, and served 100 of 1,001 rows at `max_staleness = 0`.
A standby that was promoted beside a running primary was ignored for good.

**Cause.** The choice of a host ignored timelines, and an earlier timeline counted as a lost history like any other.

**Fix.** Each node keeps the latest timeline of each system in `timeline.json`, and every connection to a primary or relay on an earlier one counts as unavailable.
A process asks all hosts at its first connection. Before each heartbeat a relay asks the listed standbys whether they have been promoted, so a heartbeat of a
former primary proves no freshness. A check once a second would have left a window for `min_lsn`.

**Considered and dropped.** Accepting an earlier timeline at the address that had the later one. It would follow a restore of an old disk copy by itself,
but also a virtual address that returns to the former primary.

**Tests.** `TestNodesLeaveARunningFormerPrimaryAndNeverReturn`, `TestRelayOfAFormerPrimaryCausesNoSeed`.

**Cost.** One more connection for each listed host. Each heartbeat waits for a round trip to the standbys, and 250 ms once when one falls silent.
A silent host delays a process's first connection by 1 s. A deliberate return to an earlier timeline needs empty data directories.
Between two primaries on the same timeline number, a node prefers the one that it used last (`TestTimelineAndLastPrimarySurviveARestart`), which [was not enough](former-primary-on-equal-timeline.md).
A promotion of a host that the relay cannot reach is noticed only when it answers again (`TestUnreachablePromotedHostIsNoticed`).
No fix exists: the relay receives the same messages as with a standby that is merely down, so a refusal would turn each standby's maintenance into an outage of all replicas.
