# More generated columns depended on their writer's settings

The documents admitted that only the known setting-dependent expressions were refused. A developer (a model) looked for others, and found that PostgreSQL 18 accepts
`'x' || ratio` for a `float8`, whose value depends on `extra_float_digits`. The store computed it with its own settings.

**Cause.** The check knew casts to text and `quote_ident`. PostgreSQL also takes these for immutable: functions that it can inline into such a cast, XML and JSON constructors,
`hstore(record)`, and casts of arrays.

**Fix.** Any of those nodes, and any function that is not immutable, refuses the table if the text of an argument depends on a setting, at any depth of its type.
A replica checks its existing tables when it starts.

**Still open.** A store computes generated values, so another version of a library, of Unicode or of the time zone rules can give other ones. Each copy and `verify` find that.
Carrying the values would end the class, but pgoutput sends them only from PostgreSQL 18 on ([values-and-verify](../../decisions/definitions/values-and-verify.md)).

Refusing by version was rejected: a store cannot learn the primary's time zone rules, and another glibc would refuse every `lower(name)`.

**Test.** `TestOnlySettingDependentGeneratedColumnsAreRefused`, which also has expressions that must stay replicated.

**Cost.** Such tables are now refused, even if all their writers have the default settings.
