# A clone inherited a zeroed page

A page that was zeroed on the peer's disk before its scrub had first read it reached the clone as missing rows: 49,892 of 50,000, while the peer still served all of them from memory.

**Cause.** The peer vouched only for the pages that its guard had seen with content. Every other zero page passed as unused, and unused ones are common: from PostgreSQL 16 a `COPY` leaves up to 63, and a crash leaves some.

| Option | Why not |
|---|---|
| Every zero page is damage | Nearly every large table would be copied. |
| Let the peer finish its scrub first | The scrub cannot tell either. |
| The free space map, or the visibility map | The first is not logged, and omits the pages that a `COPY` has reserved. The second knows only vacuumed pages. |
| Learn the used pages from the WAL | A seed writes none, and an older store's is gone. |
| Compare with the primary | It needs one position on both sides, and reads the whole table there. |
| Look for index entries on the peer | Page splits move entries past the reader. |
| **Chosen:** look for them on the recovered clone | Nothing writes there yet. It reads one index of each table that has a zero page, and no heap. |

A row's index entry outlives the row, and a scan that meets the zeroed page only marks the entry as dead. So a page that no entry of a complete B-tree names has no row. The links between the index's own pages show that it has lost none.

A table without such an index is copied from the primary, whether or not it is damaged. That is rare, because the store gives a keyless table an index of its own. If the table is a catalog or one of the store's own, the clone is rejected and the logical seed reads only the primary.

A zeroed page of an index is not looked for otherwise: a B-tree scan that reaches one fails. If the peer has already put new rows into the zeroed page, or removed the dead entries, it has wrong rows itself, and only `verify` finds those.

**Tests.** `TestZeroPagesAreSuspectUnlessAnIndexProvesThemUnused`, and `checkCloneOfZeroedPage` in `test/clone`.
