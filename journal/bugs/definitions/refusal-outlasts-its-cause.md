# A refusal outlasted its cause in another object

**Found by** an independent tester (a model).

**Symptom.** A table with a column of a formerly refused table's row type stayed refused until a seed. An index stayed missing after `CREATE OR REPLACE` had made its function pure.

**Cause.** The store tried an object again only when the primary described it again, and those commands describe only the other object.

**Fix.** After a column is dropped or gets a new type or expression, the store converts the `text` placeholders of that row type, also in partitions and through further composite types, and copies their tables.
It creates the domains over that row type, with their constraints, and the functions that it lacked for such a domain.
After a function changes, it checks the expressions of the indexes that were refused for a user's code, and builds those that pass.

**Tests.** `TestRefusalOfARowTypeUserEndsWithItsCause`, `TestIndexIsBuiltOnceItsFunctionIsPure`.

**Cost.** One lookup in a partial index for each such command.

**Second fix.** PostgreSQL cannot change the type of a column that a view, policy or function uses, so such a table still needed a seed. Those objects now become placeholders first, and are marked as unchecked,
so the primary describes them again with their present names. A view's own `text` column gets its type by a write to `pg_attribute`, which its dependents follow in the same way. Refused objects that name a restored type are
requested too. `TestUsersOfARefusedColumnAreCreatedAgain` covers it. A table stays refused if another table stores the row type of such a view.

**Failed attempt.** In SQL on a store: replace the view by a stub, change the column's type, and restore the view from the store's definition. That fails for `SELECT *`, because a view's column cannot change its type.
For `r::text IS NULL` it succeeds with a wrong view: the store has dropped the cast of its `text` placeholder, and `r IS NULL` also holds for a row of nulls. The described text is no alternative, because a rename outdates it.
