# Apply compared keys unlike their index

Found by the independent tests of 4bb018a: `identity-index-with-repeated-column-changes-wrong-row` and `equal-keys-under-bpchar-ops-stall-apply`. The third case turned up in the test for those two.

| Replica identity index | How it showed | Cause |
|---|---|---|
| `(tenant, login, login text_ops)` on `citext` | A delete took another row, silently | Apply used only a column's first occurrence, and the lookup has `LIMIT 1`. |
| `(code bpchar_ops)` on `varchar` | Workers deadlocked for up to 37 s, and the table was copied | Keys were routed by the bytes of the column's type, but the index ignores trailing spaces. |
| Changed to another index on the same columns | A delete matched two rows | The table kept its revision, so apply kept the former index's operators. |

**Fix.** A lookup compares each occurrence with its own operators and collation. A column is hashed by its bytes only under a built-in operator class of its base type; any other
takes the path of `citext`. An index that becomes the key gives its table a new revision. See [the decision](../../decisions/apply/implementing-key-equality.md).

**Test.** `TestKeysHaveTheEqualityOfTheirIndex`.
