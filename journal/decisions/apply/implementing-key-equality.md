# Apply implements an unusual key's equality instead of refusing it

**Problem.** Capture accepts the default operator class of any type, and a repeated column, in a replica identity index. Apply [assumed less](../../bugs/apply/key-equality-of-the-index.md).
The rule is that a key counts only if apply implements its equality.

| Option | Result |
|---|---|
| Accept only the class of the column's own type | Not built. Only `REPLICA IDENTITY USING INDEX` can name such an index, and the primary then logs no other column. The table would be refused, or Slipstream would override its owner's choice with `FULL`, under an exclusive lock and at an upgrade. |
| **Take operators, collations and hashing from the index (chosen)** | About 25 lines in the store. Nothing changes on the primary, in the log or in a data directory, and mixed releases need no rule. |

The hashing is a list of safe cases: a built-in class whose input type is the column's base type, or `text` for `varchar`. Any other class gets `HashNone`, whose conflicts a stream already resolves.

Other code compares keys too. A repair of a copy uses the type's default `=` on both servers, and only for built-in types. It deletes and copies the same set of rows under any equality that includes identical bytes.
`verify` matches keys by their bytes.

**Not done.** A wait between two workers of a table with exact keys still has no fallback but the watchdog. No such wait is known.
