# pgoutput took a compressed NaN point for POINT EMPTY

Found by the independent tests of 4bb018a: `compressed-nan-point-becomes-empty`.

**Cause.** The relay took a row of at most 1,000 bytes for uncompressed, and a WAL record without a visible `NaN` for proof. `INSERT ... SELECT` keeps a value's compression. Solids had the same test.

**Fix.** The record must now prove each ambiguous value: the WAL decoder's conversion of an uncompressed stored geometry has to give the sent bytes. Each stored value counts once, also among the rows of a `COPY`.
Without that the table is copied. The size limit is gone.

## A solid's faces

`ST_PatchN` leaves a solid's flag on a polygon, and a copy dropped it, as the journal had admitted. Copies and added defaults now examine polygons and triangles with Z too.
pgoutput still drops that flag from a written face. Closing that would make each 3D polygon cost a read of the WAL, and each large one a copy of its table, for a flag that changed no result but `ST_MemSize` in our tests.

**Tests.** `TestPostGISCompressedValueInSmallRowIsCopied`, `TestPostGISFaceOfSolidIsCopied` and `TestKnownIssuePostGISFaceLosesItsFlagOnPgoutput`.
