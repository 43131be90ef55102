# A test counted cache reloads as scans of pg_attribute

`TestDDLReadsNoRowsOfOtherTables` failed with 641 rows against its limit of 600, although no command read another table's columns.

**Cause.** It decoded the log on the session that ran the commands. That resets the session's caches, so each command opened every catalog that capture uses again,
and read its columns. The count grew with the number of catalogs in capture's queries, and not with the number of tables.

**Wrong guess.** That a new query scanned the table's columns again. With warm caches it read none.

**Fix.** The commands run on a session of their own, as the test's first round always assumed. The limit is unchanged, and the largest count is 195.
