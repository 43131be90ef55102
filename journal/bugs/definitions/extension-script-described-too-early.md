# An extension's script was described before it had finished

Found by an independent tester (a model).

**Symptom.** `CREATE EXTENSION pg_stat_statements` never reached a running replica, and its update from 1.8 made replicas seed.

**Cause.** Those scripts contain `ALTER EXTENSION ... DROP`. For that tag, capture described everything that the transaction had written, so the store created the member views before it ran the script.

**Fix.** Capture lists the written objects only for a command that is not part of a script.

**Test.** `TestScriptsThatAlterTheirExtension`.

**Cost.** None. A replica that already lacks the extension lists it in `status`, and gets it from a seed.
