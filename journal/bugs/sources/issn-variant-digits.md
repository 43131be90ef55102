# An issn value lost its variant digits

Found by an independent tester (a model). The bar code 977-1436-452-35-0 in an `issn` column was 977-1436-452-00-8 on replicas.

**Cause.** The type has no binary format, and its text omits those two digits. The WAL decoder does not support it.

**Fix.** Its tables are refused, like those with `seg`. `issn13` holds the same values with exact text.

**Test.** `TestIneligibleTablesAcceptWritesAndRefuseReads`: `shortened_text`.

**Cost.** Tables whose values all have the variant 00 are refused too.
