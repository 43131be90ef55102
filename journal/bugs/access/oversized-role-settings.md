# One huge role setting stopped all replicas

**Found by** an independent tester (a model). An ordinary role stored a `search_path` of 270 MB for itself. Relays then wrote no heartbeat, and all reads were refused.

**Cause.** One jsonb value, which holds 256 MiB, has the settings of all roles, and repeats those of the database for each. Before PostgreSQL 18, a password verifier is unbounded too.

**Fix.** A role with over 2 MiB of settings, and the largest ones beyond a total of 32 MiB, are described by a marker. Replicas refuse only their logins, with the reason.
A verifier above 8 KiB is omitted.

**Test.** `TestOversizedSettingsRefuseOnlyTheirRoles`.

**Cost.** A capture reads the settings twice.
