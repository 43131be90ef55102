# The log carries the generated values that depend on a writer's session

**Problem.** A store computes stored generated columns. On PostgreSQL 18 a writer's `TimeZone` can redefine `'UTC'`, and after a package update without a restart two sessions have
different zone files or GEOS. Equal inputs then have different stored values, and [confirmation in a third session](../../bugs/definitions/generated-values-and-libraries.md) accepts one wrongly.

| Option | Verdict |
|---|---|
| Refuse such columns | `AT TIME ZONE 'UTC'` is the most common generated time. |
| Store the primary's values in plain columns | It gives a standby's answer and not a refusal. But pgoutput before 18 has no values, and replicas change between sources, so one table would need both forms. No code could be deleted. |
| Send the values of every table on the WAL source | A replica of the previous release takes those rows for a wrong schema, and seeds. It would also log every `tsvector`. |
| Read the stored row from the primary by its key | It can be uncommitted or gone. |
| Distrust zone files that are newer than the postmaster | It needs a superuser, and each routine update of tzdata would make these tables unreadable until a restart. |
| Send them for the tables concerned, and compare | Chosen. |

**Design.** Four staging publications, which on 18 also send the generated columns of keyless tables, have the tables whose expression passes a time zone or calls an extension's function, from version 15 on.
The WAL decoder sees that membership, and needs no expressions. Replicas accept both layouts, so a table moves there beside its writers and without a copy, also at an upgrade.
Replicas of the previous release refuse its members.

An insert returns the computed values, because a keyless shadow table can lack an index. An update is read back by its key.
Evaluating the deparsed expression instead would compute each value twice, and its names can be exchanged meanwhile.
Copies of a keyless row merge by their inputs, so two with different values are a difference themselves.

**Cost.** These tables lose `COPY` and updates by address, and an update has a second lookup. That was not timed.

**Cannot be closed by a comparison.** On pgoutput before 18, two sessions with different libraries send identical messages for different stored values. Only refusing every zone and PostGIS would be safe there.
Version 14 has no staging publications, so its WAL source sends none either. The decoder marks a generated value of a type that it lacks as unchanged, which is not compared.

**What the first version got wrong.**

| Case | Effect | Fix |
|---|---|---|
| One publication | Beside an open transaction with such a table, every other new one was unreadable. | Four. Sending the values from all staging publications would slow the first load of each `tsvector`; an ordinary one until a later move would leave rows uncompared. |
| Two open transactions add such a column, without a superuser | The second could not leave publication `slipstream`, so its capture failed and all replicas seeded. | The table stays published, and each command refuses it until a relay has moved it. With only the first command's refusal, `CREATE INDEX` ended it. |
| A catch-up knew only the layout without generated values | `ADD COLUMN` repeated a running copy, and a backfill before `SET NOT NULL` caused one. | It revises both layouts. |
| Only C functions counted | `ST_Buffer(geometry, float8, integer)` is an SQL function around GEOS. | Every member of an extension counts. |
| One column of an undecodable type | The table was sent without any generated value, and a redefined UTC gave wrong rows. | The marker above. |

**Test.** `TestGeneratedValueOfAnotherSessionIsNeverRecomputed` has six kinds of write on both sources. The earlier program gave other rows in 11 of the 12 cases.
A redefined UTC stands for another library: apply cannot tell the causes apart.

## A row without its value is left to a copy

The case that no comparison closes was a known wrong answer until apply stopped accepting such rows. A table's `RowCheck` names the columns that depend on zone data or PostGIS,
and a written row that lacks one of their values is rejected, also in a shadow table. The rule looks at the row and not at the source, so it also covers a change of relay, and the time before a table's move to its publication.

| Option | Verdict |
|---|---|
| Refuse the table on such a source | A table that is rarely written, as most geographic ones are, would never be readable. |
| Read the row from the primary by its key | It can be uncommitted or replaced, so a busy table would still be copied. |
| Keep confirming in a third session | That is the wrong answer. |
| Copy | Chosen. It is the fallback of a row with an abbreviation, and its retries back off to 30 s. |

An update also omits a generated value that it keeps out of line, while the store computes it again from inline inputs, perhaps with an updated library.
The first version accepted that. Apply now hashes such values before and after the update, and a difference causes the copy. So does a change of such a row's key, which apply turns into a delete and an insert.

**Cost.** On those sources a busy table with such a column is unreadable, and its reason names the remedies. `'UTC'` needs no zone file, and is exempt.

## The files' times replace that copy

That cost made an ordinary table, such as one with `(moment AT TIME ZONE 'Europe/Berlin')::date`, unreadable where the previous release had served it.
Sessions differ only if the files have changed since one of them began. So the third session confirms the row again, and then reads the files' change times.

| Option | Verdict |
|---|---|
| Distrust the files until the primary's restart | Each routine update of tzdata, and an installation of PostGIS, would need one. |
| Confirm in an old and a new session | It needs no privilege, but misses an update that precedes the old session. |
| Cache the times for a second | A row of that second would be unchecked. |
| Wait until no older session is left, and the store has passed that position | Chosen. Each operation checks the directories and its constant zones: 0.6 ms for 24 paths, and 2.9 ms for all 634, which a column of zones needs (one run each). |

**Wrong first guess.** The times do not cover an update that leaves the inputs unassigned. The primary then keeps a value of earlier files, while the store and the third session agree on a new one.
So the store first assigns the old inputs to themselves, and a changed value causes the copy. That writes each updated row twice. It also precedes the delete of a key change.
An update of a keyless table has no such lookup, and keeps the copy.

**Open.** A role that cannot call `pg_stat_file` keeps the copy too.

**Prepared transactions.** Without a change since the primary's start, a commit after that start stands for the position. That accepted a transaction that was prepared
before an update and a restart, and had committed before a lagging replica's first check (`TestUnsentRowsFollowATransactionThatWasPreparedBeforeARestart`).

| Option | Verdict |
|---|---|
| Recognize the commit of a prepared transaction | pgoutput sends it like any other, unless the slot decodes two phases. |
| Always require the position | Each start of a replica would copy such a table once, on every primary. |
| **Require it if the primary allows prepared transactions, and the change follows its `initdb` or it has been promoted** | Chosen. A server that has one cannot start with `max_prepared_transactions = 0`, the default. |

**Tests.** `TestUnsentValueOfATimeZoneCausesNoCopy`, `TestUpdateKeepsTheValueOfEarlierZoneFiles` and `TestUnsentRowsNeedSessionsThatFollowTheLibraryUpdate`.
They change no zone file that a session loads, because the tests share their installation of PostgreSQL.

## Resulting rules and constants

| Library | Used by | If it differs |
|---|---|---|
| PostgreSQL's major version | Every function but plain arithmetic, comparisons, concatenation, hashes, JSON and `hstore` fields, and PostGIS's point constructors and accessors | The primary confirms each written row. |
| glibc, ICU | Functions of text under such a collation, text search, and `sin`, `exp` and the like | The same |
| Time zone data, which always counts as different | A zone other than UTC | The same |
| An extension's `default_version` | Its functions | The table is refused. |
| GEOS, PROJ, SFCGAL, GDAL | PostGIS's functions | The table is refused at its next write. A replica that has not reached the primary since its start copies it instead. |

To confirm rows, the primary evaluates the expression for them, through one connection for each replica, while apply waits. If a result differs, or the primary gives none within 5 s, the table is copied,
and refused if a stored value then differs. A table above 32 MiB is also copied when the difference is first seen, and after a large transaction that empties and fills it.
The primary confirms no expression with an extension's function, a mutable one, or a user-defined type, apart from domain and `citext` inputs and results. Such a table is refused instead.

- **Values that depend on the writer's session.** If an expression uses a time zone or an extension's function, the source also sends the stored values, and apply compares each with the store's.
  A difference causes a copy, which refuses the table while the primary has that row. Four open transactions can publish such tables; a further one's is unreadable until one ends, and is then copied.
- **Sources without those values.** PostgreSQL 14, and pgoutput before 18, send none. For a zone other than UTC, or PostGIS, a replica then checks when the library's files last changed on the primary.
  A write copies the table in these cases, so a busy one stays unreadable while they last:
  - A session of the primary is older than that change. End it, or restart the primary.
  - The table has no key, and the write is an update.
  - Slipstream's role cannot read the files' times. Use a trigger in place of the generated column.

  A replica's first write can also copy it once, if the files are newer than the primary's start, the replica has no commit since that start, or a prepared transaction can precede them.
- **Updates of a library.** When a version changes on the primary, the tables that use it are copied. After a restart of the primary, replicas publish no later commit until they have its versions.
- **glibc.** On a host with only the locales `C`, `C.UTF-8` and `POSIX`, Slipstream creates the collation `slipstream.libc_version` to read its version. For a C library without a version, such as musl, the platform and the compiler in `version()` stand for it.
- **Abbreviations.** A writer's `timezone_abbreviations` or `TimeZone` can redefine a zone of up to six letters, such as `IST`, or an offset such as `+05`. A constant one refuses the table, and each row that passes one causes a copy. Use full names, such as `Asia/Kolkata`.
  `UTC` and `GMT` are allowed, although from PostgreSQL 18 `SET TimeZone = 'UTC+3'` redefines them. Write `'Etc/UTC'` if your sessions do that.
- **Partitions.** While a key depends on a library that differs, its table is unreadable whenever one of its partitions is. Only that partition's rows show whether the replica would look for them there.
- **`spatial_ref_sys`.** A change of an existing row, and every copy of that table, drops the indexes and copies the tables whose expressions can read it, as with `ST_Transform`. That begins when the table is current again, after a restart of apply. Other index builds wait too.
