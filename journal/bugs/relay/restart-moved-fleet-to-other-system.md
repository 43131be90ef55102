# A restart of the primary moved the fleet to another system

**Found by** the independent tests of 4bb018a: `restart-of-primary-moves-fleet-to-other-system`.

**How it showed.** Another installation had taken a listed standby's address. During the restart the relay set it up and discarded its log, and afterwards rejected the real primary for good.

**Cause.** Any unknown system counted as a successor.

**Fix.** A relay adopts another system only at the address that it followed, as after `pg_upgrade`, and only if no listed host answers with the old one. Otherwise an operator removes the old hosts from the DSN.

**Test.** `TestOnlyAnOperatorMovesARelayToAnotherSystem`, which replaces a test of the automatic move.
