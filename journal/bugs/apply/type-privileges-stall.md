# Privileges on types stalled apply

Found by an independent tester (a model). After `ALTER DEFAULT PRIVILEGES GRANT USAGE ON TYPES`, the first 100 new enums stalled apply for 8 s and the next 100 for 22 s. No release had this bug.

**Cause.** Each new type sent the list of all types with explicit privileges. Apply reset each listed type, and then set it with a statement of its own.

**Fix.** The primary lists only the types on which `PUBLIC` lacks `USAGE`. The store takes that list in one statement, `set_type_privileges`, which writes only the rows that differ.
Comparing with the previous description was rejected: it identifies types by name, and would miss one that was dropped and created again.

**Test.** `TestPrivilegesOfOneTypeRewriteNoOtherType`.

**Cost.** A replica's `typacl` is null for a type that `PUBLIC` may use, as in the releases. `has_type_privilege` is not affected. A change still sends and compares the whole list of restricted types.
