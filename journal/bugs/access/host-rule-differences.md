# A replica's login rules differed from the primary's

**Found by** an independent tester (a model). A replica admitted logins under a quoted `"all"` in an `@file`, on a continued line or as an address, under a host's
second name, and under `ALLOW_CONNECTIONS false`. It refused all logins after a reload of an empty or missing `pg_hba.conf`, which the primary ignores.

**Cause.** `pg_hba_file_rules` omits quotes, and capture looked for them only on a rule's first line. `datallowconn` was not described. Only an invalid line kept the previous rules.

**Fix.** Capture joins continued lines, follows `@file`, and takes a token for a name only if each occurrence in its list is quoted. That also repairs `"all", all`, found
by reading. Any file that the server would not load keeps the rules. Only the first name of an address counts. The gateway gives the primary's error for `ALLOW_CONNECTIONS false`.

**Test.** `TestLoginsThatThePrimaryRefuses`. The host's second name has none, because it needs a line in `/etc/hosts`.

**Cost.** None known. A role that may not read the server's files still sees no quotes.
