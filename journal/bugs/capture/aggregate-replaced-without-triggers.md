# An aggregate replaced without event triggers kept its definition

Found by an independent tester (a model).

**Symptom.** Replicas computed with the old transition function.

**Cause.** The audit compared only the pg_proc row.

**Fix.** Descriptions and audits have a hash of the pg_aggregate row. A difference causes a seed.

**Test.** `TestAuditFindsAReplacedAggregate` fails without the fix.

**Limits and cost.** Descriptions of earlier releases have no such hash, and a direct write to pg_aggregate alone is not found.

[A later change](conversion-evidence.md) takes up what this left open.
