# A generated column on `ll_to_earth` refused its table

Found by an independent tester (a model).

**Symptom.** Under earthdistance 1.1, the table raised `type "earth" does not exist`, and an index on that function was left out.

**Cause.** The function's body names the extension's members without a schema, and apply's search path has only `pg_catalog`.

**Fix.** When a generated column or an index calls such an immutable SQL function, the store parses its body once in the extensions' schemas, unless that reaches user-defined code.
A `search_path` on the function was rejected: a user's later overload would run as the store's superuser.

**Test.** `TestExtensionFunctionThatNeedsSearchPath`.

**Cost.** On a replica, that function no longer depends on the reader's search path. A table that is already refused needs a seed.
