# `status` called the new primary a ready standby

An independent tester (a model) saw that for about 4 s after a switchover on pgoutput. The fault tests had met it before, and had been changed to ignore it.

**Cause.** The status showed the last round of the slots' synchronization, which runs every 5 to 30 s for a logical slot.

**Fix.** It also uses the [probes of the hosts' roles](former-primary.md), and names a former primary as such. The fault tests again trust any standby that is called ready.

**Test.** `TestPromotedHostIsNoReadyStandby`.

**Cost.** None beyond those probes.
