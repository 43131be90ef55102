# A keyless delete took a similar row, or missed an identical one

Found by an independent tester (a model): `keyless-delete-ahead-of-commit-takes-other-row`. About 4,000 of 9,000 rows were wrong for good, with default flags and no fault.

**Cause.** The delete matched `xml` and `tsquery` by their text, and only preferred the exact value. A worker that ran ahead did not see that row yet, and took one without the declaration.
The earlier commit only inserted, so no lock conflict undid that. The tolerance dated from when an added default reached the store as inexact text.

**Fix.** It compares `xml` by its cast to text and `tsquery` by its binary format. A miss fails, and the worker repeats the statement after the earlier commit.
A row that an earlier release has stored inexactly now costs a copy, which corrects it.

## The same class

Running ahead is safe only if a statement's effect does not depend on the commits that it passes. A reading of all statements in `internal/store` found one more: the query that
reads a generated column's unchanged inputs, for the primary to confirm, took no lock. It now does. That case needs a commit between two pipelined statements, and has no test of its own.
An update without an assignment writes nothing, and every other statement locks the rows that it reads or only reads ahead.

## Three more causes

- **pgoutput sends an old `xml` value without its declaration.** Of two seeded rows that differed only in it, the replica deleted the wrong one. Found by reading.
  The relay now has the table copied. That also hits a table with a key and `REPLICA IDENTITY FULL`, because pgoutput does not say whether there is a key.
- **So does a query of `attmissingval`,** by which the WAL decoder reads a default that precedes its relay. The old value of a row from before that column then matched its twin. Found by reading.
  No function returns those bytes without a superuser, so the decoder compares the sizes, and such a row has its table copied. A lost leading newline is too short to show:
  the delete then misses, which also causes a copy, unless the table has the same row without that newline. That case is open.
- **A vacuum between two scans.** The tester once saw a delete affect 5,624 of 5,625 rows. The statement scanned for `xmax = 0` and then for `xmax <> 0`, and a vacuum can clear
  an aborted `xmax` in between. Beside `VACUUM FREEZE`, the test's delete found 0 of 20,000 rows. The second scan now has no such condition.

**Tests.** `TestKeylessDeleteTakesNoRowWithEqualText`, `TestKeylessDeleteOfXMLOnPgoutputTakesItsOwnRow`, `TestKeylessDeleteOfRowOlderThanXMLDefault` and `TestKeylessDeleteFindsRowsWhoseXmaxIsCleared`.
