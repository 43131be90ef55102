# A GRANT on a built-in function forced a seed

**Found by** an independent tester (a model). `GRANT` on `pg_last_wal_replay_lsn`, `current_setting` or `pg_has_role` made every replica seed, and the function then stayed denied.

**Cause.** The audit reports each rewritten row of `pg_proc`, and the store compared the primary's unchanged definition with its own replacement.

**Fix.** `get_original_function` reconstructs the row of initdb for the comparison. A starting replica compares its denied built-in functions again, which repairs an affected store.

**Wrong guess.** The reconstructed row was not enough at first: `pg_get_function_sqlbody` reads the catalog by OID.

**Test.** `TestGrantOnBuiltinFunctionsNeedsNoSeed` grants all of `pg_catalog`, so it also fails for a later replacement that the function does not know.

**Cost.** None known.
