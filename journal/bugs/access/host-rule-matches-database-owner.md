# +pg_database_owner matched in host rules

**Found by** a tester (a model).

**Symptom.** A line of `pg_hba.conf` for `+pg_database_owner` admitted or rejected the database's owner on replicas, and nobody on the primary.

**Cause.** The login policy added that implicit membership. PostgreSQL authenticates before it has chosen a database, and `roles_is_member_of` then gives the role no member.

**Fix.** The policy omits it.

**Test.** `TestStoreGivesNoRightThatAStandbyWithholds`.
