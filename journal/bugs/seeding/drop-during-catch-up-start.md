# A catch-up failed with "cannot scan NULL into *bool"

**Found by** an independent tester (a model), once, in a replica's log.

**Symptom.** The catch-up ended with `recover the store: cannot scan NULL into *bool`.

**Cause.** Found by reading, and not repeated on a cluster: `pg_table_size` returns NULL if the main engine drops a keyless table while the catch-up loads its catalog.

**Fix.** The error says that the table has been dropped. The catch-up still ends, as it does after any drop of one of its tables.

**Test.** `TestDroppedKeylessTableOutdatesItsCopy`.

**Cost.** None.
