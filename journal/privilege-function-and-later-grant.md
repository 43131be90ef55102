# Privilege functions applied a later grant to an older snapshot

**Found by** an independent tester (a model). A policy called `has_table_privilege`, or `pg_has_role` for another role. The primary redacted a row and then granted access. An open transaction read the unredacted row.

**Cause.** These functions read the newest catalog. A grant ended only the transactions that named its object, and a membership only those of its member.

**Fix.** A change of privileges or of an owner gives `40001` to the affected roles' older transactions that can reach such a function.
A definition that asks about another role than the session's conflicts in every session, and with role changes too.

**Not chosen.** Searching the store's views for the calls would read all of them for each `GRANT`. The gateway marks them when it loads a definition.

**Test.** `TestPrivilegeFunctionsShowNoLaterChange`.

**Cost.** Two more queries in apply for such a change. Those transactions end whichever object has changed.

**Remains**, by reading. A query's own call for another role gets the newest answer, as on a standby.
