# Teardown dropped the slots of another database's relays

Found by an independent tester (a model): `teardown-drops-slots-of-other-database`. All replicas of the other fleet seeded.

**Cause.** A physical slot has no database. One that no readable database had claimed counted as this database's, although `pg_hba.conf`, as the fleet guide has it, admits each role only to its own.

**Fix.** Such a slot is dropped only if every other database could be read. Otherwise it is listed and kept.

**Test.** `TestTeardownKeepsTheSlotsOfADatabaseThatItCannotRead`.
