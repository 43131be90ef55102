# An open session could not write after a restart without a relay

**Found by** the independent tests of 4bb018a: `open-session-cannot-write-after-restart-without-relay`.

**How it showed.** Each write got `57P03`, and the session stayed open, so its application's pool kept it.

**Cause.** The router waited for a replica's proof of the session's history at each request, without end.

**Fix.** The session ends with `08007` after `--connect-timeout`. The primary itself cannot give the proof: a cold copy looks like a clean restart.

**Test.** `TestSessionEndsWithoutAProofOfItsHistory`.
