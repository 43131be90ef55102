# Comparing replicas with a physical standby

**Problem.** The fault tests checked rows, while the wrong answers of d656498 came from definitions, settings and access rules. Tests that list cases find only those cases.

An episode expands a seeded grammar against the primary's present catalog, and keeps the statements that the primary accepts. It seeds one replica from the primary and one from a peer, and after each round
compares generated queries of four roles with a standby's answers. It also fails on a second seed, on `verify`, and above 10% refusals.

## Runs

Each run was divided evenly between PostgreSQL 15 and 18 and the two sources. An episode stops at its first difference.

| Seeds | Grammar | Episodes | Failed | Equal answers | Refusals |
|---|---|---|---|---|---|
| 100 to 139 | First | 40 | 17 | 35,956 | 3,411 (8.7%) |
| 300 to 359 | Wider | 60 | 27 | 45,883 | 1,583 (3.3%) |
| 400 to 459 | Wider | 60 | 7 | 76,806 | 5,310 (6.5%) |
| 500 to 559 | Wider | 60 | 1 | 78,722 | 5,284 (6.3%) |
| 600 to 679 | Wider | 80 | 3 | 108,814 | 6,033 (5.3%) |
| 700 to 759 | Wider | 60 | 3 | 78,576 | 4,633 (5.6%) |

No run was free of failures. The last four had no wrong row. The refusals are mostly materialized views, keyless tables, and on 18 generated columns under `REPLICA IDENTITY FULL`. One quarter of the third run had 10.8%.

## Findings

| Finding | Outcome |
|---|---|
| The first 20 seeds: `SET ROLE` and `pg_has_role` of superusers; set-up under `quote_all_identifiers`; the known classes of server settings, late role changes and domain checks | Fixed |
| `row_security_active` for a member of a superuser that owns the table | Fixed |
| A seed from a peer used the old schema of a domain's base type | Fixed |
| A seed lost the constraints of a domain over a composite type | Fixed |
| `CREATE EXTENSION` caused a seed, apparently by comparing outdated type names | Changed, without a test of its own |
| An index's name was taken. `SET SCHEMA` had left a partitioned table's indexes behind. | Fixed |
| `verify` reported aliases in deparsed text, in two forms | Fixed |
| Seed 706: an extension's script quarantined a shadow table, which caused a seed | Changed, without a test of its own |
| Seed 727, pgoutput on 15: a Stream Start of transaction 0, beside a repeated decoding, made the relay start a new log | Open; the cause is unknown |
| `xml` declarations on pgoutput | The table is [refused](../definitions/values-and-verify.md) |
| A materialized view shows as a table in `information_schema`, which failed 26 episodes of the second run | The query omits them |
| A recursive policy fails for a member of the owning superuser; a view that PostgreSQL deparses ambiguously; an outdated reason for an index that calls a renamed function | Accepted as refusals |

Three differences depended on the plan: `LIKE` under a nondeterministic collation, whether an earlier call had defined a custom setting, and a comparison of `xml[]` that only the standby reached. The grammar can still produce the last.

## Generated columns under `REPLICA IDENTITY FULL`

Before version 18 such a table can be published. Version 18 rejects its updates unless the publication has `publish_generated_columns`, and always with a virtual column. That option was not built:
it sends the generated values of every table, and a Relation message does not say which columns they are.
Such tables were briefly replicated before 18, which the runs above include. That was reverted: `pg_upgrade` keeps the publication, so their updates would have failed on the upgraded primary.

## A run of 56 minutes

Seeds 10000 to 10195 on both sources, alternately on 15 and 18: 392 episodes, 544,411 equal answers and 19,326 refusals (3.4%). The first 15 groups of seeds ran on 1a3eace, and the others on cfe401a. Seventeen episodes failed.

| Seeds | Finding | Outcome |
|---|---|---|
| 10140, both sources | **Wrong values**, found by `verify`: `ADD COLUMN` with an `xml` default lost its declaration | Fixed for `xml` and `xml[]`: the table is copied. A domain over `xml` and an `xml` constant in a view presumably still lose it. |
| 10010, 10012, 10020, 10038 | A seed on pgoutput after a row with `xml` | Fixed; they pass now |
| 10049, 10095, 10184, 10192 | A [dropped guard](../gateway/scoped-barriers.md#dropping-a-guard) failed a read, or caused a seed | Fixed; not run again |
| 10139 | The Stream Start of transaction 0 again, and so a seed | Open |
| 10075, 10160 | An index with an extension's operator is left out | Open |
| 10099 | A function fails only on the replica: no equality operator for `point` | Open |
| 10182, both sources | `verify` reports a view whose text differs only in a function's column list | Open |
| 10185 | The standby's port was taken | A defect of the test's port choice |

## A later run

Seeds from 61000 (18, almost only pgoutput, on 72329a0), 62000 (15, wal) and 63000 (18, wal): 92 episodes finished, and none failed.
The runs were stopped before their end, so the answers and refusals were not totalled. The seeds that are open above were not run again.

## Resulting rules and constants

An episode has about 300 generated statements and two seeds, one from the primary and one from a peer. After each round, four roles run the same queries on a standby and on each replica.
The answers must be equal, or both errors, or the replica's a refusal (`55000`). The test fails above 10% of refusals, on a further seed, and if Slipstream makes a statement fail on the primary.
An answer also counts as equal if the standby gives it with another scan method. A failure prints the primary's statements.
A second test reads nine kinds of migration through a held cursor, and through statements that are prepared before and just after them.
A third runs generated migrations beside their dashboards, and kills a node during one.

- **`go test ./test/schema -run Regression -v -regress-dir /usr/src/postgres/src/test/regress`.** PostgreSQL's own regression scripts, which must be of the same minor version and readable by the server. It compares every table and view with a replica's, and fails on a difference, on a refusal that is undocumented or that `preflight` omits, or if under 85% match.
