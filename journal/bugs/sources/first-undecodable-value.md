# The first value of a type that the WAL decoder lacks causes a seed

**Found by** an independent tester (a model), with `jsonpath` under `--source auto`. It is the same for `aclitem` and the types of PostGIS and pgvector. This is still open.

**Cause.** The relay changes to pgoutput. A new logical slot cannot start before its creation, so the log has a gap.

**Considered, and not tried.** Converting `jsonpath` takes a copy of PostgreSQL's printer, because its binary format is its text, and leaves the other types.
A change of source without a gap needs the decoder to request a copy for each such row, and to run on until the new slot's first position.

**Test.** `TestKnownIssueFirstValueOfAnUndecodableTypeCausesSeed` is expected to fail.
