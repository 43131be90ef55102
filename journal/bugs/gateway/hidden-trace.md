# A raised client_min_messages still hides a computed xmin

Found by a developer (a model), as a limit of [computed-names](computed-names.md). A physical standby has the primary's `xmin`, so the store's is a wrong answer.
It takes code that sets `client_min_messages`, and SQL whose `xmin` is in no statement, parameter or function body.

**Cause.** The gateway sees computed SQL through `LOG` notices, which that setting suppresses.

**Attempts**, as experiments on a plain PostgreSQL 18:

| Attempt | Result |
|---|---|
| Delete the system columns from `pg_attribute` | The computed read failed with `42703`. But a subquery then silently took `xmin` from an outer column of that name: a new wrong answer, which the trace could no longer see. |
| Read the trace from the server's log, which a client cannot suppress | It showed all of 100 hidden reads. It wrote 2.4 kB for each one-line statement, with the users' literals, so ordinary quiet functions would copy data into the log and fill it. |

Refusing all such code would refuse ordinary functions. The issue stays open.

**Test.** `TestComputedNamesThatEscapeTheChecks` has the expected failure.
