# Some DDL ended every running transaction

Found by a model that compared the documents: `docs/guarantees.md` lets DDL fail only the readers of its relation, and `docs/schema-changes.md` listed DDL that ends all transactions. A chaos run showed it for a label's rename.

**Cause.** The store resolves names in its newest catalog, whatever a reader's snapshot. A statement can use a schema, a type, an operator, a cast or a text search configuration without naming it, so `excludeReaders` ended all readers.

**Fix.** A new owner of such an object is treated as a `GRANT`. For other changes, `slipstream.list_using_names` lists, before and after the change, the names that lead to the object:

| Object | Names |
|---|---|
| Any | Its own, and those of all that depends on it, in the schemas that the session can use |
| An operator | Those of its operand types, or else a character of its symbol |
| Text search | The functions that can look up a configuration or dictionary, and the definitions that call them |
| A schema or an extension | Those of its contents |

Three kinds of reader leave no name, and so fail closed: computed SQL, any error of class 42, and a cursor, whose words the gateway now keeps.

**A wrong guess.** An earlier attempt held that this needs the catalog entries that each running statement has used. A superset of them is enough.

**Tests.** `TestRenamesAndOwnerChangesEndOnlyAffectedReaders`, `TestImplicitlyUsedObjectsEndOnlyTheirReaders`.

**Cost.** Two more queries of apply for each such object. For a schema or text search they read all stored query trees. That was not measured.

**What remains.** Computed SQL conflicts with each of these changes. All transactions do with the drop of an implicit, string or array cast between built-in types,
or of an overload of a comparison operator on built-in types, also as part of an extension: any expression can use those.
