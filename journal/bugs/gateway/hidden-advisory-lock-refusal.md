# An exception handler hid the refusal of an advisory lock

**Found by** an independent tester (a model). A function took an advisory lock under `EXCEPTION WHEN OTHERS`, and returned its fallback 0 where a standby returns 100.

**Cause.** These functions were refused by `REVOKE`. Unlike `slipstream.raise_refusal`, that error has no notice that the gateway would see.

**Fix.** They are replaced like the other refused built-in functions, also inside existing views. The SQLSTATE is still `42501`, and the message names the reason.
`pg_notify` and `pg_logical_emit_message` stayed revoked: they fail on a standby too, so a handler gives the standby's answer.

**Test.** `TestReplacedFunctionsInsideDefinitions`.

**Cost.** Such a function now fails.

**Remains.** A handler also catches the `42501` of a superuser's function that reads the server's files, as `pg_hba_file_rules` does.
PostgreSQL's own privilege check raises it, and other roles get it on a standby too. No fix was tried.
