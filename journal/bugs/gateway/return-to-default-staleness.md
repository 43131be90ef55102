# A transaction that returned to the default staleness read rows of any age

**Found by** the independent tests of 4bb018a: `return-to-default-staleness-serves-stale-rows.sh` and `k112-current-setting-hides-default-staleness.sh`.
After a query under `max_staleness = off` and a `RESET`, `SHOW` said `2s` and the next query was not checked. After `default-staleness off`, `current_setting` said `2s` beside stale rows.

**Cause.** `getRequirement` took the default as a parameter. The checks of later queries, imports and analyses passed "any staleness", so that a long transaction would not fail
when its snapshot aged. That assumed that the snapshot had met the default. The store knew only the built-in default.

**Fix.** `getRequirement` has no parameter, and a lease records that it has met the default. A transaction keeps the default under which it took its snapshot, and `SHOW` and
`current_setting` report that one. A reset through `set_config(name, NULL, ...)` reports the value that it restores, so a function cannot hide it with a later assignment.

**Wrong guess.** That one record could serve stated and default requirements. A session that stated `2s` could then import an old snapshot whose exporter had only met the default, which `TestClientsShareAnExportedSnapshot` forbids.

**Dropped.** Checking each query against the latest default. The end of an outage would fail every open transaction.

**Test.** `TestDefaultStalenessIsEnforcedAsReported`. `TestDefaultStalenessAppliesExactlyWhileNoneIsStated` had expected the wrong `2s`.

**Cost.** While the default is not `2s`, one `SET LOCAL` in the same round trip as each query that can read a setting.
