# A power loss with torn writes caused a seed

**Found by** a developer (a model), in the first [power losses that tore blocks](../testing/runs-on-one-machine.md): 5 of 64 losses made a replica seed. Both releases have the same check.

**Cause.** A replica seeds once its store has counted a checksum failure. PostgreSQL logs no page images for free space maps, and not for every change of a visibility map.
It reads a torn page of either as zeros, which is safe, but counts the failure.

**Fix.** Before each start of a store on disk, the replica zeroes the pages of those maps that fail their checksum.

**Rejected.** Doing so only after a crash: the server does not write the page that it zeroes in its buffer, so the torn one can outlive a clean stop. Removing the maps would leave index-only scans slow until the next vacuum.

**Test.** `TestTornMapPagesCauseNoSeed`.

**Cost.** Each start reads the maps, which have about 0.03% of the tables' size, and up to 32 KiB for a small table.
