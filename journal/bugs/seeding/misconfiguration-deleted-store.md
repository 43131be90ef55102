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
