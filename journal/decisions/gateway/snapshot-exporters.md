# Exporting up to 200 snapshots a second

**Problem.** A snapshot can be imported only while its exporting transaction is open, and that transaction pins the `xmin`
of its first export. Ending it next to an import can let `VACUUM` miss both `xmin` values.

These options were reasoned about, not timed:

| Option | Cost |
|---|---|
| A transaction per snapshot | A connection for each snapshot that is still importable: 10 at 200 a second with 50 ms of slack, more with slow imports. |
| One transaction for good | Hot rows are never pruned. |
| **Chosen:** a `READ COMMITTED` transaction exports for 50 ms, then the next one takes over | One round trip per snapshot, at most 6 connections, `xmin` about 100 ms old. |

A retired exporter ends 50 ms after its last import. The gateway learns that an import has run only when the backend
flushes, which for a long query is much later, so the exporter gives up waiting after 5 s; an import later than that fails
with 40001. When all 6 connections are taken, the newest exporter continues: the long queries pin an older `xmin` anyway.

Waiting only makes the import race unlikely. The race needs the exporter to clear its `xmin` without `ProcArrayLock`, which
happens only in a transaction that has no ID. So each exporter takes an ID just before it rolls back, at 20 IDs a second.
This is derived from how PostgreSQL ends transactions; the race was not reproduced.

A heartbeat token is the `CLOCK_BOOTTIME` of its request, so no table maps tokens to times. Tokens from before the first
snapshot after a withdrawal are ignored, because their positions may belong to another history.

`max_staleness` is also met by a heartbeat that was requested after the read arrived. Otherwise a value below one
heartbeat round trip could never be met, although such a snapshot holds everything that the client can know of.

## Resulting rules and constants

- **`store/data/pg_snapshots`.** While a store on disk runs, a symbolic link through an inherited descriptor to `/dev/shm/slipstream-snapshots-RANDOM`. It becomes a directory at a stop, or if an export fails there. Any replica's start deletes those of replicas that were killed over a minute ago.
