# A router read from a former primary's replica, and from another installation

**Found by** the independent tests of 4bb018a: `router-reads-former-primary-after-writing-to-successor` and `router-reads-replica-of-other-installation`.

**How it showed.** 8 of 20 new sessions lacked a write that the router had sent to the successor. A foreign replica on a known address answered from its own database.

**Cause.** Replicas were ranked by staleness, and their history was compared only with a session's own position.

**Fix.** A replica on an earlier timeline, or with another database than the relays', is out of service. Its pinned sessions end if it still receives heartbeats 2 s later.

**Test.** `TestFormerPrimaryThatKeepsRunning`, `TestRouterIgnoresAReplicaOfAnotherInstallation`.
