# Three changes were noticed late or never

**Found by** developers (models), who had listed each as a remainder of an earlier fix. The review of 4bb018a counted them as wrong answers.

| Change | Cause | Fix | Test |
|---|---|---|---|
| `GRANT` or `REVOKE` on a parameter arrived with the next heartbeat, after the rows of its transaction. | Neither source counted `pg_parameter_acl` among the catalogs of roles. | Both mark such a commit like a role change. | `TestPrivilegeOnAParameterKeepsCommitOrder` |
| `OWNED BY` without an event trigger was never noticed. | It writes only `pg_sequence` and `pg_depend`. | The probe and the audit read `pg_sequence`. On the wal source the change arrives with the next heartbeat, as an untriggered default or comment does. | `TestAuditFollowsTheOwningColumnOfASequence` |
| A direct write to a generation expression that an earlier release had described was never noticed. | That description has no hash, and an audit compares only the fields that both have. | A replica asks the primary for the missing hashes. A write from before that request stays unnoticed. | `TestAuditFindsADirectWriteToAGenerationExpressionOfAnEarlierRelease` |

The test of the parameter failed on 4bb018a with the wal source. On pgoutput it passed there in the one run that was made, so that half of the fix rests on reading the code.

**Cost.** Each probe also hashes the row versions of `pg_sequence`. It was not measured.
