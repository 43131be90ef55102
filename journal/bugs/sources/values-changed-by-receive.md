# A receive function changed an array's dimensions and a geography's SRID

Found by the independent tests of 4bb018a: `zero-length-array-changes-value` and `geography-without-srid-changes-value`. Both were silent, on both sources, in seeds and in added defaults.

**Cause.** `array_recv` turns an array with a dimension of length 0, as `proargtypes::oid[]` gives, into `'{}'`. `geography_recv` gives SRID 0 the default 4326.

**Fix.** The binary format shows both values, so [the replica looks for them](../../decisions/sources/lossy-receive-functions.md), at any depth. Apply has the table copied, and the copy reads
such a column as stored bytes, also in a key or a keyless table. Inside a composite or a range, or without a superuser, the table is refused with the reason. An added default with such an array causes a copy.

**Tests.** `TestArrayWithEmptyDimensionIsCopied` and `TestPostGISGeographyWithoutSRIDIsCopied`.
