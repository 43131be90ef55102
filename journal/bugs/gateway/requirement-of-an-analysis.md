# A requirement that a domain's check stated during PREPARE was ignored

**Found by** the independent tests of 4bb018a: `k107-requirement-of-domain-check-in-prepare-is-ignored.sh`. `EXECUTE` returned stale rows, although the same query without `PREPARE` got `72000`.

**Cause.** The store evaluates the check once, when it parses the constant. That happens in a staging block, which has no snapshot and is rolled back. A separate Parse had the same bug.

**Fix.** The prepared statement keeps what its analysis has reported, and each execution has to meet that.

**Dropped.** Committing the staging block. In an explicit transaction the first query replaces that block, and the report does not say whether the assignment was local.

**Test.** `TestRequirementOfADomainCheckStaysWithItsStatement`.
