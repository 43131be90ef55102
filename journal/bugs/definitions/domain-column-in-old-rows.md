# ADD COLUMN of a domain filled old rows differently on replicas

Found by an independent tester (a model). If a domain got a constraint while `ADD COLUMN ... DEFAULT 5` was uncommitted, replicas had NULL in all old rows.
After `ADD COLUMN ... DEFAULT NULL` of a domain with a default in the store, such as `information_schema.time_stamp`, they had that default.

**Cause.** The store adds the column without a default, and then sets the value of old rows in the catalog. That assumes that its own `ADD COLUMN` writes nothing.
A domain's constraint makes it rewrite the table, and a domain's default applies without a clause.

**Fix.** A domain's default is overridden with `DEFAULT NULL`. Before a constraint would rewrite rows, the table and its descendants are emptied and copied. Without the overlap the primary has
rewritten them too, so they are empty already.

**Test.** `TestTypeChangesCopyOnlyAffectedTables`: `domain_constraint` and `domain_default`.

**Cost.** A copy after such an overlap, and one more query for an added column whose type is not built in.
