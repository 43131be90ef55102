# Transient settings were reported to the client

Found by an independent tester (a model). `SET LOCAL DateStyle` in autocommit caused a ParameterStatus, on which JDBC closes its connection.

**Cause.** The store reports settings at each ReadyForQuery, also those of the gateway's own Syncs.

**Fix.** The gateway reports the values that differ from the client's before its own ReadyForQuery, as PostgreSQL does.

**Test.** `TestTransientSettingsAreNotReported`.

**Cost.** None known.
