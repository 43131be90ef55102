# Moving a privilege to a group denied it for a moment

Found by an independent tester (a model). One transaction granted a group to a role, granted `SELECT` to the group and revoked it from
the role. The role's reads got 42501, which the primary never gives: 276 in ten such commits.

Apply commits the `REVOKE` at once, but the membership arrives only with the relay's next capture. Meanwhile publication is
suspended, and the older snapshot is read under the newest catalog.

During a suspension the gateway now treats 42501 as a conflict: a first query runs again on the next snapshot, and a later one gets 40001.

Test: `TestPrivilegeErrorWaitsForTheRestOfItsCommit`. Cost: a justified 42501 is delayed by a suspension too, or becomes 40001.
