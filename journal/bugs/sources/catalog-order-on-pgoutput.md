# On pgoutput, rows preceded a catalog write

**Found by** [earlier work](../capture/untriggered-change-served-as-fresh.md). A read without a freshness demand got the row that had committed with a direct revocation of its privilege.

**Cause.** Only heartbeats waited for the probe of the catalogs.

**Fix.** The [check for role changes](../access/role-order-on-pgoutput.md) also probes the catalogs (`catalogcheck.go`). After a change it marks the commit, and replicas publish nothing until the audit.

| Option | Verdict |
|---|---|
| Mark after every change | The probe also changes with DDL, `TRUNCATE` and `ANALYZE`. Built: beside one client that repeated `TRUNCATE` and `INSERT`, a replica refused 15 of 15 reads of another table, against none with the pause (one run each, on a loaded machine). |
| Mark only if a row's writer has sent no description | Not built. `TRUNCATE` sends none, and pgoutput does not name a small transaction's subtransactions. |
| Hold the commit back until the audit | The audit arrives through the same stream. |
| After an audit without a difference, publish the last commit that it covers | Not built. Apply has passed that commit by then, so it would have to keep a snapshot at each mark, across `TRUNCATE` and DDL. |
| Pause the marks once they have suspended replicas for 0.5 s | Chosen. |

**Test.** `TestRowsFollowTheAuditOnPgoutput` fails without the fix.

**Cost.** A probe in each check, and an exhaustive audit after DDL and after each connection. A relay's backlog becomes visible only at its end. Throughput was not measured.
An independent tester (a model) measured staleness under 20 `GRANT` and `REVOKE` statements a second, on four shared CPUs. With 3,000 tables its median rose from 13 ms on 76adb19 to 163 ms.
With 10,000 it rose from 26 to 360 ms, and its maximum to 1.2 s. `TRUNCATE` and `ANALYZE` cost about as much. No read was refused.

**Still open.** A write during such a pause (`TestCatalogMarksPauseWhileChangesOutpaceAudits`), or [DDL without event triggers](../relay/catalog-write-awaiting-standby.md) whose commit is not yet visible at the check, waits for the next check or heartbeat.

[A later change](../../decisions/capture/probe-before-commit.md) replaces this check.
