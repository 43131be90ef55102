# pg_get_serial_sequence was NULL

Found by an independent tester (a model).

**Cause.** The function reads `pg_depend`, and the store's sequences depend on no column.

**Fix.** A sequence's description has its column, and the store's function reads that. A replica of an earlier release requests the missing field from the primary.
Until it has arrived, which needs an upgraded relay, the function gives `55000` instead of NULL.

**Not chosen.** Real dependencies would make the store's `ALTER TABLE` move the sequence and change its owner, and make it reject those commands on the sequence, which the reconciler runs in any order.

**Test.** `TestSerialSequencesMatchThePrimary`.

**Cost.** One lookup on the primary for each described sequence. It was not measured.

**What remains.** `pg_depend` and `attidentity` [show the link since](../../decisions/definitions/displayed-constraints.md). No audit notices an `OWNED BY` that fired no event trigger.
