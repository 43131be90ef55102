# Hash partitioning by a container of an enum missed rows

Found by an independent tester (a model). Lookups in a table that is hash-partitioned by a composite type with an enum searched the wrong partition on replicas.

**Cause.** An enum's hash is that of its label's OID, which differs on a store. Only a key of the enum itself was refused.

**Fix.** The store also refuses a hash key of an array, row or range type whose column or expression contains an enum. It checks that when it creates the table,
so a store of an earlier release needs a seed.

**Test.** `TestIneligibleTablesAcceptWritesAndRefuseReads`: `nested_enum_hash` and `enum_expression_hash`.

**Cost.** Such a table is readable only by its partitions' names.
