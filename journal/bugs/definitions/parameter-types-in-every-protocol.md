# Outdated parameter types passed in three more ways

Found by an independent tester (a model). After a column had become `timestamp`, a client prepared a statement under the default
staleness, stated `min_lsn` and executed it. The parameter was still a `date`, and the query found no row.

Only a separate Parse recorded its definitions, and only Bind compared the types. SQL's `PREPARE`, SQL's `EXECUTE` and a Parse
that shares its write with a Bind were left out.

All of them now take part. The gateway keeps the text after the name of a `PREPARE`, and prepares it under a reserved name for the
comparison. An analysis also records the `min_lsn` that it met, so that an unchanged one causes no comparison.

A statement that a function prepares is not compared, nor are the session's earlier `PREPARE` statements after such a function has run.

Test: `TestLaterDemandChecksParameterTypesInEveryProtocol`. Cost: one copy of the text of each statement with parameters, within the existing 2 MiB per session.
