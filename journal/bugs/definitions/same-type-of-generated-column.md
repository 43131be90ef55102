# An unchanged type of a generated column stalled all tables

Found by an independent tester (a model). `ALTER COLUMN ... TYPE` with a generated column's present type took 76 ms on the primary, and left a replica stale for 23 s.

**Cause.** The command gives the expression a new OID. A store of version 17 or later took that for `SET EXPRESSION` unless the type differed, and rewrote the table inside apply.

**Fix.** An expression with unchanged text and bindings is not set again, unless [its meaning has changed](expression-with-reused-text.md). A real `SET EXPRESSION` still arrives as a rewrite.

**Test.** `TestUnchangedTypeOfGeneratedColumnRewritesNothing`.

**Cost.** None known.
