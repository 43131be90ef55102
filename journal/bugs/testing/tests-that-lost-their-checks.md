# Three tests checked less than they claimed

**Found by** independent testers (models), by reading.

**Symptoms and causes.**
- After an error of PostgreSQL's own decoding, `TestRandomWorkloadEqualsPgoutputAndTables` compared the WAL decoder with itself. It also accepted only one message of that bug, which has at least two.
- `TestConsecutiveAdditionsAreReconciledTogether` passes the payloads itself, so nothing noticed if apply stopped joining them.
- The history checker allowed `40001` from the start of a transaction that changes a type, although a replica ends readers only at its commit.

**Fix.** The reference takes only the undecodable commit from the decoder and continues after it, for at most five distinct errors. At least 100 other changes must be compared.
The history records when `COMMIT` was sent, and the allowance starts there.

**Rejected.** A minimum length of the prefix before the error would fail whenever the error comes early by chance. A limit of five commits failed in a repeated run: one error recurred at six.

**Tests.** `TestConsecutiveSchemaChangesReachTheSessionTogether`, which fails with the joining disabled, and `TestCheckAllowsConflictsOnlyFromTheCommitOfATypeChange`.
The reference was tried by hand with three undecodable commits, on PostgreSQL 15 and 18.

**Cost.** One optional field in a history's transactions.
