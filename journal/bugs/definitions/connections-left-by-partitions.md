# Network outages used up the primary's connections

**Found by** an independent tester (a model). Each outage of 25 s left four backends of a relay on the primary, and the fourth exhausted `max_connections = 20`.

**Cause.** The relay abandons a socket after 12 to 15 s, so the primary never receives its close. By default it probes an idle connection after two hours. Only scans had shorter settings.

**Fix.** Every connection to the primary sets the server's keepalive to end it after 20 s of silence. Ordinary ones also end after 30 s of unacknowledged data.

**Test.** `TestPrimaryProbesEveryConnection` reads the socket's option. Only the tester's script drops packets, in network namespaces.

**Cost.** One probe every 5 s on an idle connection.
