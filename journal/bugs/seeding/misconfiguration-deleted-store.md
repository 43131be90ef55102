# A misconfiguration deleted an intact store

An independent tester (a model) made a replica delete its store by `chmod -R go+rX`, an older `--pg-bin`, `min_wal_size=80MB`, or the address of another database's relay.
With the primary down, nothing was left to serve.

**Cause.** Whatever kept the store but not an empty one from starting counted as damage, and that empty store had other WAL segments.
Any other version and any history error caused a seed. The relay's database was compared with the primary's only after the copy.

**Fix.** Errors of file modes, owners, limits, libraries and locales keep the store and are retried. The empty store has the real one's segment size.
Older programs are refused. An intact store is discarded only once a relay streams, and for another database only if `--primary` names that too.
A seed compares the two before it copies.

**Tests.** `TestMisconfigurationKeepsTheStore`, `TestIsEnvironmentFault`.

**Cost.** A deliberate change to an older major version needs an empty data directory. The environment's faults are recognized by their messages,
because a server that does not start reports nothing else. One that is not listed, and spares an empty store, still counts as damage.

## Settings with which the store starts

An independent tester (a model) restarted a seeded replica with 73 bad flags and files.

| Input | Effect | Fix |
|---|---|---|
| `hba_file` with a `reject` line, `local_preload_libraries` with a directory | Three refused logins counted as damage, and the store was deleted. | A failed login causes a seed only if an empty store accepts one. The settings that select files are refused. |
| `include`, or a name with a newline | It could override `fsync` and the other required parameters. | Refused. |
| `client_encoding=LATIN1` | Apply converted UTF-8 again, so `é` was stored as `Ã©` without an error. | The superuser's sessions take no setting that changes results from the replica's configuration. |
| `--replica-index 'CREATE INDEX ...; COMMIT; DROP TABLE t'` | The store ran each statement. | The trial uses the extended protocol. |
| A table pattern with a byte order mark | It matched nothing, so every table was emptied. | Refused. |
| A wildcard pattern that is not UTF-8 | It matched other invalid bytes too. | Patterns match bytes. |

**Rejected.** Probing an empty store at each start would add an `initdb` to every restart.

**Tests.** `TestMisconfigurationKeepsTheStore`, `TestStoreSettingCannotOverrideARequiredOne`, `TestStoreSettingsForReadersDoNotChangeAppliedValues`,
`TestReplicaIndexRunsNoSecondStatement`, `TestPatternsWithUnusualBytes`.
