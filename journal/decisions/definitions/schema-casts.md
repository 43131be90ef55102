# Casts, and objects whose absence changes a query

Problem: without a user's cast, `value::text` silently uses the type's text form. But a cast ignores `search_path`, so with it, any statement of the store's superuser could call a user's function.

| Option | Result |
|---|---|
| Create the cast as it is, and audit apply's SQL | Rejected unbuilt. Every later `::text` would be a risk, and a generated column's text omits its assignment cast. |
| An SQL wrapper with `CASE WHEN session_user ...` | Rejected unbuilt. The planner inlines and folds both branches. |
| A PL/pgSQL wrapper that converts through the text form for the superuser, and otherwise calls an SQL function bound to the user's by OID | Chosen. Renames need no work. A reader pays two more calls per value (not measured). |

The same text can parse without a cast, or with another overload. So a view, policy or parsed function body carries the functions that it calls on the primary, and creation fails unless the store's
`pg_depend` agrees. That also orders a seed: a view is retried after the cast that it needs. A function or cast that cannot be created gets a placeholder that raises the reason, which covers its operators too.

Wrong guess: *an implicit cast cannot disturb apply, because its operators are schema-qualified.* With an implicit cast from an enum to `text`, `k OPERATOR(pg_catalog.=) k` is ambiguous, and the
replica seeded again. Casting to `anyenum` would not change the argument's type, and `enum_eq` uses no index. Weakening the cast would change what `k || 'x'` means. Such a key is now ineligible.

Read, not tested: a missing collation or text search object is an error when it is named. A default operator class on a composite, enum, range or array type is not, since the built-in one takes over, so such
columns are ineligible. Not fixed: functions and operators that a superuser creates in `pg_catalog`, which is on apply's `search_path`; and such an operator class on values that come from no column.
