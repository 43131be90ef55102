# Any role could block all seeds and copies

**Found by** an independent tester (a model). A login role took the four advisory locks that limit scans of the primary. Tables that needed a copy stayed unreadable.

**Cause.** Advisory locks have no privileges, and the keys were fixed.

**Fix.** A scan skips the keys that an ordinary role holds, and uses the next ones.

**Test.** `TestOrdinaryRoleCannotHoldTheAdmissionLocks`.

**Cost.** One read of `pg_locks` for each attempt. The first version [admitted too many scans](../access/fifth-scan.md).
