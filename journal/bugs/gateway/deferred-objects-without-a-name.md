# Statements reached deferred objects without their names

During a [deferral](../../decisions/apply/deferred-schema-changes.md), about 70 statements ran on a replica with a held queue and on a standby. These returned the state before the migration:

| Statement | Cause | Fix |
|---|---|---|
| A function that computes its `search_path`, as for a tenant, and then reads a table | The session's schemas became unknown only after the statement was sent. | A statement that changes settings can use every schema. |
| A function, domain, composite or parameter of type `regclass`; a view that casts to `regproc`; `schema_to_xmlschema` | They read the catalogs, and were not among the catalogs' names. | They are now. |
| A value of a composite or array type over a domain whose constraint reads a deferred table | The statement has no word of the domain. | Every statement counts as a use of each domain whose constraint calls a function. |
| `public./**/user`; a name that a `DO` block continues in a second string | The statement lacked the name's token. | The scanner handles both. |

Naming an index as a table, or computing the argument of `currval`, can still give another error than on a standby.
