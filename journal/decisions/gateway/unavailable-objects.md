# One list of the objects whose errors a handler could hide

**Problem.** PostgreSQL itself raises the error of a missing type, a denied function or a missing superuser, and logs no error that a handler
catches. Under `WHEN OTHERS` a function returned its fallback where the primary returned a value.

**Options.** Rewriting each handler to report `SQLSTATE` would change the stored source. Refusing every handler while an extension is
missing would break ordinary queries on a replica without `pg_cron`. Refusing by the query's words alone would refuse a column with a
function's name, and every query if an operator's function has a handler.

**Decision.** `slipstream.list_unavailable_objects` has every cause. Words decide only whether a statement is traced. It is refused if the
definitions in its trace, or its own `DO` block or domains, have both a handler and a cause. The primary now sends the names of an
extension's types, collations and text search objects.

**Wrong guesses.**

- Treating every function that is restricted by default as denied refused what the primary denies too. It counts only for a superuser, or once the primary has granted it.
- A missing base type has a shell in the store, which its functions' placeholders create. That shell outlasts `DROP EXTENSION`, so it counts only while something depends on it.
- An inlined SQL function has no tree of its own, so it counts as every denied function that it names.

**Limits.** The lookup of an absent extension's type or [locale](../../bugs/gateway/gaps-of-the-trace.md) can be caught until a relay has been upgraded.
