# Many revocations on built-in objects stalled a replica

**Found by** an independent tester (a model), with a hardening script that revokes `SELECT` on the catalogs and then `EXECUTE` on 150 built-in functions, in one transaction.

**Symptom.** All reads stalled for over 60 s; with 40 functions, for 15 s.

**Cause.** Each command carries the list of all built-in objects with changed privileges. The replica restored every object and set its privileges again, so the catalog updates were the product of commands and objects, and their dead versions stayed until the commit.

**Fix.** It restores only the objects of the names whose entries differ from the previous list, and sets those that are not yet set, such as the constructors of a recreated range type. A start still rewrites all.

**Result.** On six shared CPUs the lag was 5.2 s for 150 functions and 15.9 s for 600, for which the primary itself took 3.8 s and 13.3 s. It was 10.4 s for 150 if a superuser role has members, because each command then compares all privileges of its proxy role.
Each command still carries the whole list.

**Cost.** None.

**Test.** `TestPrivilegesOfOneBuiltinObjectRewriteNoOther`.
