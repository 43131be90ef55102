# Most errors of apply started a seed at once

Known from journal/decisions/store/whole-life-watchdog.md, and listed again by an independent tester (a model).

**Cause.** Any SQLSTATE outside a few classes counted as proof that the store's rows are wrong. An outdated cached definition or a
race with maintenance gives such errors too, and one missing row says nothing about other tables.

**Fix.** Failures are counted for each position and table.
- An error that concerns no single table starts a seed at its third occurrence at one position. Proof of damage still does at once.
- A missing row or a duplicate key is tried once more, and then its table is copied.
- The same in a second table, before the next seed or restart, counts against the whole store, which seeds. It could be a lost history that went unnoticed.

**Corrected.** Tests, benchmarks and the fault checker had noticed a divergence only by its seed, so the first version hid it from them.
The status now has `repair_count`, and all three fail on a repair. `TestUnexpectedSeedFailsRun` needs more damage for its seed,
and its former damage is that of `TestUnexpectedRepairFailsRun`.

**Test.** `TestDifferingRowsCostOneTableAndThenASeed`.

**Cost.** A necessary seed starts two attempts later.
