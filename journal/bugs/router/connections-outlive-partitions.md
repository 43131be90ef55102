# The router's connections outlived a partition

**Found by** the independent tests of 4bb018a: `router-partition-exhausts-connections-of-primary`, `row-lock-outlives-routed-session-after-partition`,
`routed-request-hangs-when-primary-vanishes` and `routed-read-hangs-after-firewall-forgets-connections`.

**How it showed.** After 25 s of packet loss the primary kept the router's 50 backends, with their row locks, and refused other logins.
A request that was sent into a partition had no answer after 60 s.

**Cause.** Only the router's end had keepalives, and keepalives do not run while data is unacknowledged.

**Fix.** Each login on the primary passes `tcp_keepalives_*` as startup parameters, which survive `RESET ALL` and are not exported with a session's settings.
Package `tcpmonitor` resets a connection to the primary or a replica after 15 s without an acknowledgment. The reset discards the unsent request, so a `COMMIT` cannot arrive after its client has got `08007`.

**Considered and dropped: `TCP_USER_TIMEOUT` on both ends,** as relays have it. Linux also applies it while the peer answers every probe with a zero window.
On the router it would end a `COPY FROM` that waits 15 s for a lock, and on the primary a result whose client pauses. A direct session survives both.
So the router reads `TCP_INFO` every 1.5 s instead. The primary has no such means: a backend whose response is unacknowledged ends at its first retransmission after the partition,
or after about 15 minutes if the router never returns, as it does for any client.

**Tests.** `internal/tcpmonitor`, which drops packets with a socket filter, and `TestLoginsOnThePrimary`.
