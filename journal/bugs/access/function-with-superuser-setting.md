# A superuser's function with a privileged `SET` clause failed

Found by an independent tester (a model).

**Symptom.** A `SECURITY DEFINER` function with `SET log_statement = none` gave 42501 for every caller.

**Cause.** Its owner is no superuser on a store.

**Fix.** The primary's superusers get `SET` on a list of parameters that affect only their session. Removing the clause was rejected, because `plpgsql.variable_conflict` changes results.

**Test.** `TestFunctionWithSuperuserSetting`.

**Cost.** Those roles can also set these parameters in their own sessions, as on a standby. Other parameters, and stores of version 14, still give 42501.
