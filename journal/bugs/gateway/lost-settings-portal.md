# A portal of SHOW was lost at the first query

Found by an independent tester (a model). A suspended portal of `SHOW ALL` gave `34000` after the transaction's first query.

**Cause.** That query replaces the staging block, and the store's portals end with it.

**Fix.** The gateway binds such a portal again when the client next uses it, and skips the rows already sent.

**Not chosen.** Replaying portals with the settings would need a round trip at each Bind.

**Test.** `TestPortalOfASettingSurvivesTheFirstQuery`.

**Cost.** The remaining rows of `SHOW ALL` have the values at that later time.
