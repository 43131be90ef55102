# An old default kept the labels and attributes of the relay's first start

The documents admitted this as a limit. A column of a `REPLICA IDENTITY FULL` table had been added with an array, range or composite default. After a change of an enum or a composite type
inside it, the WAL decoder logged old rows with the earlier value, and replicas seeded.

**Cause.** No query returns the stored bytes of such a default, so the decoder keeps its send format, which has labels and a fixed list of attributes.

**Fix.** It also records the labels' OIDs and the attributes' numbers, and translates the value to the definitions that each transaction sees. That replaces the special case for plain enums.
A checkpoint of an earlier release gets the definitions of the upgrade's time, so a type that changed before the upgrade still needs `VACUUM FULL` of the table.

**Test.** `TestMissingValuesFromSnapshotFollowTheirTypes`, which compares with pgoutput across a restart.

**Cost.** The checkpoint has those definitions.
