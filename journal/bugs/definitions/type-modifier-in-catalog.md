# A scale that was changed in the catalog padded old values

Found by an independent tester (a model). After `UPDATE pg_attribute SET atttypmod`, replicas showed 1.5000 where the primary has 1.50.

**Cause.** That write causes a seed, whose `COPY` applies the new modifier. A longer `character` and a lower precision of a time do the same.

**Fix.** A copy checks the values of such columns as they pass, and refuses the table if the modifier would change one.
The first version missed the attributes of composite values, arrays that travel as text, and rows that are copied by column. The check now descends into arrays and composite values in both formats.

**Rejected.** Keeping the values: each later `UPDATE` of the row assigns all its columns, and so applies the modifier. A column without it would give clients another row description.

**Still open.** The bounds of a range over a domain, and the fields of an `interval`, are not checked.

**Tests.** `TestValueThatViolatesItsTypeModifierIsCopiedOrRefused`, `TestTypeModifiersOfNestedValuesAreCheckedInEachCopyFormat`.

**Cost.** A copy splits the rows of tables with such columns. That was not timed.

## Replaced by a comparison of bytes

The check by type missed the bounds of a range over a domain, the fields of an `interval`, the trailing spaces that a shorter `varchar` cuts, and every extension's modifier.

**Fix.** A copy from the primary sums the hashes of the binary fields of each column with a modifier at any depth, and then has the store send those columns back.
If the sums differ, both servers hash each such column's text, and a difference there refuses the table. That deleted the parsers of arrays, rows and numbers.

**Why two steps.** Containers of user-defined types embed OIDs, so their bytes always differ, and a copy as text has no bytes. Only hashing text would need no second step,
but it scans the primary twice and plans a query for each table with a `varchar(n)`, which needs temporary DDL unless a superuser owns the table.

**Cost.** Three alternating seeds of 3 million rows with `numeric(10,2)` and two `varchar(n)`, on three CPUs of a busy machine with PostgreSQL 15:

| Build | Seconds |
|---|---|
| Before | 8.8, 8.3, 8.1 |
| Read back before the index builds | 10.7, 10.8, 11.9 |
| Before, again | 8.6, 9.4, 6.9 |
| Read back during the index builds (kept) | 10.1, 9.8, 7.7 |

A seed from a peer skips the check.

## Such a value reached another table

The primary does not convert a value that `INSERT ... SELECT` takes from a column with the same modifier, and apply did.

**Fix.** Apply checks each value against the modifiers of its column, at any depth (`store/typemod`), and leaves the table to a copy, which refuses it.
The columns of a load have no modifiers, so a small one is compared after its insert. A large one keeps its files, and so its values.

**Rejected.** Refusing the other tables with that modifier: the source can be unlogged, excluded or dropped. Comparing bytes in the store, as a copy does: it would double the traffic of every table with a
`varchar(n)`, and `COPY` returns nothing. Writing the value unconverted: every receive function applies the modifier.

So the check by type is back, for the binary format only. This time `TestConvertsAgreesWithTheServer` compares it with the server's casts, ranges and the fields of an `interval` included.
Of the extensions' modifiers it knows that of `geometry`. Those of pgvector reject a value, which also causes the copy.

**Cost.** 69 to 81 ns for a row of eight columns with two modifiers, in three runs of a microbenchmark on a busy machine.

**Row types.** Apply kept the positions of a row type's modifiers across `ALTER TYPE`. A dropped attribute then caused needless copies, and an added one was converted unchecked.
Such a change now increases the revision of every table that contains the type (`TestModifiersFollowTheAttributesOfARowType`).

**No catalog write is needed.** The trigger `moddatetime` ignores the precision of its column, so a `timestamp(3)` gets microseconds. Apply used to round them, and a seed refused the table.

**Test.** `TestValueThatViolatesItsModifierIsNeverConverted` failed for an insert, an update and a load.

## A column's own modifier no longer refuses its table

`moddatetime` on a `timestamp(3)` is an ordinary schema, so a refusal was an outage. Both earlier rejections of keeping the values were wrong guesses:
a receive function applies only the modifier that it is given, and the parser omits the cast of an expression that already has the column's modifier.

| Path | Fix |
|---|---|
| Apply | Array parameters have no modifier, so keys were always exact. After the first violation in a column, its statements declare the modifier through a column definition list, and the table's inserts avoid `COPY`. Other tables run the same statements as before. |
| A small load | The shadow table gets the modifiers in `pg_attribute` before the insert. That deleted its comparison. |
| A seed's frozen writer, and a copy by column | The transaction has the table to itself, so it clears `atttypmod` during the `COPY`. |
| Other ranges | They run concurrently, and would block each other on `pg_attribute`. A binary range is checked as it passes. From the first violation on, ranges go through a temporary table. A copy as text always does. |

Clearing `atttypmod` of a partition made the check of its constraint fail, because PostgreSQL maps the parent's columns by name, type and modifier.
The seed then silently copied each large partition with a `varchar(n)` again, through the WAL and without the ability to resume.
So a partition keeps its modifiers and is checked as it passes (`TestPartitionWithTypeModifiersIsCopiedExactlyAndWithoutWAL`).

A logical seed from a peer takes the same paths, because a peer can now have such values.

**Rejected, without a trial.** Always using the column definition list in apply: each `varchar(n)` would lose `COPY`. Copying a range by column after a violation: it reads the source once for each column.
Removing the length cast from `pg_cast`: readers' casts would stop rounding.

**What remains.** `domain_recv` and `record_recv` look up their own modifiers, so those still refuse the table, and both checks stay. The new paths were not timed.

**Test.** `TestTimestampsOfATriggerThatIgnoresTheirPrecisionAreExact`.
