# A default operator class was ignored for computed values

**Found by** reading, in [earlier work](../../decisions/definitions/schema-casts.md). A replica sorted values of a composite type in the built-in order, although the primary has a user-defined default operator class for it.

**Cause.** Stores leave such classes out. Tables with such a column are refused, but values can come from a cast or a function, and the built-in class then takes over without an error.

**Fix.** The primary describes the default B-tree classes of users' types. A store creates a default class whose functions raise an error with the reason.

**Wrong guess:** that hash classes need a placeholder too. Grouping takes its equality from the B-tree class, and ignored that placeholder.

**Test.** `TestDefaultOperatorClassRefusesSortsOfComputedValues` gets no error without the fix.

**Cost.** Such sorts and groupings now fail. A store that predates the fix learns of a class when that is created again, or at its next seed.

**Built-in types** came later: `varchar`, `cidr`, and arrays and ranges. Their placeholder would also fail the store's own statements, so it keeps the built-in order in the superuser's sessions.
Test: `TestDefaultOperatorClassOfBuiltinTypeRefusesSorts`.
