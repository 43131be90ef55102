# A relay forgot commits that awaited a synchronous standby

**Found by** the independent test of the [first fix](read-went-backwards-on-primary.md): `restarted-relay-forgets-commit-that-awaits-standby`.

**How it showed.** While a synchronous standby was stalled, a routed session still read a row on a replica and then missed it on the primary, in four cases.

| Case | Cause | Fix |
|---|---|---|
| The relay restarted, and the first of two waiting commits was canceled | `hidden.json` was written only when its first commit changed. | Each later commit is appended before the log gets it. |
| The relay restarted, and `pg_stat_reset_shared` had run at any time since it had connected | The file belonged to a run, and a reset makes another run. | The file belongs to a postmaster. After a crash recovery, the first snapshot clears it. |
| `pg_stat_reset_shared` ran between the two reads | The router took every later run to show all commits. | Only another postmaster does. |
| The replica moved to a relay whose log had begun during the stall | That relay never saw the commit. | Before each stream, a relay reads the waiting transactions from `pg_stat_activity`. |

**Options.** The log has no transaction IDs, so it cannot replace the file. Writing the whole file for each commit is quadratic, because commits with `synchronous_commit = local` continue during a stall.
Taking every running transaction for a hidden one would let one idle transaction keep all readers from the primary.

**What remains.** `pg_stat_activity` has no ID for `COMMIT PREPARED`, and shows the waits of other roles only with `pg_read_all_stats`. So the fourth case is a known issue for those.

**Cost.** During a stall, one unsynced write for each commit. With `synchronous_standby_names`, a stream starts up to 500 ms later.

**Tests.** `TestRestartedRelayKnowsEveryCommitThatAwaitsAStandby` and `TestRelayFindsACommitThatItsFileLacks`.
