# A seed never ended after a column's type had changed

Found by the independent tests of 4bb018a: `record/seed-never-ends-after-type-change`.

**Cause.** A later snapshot was copied into the first one's definitions after a comparison of column names only. A value that is too short for the store's type
gives `08P01`, and all of class 08 counted as a lost connection, so each attempt resumed the same definitions.

**Fix.** A seed's later snapshots and all table copies compare names and types first. `08P01` from a receive function is a failure of the row, so three of them also discard a seed.

**Test.** `TestResumedCopiesHaveThePrimarysRows/type_with_a_shorter_binary_format`, and its generated seed 0, which found the bug on 4bb018a too.
