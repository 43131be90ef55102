# Three kinds of DDL caused a seed

Known issues, from testers and developers (models).

| Trigger | Cause | Fix | Test |
|---|---|---|---|
| The database is renamed to `postgres`, or to a name that is not ASCII | initdb's database had the name; only ASCII names were compared | That database is renamed first; a UTF-8 database takes any valid name | `TestRenamedDatabaseNeedsNoSeed` |
| `ALTER EXTENSION ... DROP FUNCTION` | PostgreSQL does not report the function, so the store had a member too many | The primary describes the functions that the statement names, and the store releases its own | `TestFunctionThatLeavesItsExtensionNeedsNoSeed` |
| An index gets a constant while its enum or composite type changes | The text can mean another value | The index is left out | `TestIndexWithConstantOfConcurrentlyAlteredTypeIsLeftOut` |

**No general rule was built.** A failed creation already costs only its object. After a failed `ALTER` the store would have to drop the object with its dependents and create them again,
but their stored text goes stale with each rename, and the primary can describe them only as they are now, not at the replica's position.

**The remaining paths to a seed** through DDL:

- The store fails an `ALTER`, a `DROP` or an extension's update script, or the primary cannot describe a command.
- An audit finds a change that fired no event trigger.
- A built-in or an extension's function, or a system view, is redefined or renamed, or an object moves into or out of `pg_catalog`.
- An operator or a cast that another object depends on leaves its extension, or a function that an index, a column or another member uses, or one that dynamic SQL names.
- A partition bound, a partition key or a generated column gets a constant while its type changes, or any other definition while a label is renamed. Refusing the table instead would last until the next seed.
- A table is altered while another transaction alters a function or policy that reads it.
- The database gets a template's name.
