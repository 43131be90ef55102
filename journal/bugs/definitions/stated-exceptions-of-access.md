# SHOW hid the operator's default staleness, and four exceptions that stay

**Found by** developers (models), who had listed them in the manual.

**SHOW.** After `slipstream default-staleness off`, `SHOW slipstream.max_staleness` still said `2s`, so a client could take a stale answer for a fresh one. The gateway
replaced the backend's marker by a constant. It now uses the default in force. `current_setting` runs in the store, which does not know that default, and still says `2s`.
The test of a stated `2s` in `internal/gateway/query_demand_test.go` checks both. The fix has no cost.

**`confirm_min_lsn = off` after a lossy failover.** An LSN does not name its timeline. A replica that is cut off cannot tell the same number on the old and the new primary apart
without asking, and asking is what the client has turned off. The default is safe.

**Login triggers read stale data.** A standby runs them on whatever it has replayed. They return no rows, and a demand would refuse the logins of clients that accept stale data.

**A password can be newer than the position.** The primary keeps only the present verifier. A relay that lags could get the earlier one only from a table or message
in the WAL, which every logical slot of the database can decode: release d656498 did that, and disclosed them. The alternative of keeping the old verifier would admit a replaced password.
No query of users' data depends on a verifier.

**Managed services.** Without `pg_authid`, no verifier can be had, so SCRAM cannot be checked, and the login is refused with that reason. Passing a clear-text password to the primary
would make logins depend on it. `slipstream_reader` exists only if the operator creates it, and equals a role with `BYPASSRLS` and `pg_read_all_data`: it sees a state of the primary.
