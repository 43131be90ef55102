# A change without event triggers left old answers fresh

**Found by** [earlier work](../../decisions/capture/catalog-audit.md), which documented it. On pgoutput, a read with `max_staleness = 0` got rows after a direct write had revoked its privilege.
On wal, a replaced function kept its old body if ordinary DDL on another function followed in the transaction.

**Cause.** A heartbeat proved freshness, although only the periodic audit could find such a change.

**Fix.** A probe runs before each heartbeat, which waits for a new audit if the probe has changed. The probe hashes the row versions of the small catalogs. For the large ones it asks whether a prepared statement
with every relation's OID was invalidated. An audit sends each writer's rows once, so that frequent audits beside an open transaction do not repeat them.
Both come from an earlier submission that CI refused. It had rejected the statistics counters, which arrive late, and a hash of `pg_attribute`, which costs as much as an audit.

`ALTER COLUMN TYPE ... USING` was never found on a column with a missing value, because `VACUUM FULL` clears that too. The command IDs tell them apart: the conversion clears it before the rewrite.

**Tests.** `TestUndescribedChangesGiveNoWrongAnswer` no longer excuses pgoutput, and fails on both sources without the probe. `probe_test.go` covers the parts.

**Cost**, as medians of 11 calls on 18 and a shared machine. Each relay probes about ten times a second, and a read with `max_staleness = 0` waits for a probe.

| Tables | Probe | Probe after DDL | Audit |
|---|---|---|---|
| 0 | 1.8 ms | 1.6 ms | 16 ms |
| 10,000 | 13 ms | 36 ms | 100 ms |

That submission measured 0.46 to 0.48 of the primary's cores during mass DDL among 10,000 tables, against 0.12 to 0.13 without the probe. That was not repeated.

**Still open.** Until that audit arrives, a read without a demand can see later rows under the old definition. Defaults, comments, foreign keys and indexes are still not audited.

[A later change](conversion-evidence.md) takes up what this left open.
