# A revoked built-in function failed unrelated queries

Found by an independent tester (a model). After the primary revoked `current_setting` from `PUBLIC`, `SELECT initcap('a')` gave `42501`.

**Cause.** The gateway's verification, and its replacements of a standby's functions, called built-in functions with the client's privileges.

**Fix.** The verification is one `SECURITY DEFINER` function. The replacements call Slipstream's own copy of `current_setting`.

**Test.** `TestChecksNeedNoPrivilegeOnBuiltinFunctions`.

**Cost.** None known.
