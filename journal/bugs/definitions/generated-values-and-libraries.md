# Generated values differed under other libraries

A known issue, from a developer (a model); an independent tester (a model) found the abbreviation. A store computes generated columns itself, so other time zone rules,
another Unicode version or stemmer, or an `IST` in a column of zone names gave other values than the primary has. Only a copy or `verify` noticed.

**Fix.** The primary describes each stored generated column with digests of how its functions behave on samples, and the store computes the same.
If a constant zone's rules or the order of ASCII differ, the table is refused. Other differences give the table a pattern of the inputs that they can affect.
Apply leaves a matching row to a copy, which compares the generated values. A replica checks the digests every minute, because a package update is in no log.

**Rejected.** Refusing by version refuses every `lower(name)`. A `CHECK` constraint would have to survive all DDL.
Carrying the values works only with the WAL decoder or PostgreSQL 18, and queries would still use the store's libraries.

**Still open.** Samples cannot find every difference: they omit other stemmers than English, German, Italian, and in UTF-8 or LATIN1 Swedish and Dutch (added after a tester found that PostgreSQL 18 has changed them too), the order of other characters, zones before 1970 (2018 in a column), libm and extensions' libraries.
An update shows after up to a minute. An abbreviation that only the writer's `SET` redefines has no fix on pgoutput before 18:
two sessions with different values send identical messages, so only a copy for every row with an abbreviation could tell them apart.
An attempt treated every setting as one that a session may have. With PostgreSQL's three sets of abbreviations, `EST`, `CST` and `IST` then counted as redefined, and with 18's zones of Asia and Europe also `PST`, `PDT`, `CDT` and `MST`.
Each row with one of them would copy its table on every primary, so the attempt was dropped.

**Tests.** `TestGeneratedColumnsUnderOtherLibraries`, `TestRowWithRedefinedAbbreviationIsComparedWithThePrimary`.

With a primary of 15 (ICU 72, tzdata 2025b) and a store of 18 (ICU 78, 2026c), ordinary rows were served, and `ɤ`, "added" and Vancouver's time were refused.
The two differ in case or normalization for 4,666 characters. The pattern matches all but the cedilla, after which `initcap` differs.

**Cost.** On a busy machine the samples took 2 to 13 ms for each such column that a command describes. With a column of zones, creating 40 partitions took the primary 6.8 s instead of 0.8 s.
A replica runs a query on the primary every minute. Otherwise a regular expression for each row,
and a copy after each matching row and each bulk load of such a table. Migration 155.

## That fix made ordinary tables unreadable

Each matching row caused a copy even if its values were equal, so a table stayed unreadable while such rows kept coming. One other rule of a constant zone, in any year, refused the table.

**Fix.** Before it commits such rows, apply evaluates the generation expressions for their inputs on the store and on the primary, there under each setting that redefines an abbreviation.
Only a difference or a failure causes the copy. A constant zone or a collation's order selects all rows instead of refusing the table. The existing rows of a small table, and of a small shadow table, are compared in the same way.
An update that omits an unchanged TOAST value takes it from the store, because that value can have been harmless only beside the row's earlier values.

A review by another developer (a model) found three faults in the first version, and a test failed for each. A non-ASCII column name outside UTF8 caused a seed, because the check was stored as UTF-8.
A branch that a constant condition discards can call a mutable function, which another text search configuration of the same name would have run on the primary. An update that assigned no input caused a comparison, and so could cause a copy.

**Rejected.** Reading the primary's row by its key: a streamed transaction's rows are not visible yet, and others can be gone.
Evaluating an extension's functions on the primary: their names can belong to a user's code by then.

**Still open.** A value that really differs refuses its table. A large table is copied once when the difference is first seen. The comparison keeps the name of a collation or configuration
until the table's next change or the replica's next start, so after a rename each affected row causes a copy.

**Tests.** `TestRowsThatThePrimaryConfirmsCauseNoCopy`, `TestRowComparerConfirmsOnlyEqualValues`, `TestRowCheckKeepsTheDatabaseEncoding`, `TestRowComparisonHasOnlyImmutableFunctions`,
`TestUpdateThatKeepsAllGeneratedInputsCausesNoCopy`, and `TestRowCheckIgnoresUnreadJSONMembers`, which expected the needless copy before.
`TestKnownIssueOfUnsampledLibrary` shows a difference that no sample finds.

**Cost.** For each batch with such rows, a round trip to the primary and another evaluation on both servers, which was not timed. An unreachable primary delays apply by up to 5 s, and then leaves the table to a copy.

## Versions replaced the samples

Samples could never be complete: a changed French stemmer and any difference of GEOS went unseen, and so did an abbreviation that only the writer had redefined.

**Fix.** A value is trusted only if each library that its expression uses has the primary's version. Otherwise the primary confirms every row, and a table that it cannot confirm is refused.
The samples, the patterns of affected inputs, the JSON extraction and the replica's monitor are gone.

| Decision | Reason |
|---|---|
| The versions are in the database's description, not in each column's | A relay renews it before its first heartbeat, so a restart or a failover needs no polling. DDL no longer samples anything. Reading them takes 2 ms. |
| A list of functions that no version changes | Otherwise `price * quantity` would need a round trip under another major version, and a comparison of an enum would refuse its table. An omission from the list is safe. |
| A change on the primary copies the tables | Confirmation asks the primary of today. A replica that replays older rows would have them confirmed by the wrong version. |
| Apply compares GEOS and PROJ, through the protocol's function call by OID | SQL can call `postgis_geos_version` only by name, and the owner of its schema can exchange that name during parsing, to run code as Slipstream's role. A temporary function that binds the OID needs a write, which a seed's snapshot cannot make. A new table on the primary would make relays of the last release report an alteration. |
| PostGIS's last known versions hold during an outage of the primary | These tables are ordinary, and a failover must not cause their copies. |
| The zone arguments are cut from the deparsed expression and evaluated for each row | A pattern on the inputs matches `Australia/West`, and misses a computed abbreviation. |

**glibc without a version.** `pg_collation_actual_version` is NULL for `C.UTF-8`, and a minimal host has no other locale. A digest of the case mappings of 260,000 code points took 112 ms,
too much for each poll. Treating the version as always different would confirm every `lower()` on such hosts. The platform in `version()` stands for it, which misses one binary on two such hosts with different glibc.

**Limits that no rule on these sources removes.** In each case two writers produce the same message with different stored values, so only carrying the values would tell them apart.

- On PostgreSQL 18, `SET TimeZone = 'UTC+3'` makes `timestamptz '2020-01-01 00:00+00' AT TIME ZONE 'UTC'` give 21:00; on 15 it gives 00:00 (both tried). Refusing `'UTC'` would refuse the most common generated time. `'Etc/UTC'` is safe.
- After a package update without a restart, old and new sessions of the primary have different time zone data or GEOS.

**Cost.** A round trip for each batch of a table with a zone other than UTC or with a PostGIS function, and under other versions for most generated columns. A constant abbreviation now refuses its table, and each row with one causes a copy.

**Tests.** `TestGeneratedColumnIsTrustedOnlyUnderIdenticalLibraries`, `TestEveryRowIsConfirmedUnderAnotherMajorVersion`, `TestPostGISGeneratedColumnNeedsThePrimarysLibraries`,
`TestAbbreviationOfATimeZoneIsNeverTrusted`, `TestRowWithAbbreviationIsComparedWithTheStoredValue`. The tests of the samples and patterns went with them.

## After an independent test

**A column of a domain or of `citext` was refused under another version,** although its expression was built in. The tree ends with an implicit cast to that type,
which deparsing omits, so the primary never runs it. The test for built-in types now ignores that cast.

**glibc has a version on every host.** PostgreSQL reports it for any locale name but `C`, `C.*` and `POSIX`, and glibc accepts `LC_CTYPE=C;LC_COLLATE=C` without a locale file.
Set-up creates a collation with that name where `initdb` has imported none. Its cost is one more object in a dump of such a host, whose restore gives a warning, or an error without glibc.
A collation in a subtransaction that rolls back would leave nothing, but a seed reads the versions in a read-only snapshot. `TestVersionOfGlibcIsKnownWithoutLocales` covers it.

**Still open.** A physical standby has the stored values in each of these cases, so all are wrong answers. Values in the log, and a store that does not compute them, would close them all.

- *A redefined UTC, and an update without a restart.* Two sessions write equal inputs and store different values. Confirmation evaluates the inputs in a third session, so it accepts one of the two wrongly.
  No view shows another session's `TimeZone` or libraries, and the row can be gone before its key is read. Only refusing every column with `'UTC'`, a zone or PostGIS is safe, and those are ordinary.
  The WAL has the values, and so has pgoutput from 18, but the log's format drops them. [A later change](../../decisions/definitions/compared-generated-values.md) carries them.

## A stale read after a restart

The rows that a new library computes precede the description of its version in the primary's WAL, and a replica published each commit.

**Fix.** The WAL source marks the first commit with rows or a payload after a shutdown checkpoint or an end of recovery as uncaptured, and its checkpoint saves whether one is due.
pgoutput already marked the first commit of each connection. The audit that ends a mark first captures the database's settings, once for each of its connections.

**Rejected.** Marking the first commit of each connection on the WAL source would suspend replicas for a whole backlog after each restart of a relay.

**Cost.** After a restart of the primary, one more audit precedes the first snapshot with a new commit.

**Test.** `TestCommitAfterARestartAwaitsTheLibraryVersions` blocks the capture with a row lock, and changes no library. Without the fix the replica showed the row on the WAL source.
With only the mark it did so on both. On pgoutput it passed at first, because a relay without a saved hash of the roles marks the commit for those too.
