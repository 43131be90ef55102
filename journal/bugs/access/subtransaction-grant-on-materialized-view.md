# A GRANT in a subtransaction had a materialized view copied

Found by an independent tester (a model). After `SAVEPOINT` and `GRANT` or `REVOKE` on a materialized view, replicas copied the view, and refused it meanwhile.

**Cause.** Audits detect a refresh without event triggers by the `xmin` of the view's row of `pg_class`. `GRANT` did not describe that value,
so replicas expected the top-level transaction, and found the subtransaction.

**Fix.** `GRANT` and `REVOKE` describe it, as other commands do.

**Test.** `TestGrantInSubtransactionCopiesNoMaterializedView`, which also checks that such a grant hides no earlier refresh.

**Cost.** None known.
