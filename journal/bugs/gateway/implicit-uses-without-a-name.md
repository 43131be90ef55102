# Older readers saw a later rename or dropped cast

Found by an independent tester (a model), as a regression of [ending only affected readers](ddl-that-ends-all-readers.md). No release had it. Each reader got the answer of the newer catalog instead of `40001`.

| Cause | Fix |
|---|---|
| An exception handler hid the error of a dropped cast or operator. | The keyword `EXCEPTION` counts as a use. |
| PL/pgSQL replaces a missing assignment cast by one through the text. | Between built-in types, its drop ends all transactions. |
| `regclass` and its relatives counted only as words of a text. | They count in stored query trees too. |
| A portal's words were not kept, as a cursor's are. | They are kept for each named portal. |
| An escape in `SET search_path` hid the schema's name. | The session can then use any schema. |
| `has_schema_privilege` and `pg_input_is_valid` take names as values. | Such functions count as uses of each schema or type. |

**Test.** `TestImplicitChangesEndReadersThatHaveNoNameOfTheObject`.

**Cost.** A schema's rename reads the stored query trees once more. That was not measured.

**What remains.** If the database has a user's cast with a function, a schema's rename ends all transactions: any query can use the cast, whose wrapper calls `format_type`.
