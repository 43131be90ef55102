# A write waited for each silent host in turn

**Found by** the independent tests of 4bb018a: `routed-write-waits-beyond-connect-timeout`.

**How it showed.** With three hosts that dropped packets, "could not use the primary within 5s" came after 12 s.

**Cause.** A login tried the hosts in turn, twice each under `sslmode=prefer`, and did not know its request's deadline.

**Fix.** The hosts are staggered by 250 ms, as those of relays are, and share the deadline. A host that cannot be dialed is not tried again without TLS.

**Test.** `TestLoginsOnThePrimary`.
