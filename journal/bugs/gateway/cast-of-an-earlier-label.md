# A cast of an earlier enum label failed after `ADD VALUE`

**Found by** an independent tester (a model) of [the fix of conversions](conversion-on-old-snapshot.md): `cast-of-earlier-label-fails-after-add-value.sh`.
In a transaction that preceded `ALTER TYPE ... ADD VALUE`, `state = 'open'::state` and `state = $1::state` got `40001`. 4bb018a and a standby answer them.

**Cause.** Every use of the enum's name as a type counted as a conversion of an unknown value.

**Fix.** A cast of a plain string constant or of a client's parameter no longer counts. The comparison of the new label with constants and arguments covers it, as it does without the cast.
A parameter of a function or of `PREPARE` can be computed, so it still counts, and so does a constant with an escape or a continuation.

**Tests.** `TestOlderSnapshotCannotConvertToALaterType`, `TestComputedTypeMarkOmitsCastsOfKnownValues`.

**What remains.** These still get a needless `40001` in such a transaction: `CAST(... AS state)`, a constant that follows a keyword, a call of a function that takes the enum, and computed SQL with one of its constants.
