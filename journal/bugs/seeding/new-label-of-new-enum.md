# An enum that one transaction created, extended and used forced a seed

Found by an independent tester (a model). PostgreSQL 17 and later allow that, and tools that run all migrations in one transaction do it. The store answered `unsafe use of new value`.

**Cause.** PostgreSQL exempts only a type that was created outside any savepoint, and the store creates every object inside one.

**Fix.** PostgreSQL remembers an uncommitted label by its OID. If the same transaction has created the enum, the store gives the new label another, odd OID before anything refers to it.
Creating the type outside the savepoint would not suffice, because apply can have an open savepoint of its own.

**Test.** `TestTypeChangesCopyOnlyAffectedTables`: `extended_enum`, which also checks the order and a view.

**Cost.** One more query for each added label. Comparisons with such a label use PostgreSQL's cache of the sort order, as after `ADD VALUE ... BEFORE`.
