# A later demand counted from the wrong time

Found by an independent tester (a model). 3 s after a transaction's first query, a demand of 500 ms was accepted. `pg_dump --jobs` always failed under `max_staleness = 0`.

**Cause.** A lease measured every demand from its grant, and an import measured it from the import.

**Fix.** A lease records the strictest stated demand that it has met, and an importer inherits that. Any stricter one counts from its own statement.

**Test.** `TestLaterDemandCountsFromItsStatement`.

**Cost.** One more reading of the clock for each statement. A long transaction that states its first demand late now gets `72000`.
