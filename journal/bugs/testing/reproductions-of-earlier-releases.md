# Eleven reproductions of earlier releases' bugs did not pass

Testers of 76adb19 and bbbd2b3 wrote a shell script for each bug. None of these eleven shows a bug of the present code.

| Scripts | Result | Cause |
|---|---|---|
| Six for PostGIS | They pass on both sources. | They had been run with an installation that lacks PostGIS. `SLIPSTREAM_PG_BIN` has to select one that has it. |
| Four for TimescaleDB | They cannot run. | They need TimescaleDB with compression for PostgreSQL 18, which neither Debian 12 nor conda-forge packages. The project [tests those classes](../definitions/extensions-with-hooks.md) with small extensions of its own. |
| One `DROP` near the lock table's capacity | It fails at 1,424 tables, where 1,484 succeed without a relay. | It expects no additional lock, but PostgreSQL locks the row of `pg_publication_rel` of each dropped table. The contract is that [`preflight` warns](../operations/preflight-omissions.md) (`TestPreflightNamesTheStatementsThatCanFail`). |
