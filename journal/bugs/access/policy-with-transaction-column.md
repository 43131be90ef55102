# A policy filtered rows by the store's xmin

**Found by** an independent tester (a model), with `CREATE POLICY ... USING (xmin::text::bigint = N)`.

**Symptom.** The primary and a standby returned one row. The replica returned none, instead of `55000`.

**Cause.** The gateway found a table's `xmin`, `xmax`, `cmin` and `cmax` in the field `:selectedCols` of the traced query tree. PostgreSQL does not add a policy's columns to it.

**Fix.** The scanner also follows the nesting of queries and `:securityQuals`, and refuses such a column if it belongs to the policy's table.
It reads the query tree and not the plan, because computed SQL has no traced plan. A role to which the policy does not apply can still read the table.

**Cost.** The query is refused even if the planner would remove the comparison.

**Test.** `TestPolicyWithTransactionColumn`.
