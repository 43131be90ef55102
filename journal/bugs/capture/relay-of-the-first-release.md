# A rolling upgrade from d656498 lost a password change

Found by the independent tests of 4bb018a: `maintenance/password-change-between-relay-upgrades-is-lost`. The changelog said to stop all nodes, but nothing checked that.

**Cause.** Once a new relay had upgraded the set-up, a relay of that release went on logging changes of roles without their passwords.

**Fix.** While the set-up is that release's and one of its relays streams, a new relay neither streams nor upgrades anything, and `status` and `preflight` say why.
The script expects the new relay to become ready beside the old one, so it now ends as a failure of its harness, with that message in the log.

**Rejected.** A check inside set-up: a restarted relay streams before its set-up, so its own slot would have blocked it.

**Test.** `TestRelayOfTheFirstReleaseIsRejectedWhileItRuns`.
