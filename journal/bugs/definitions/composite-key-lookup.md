# An index on a part of a composite key made apply quadratic

Found by an independent tester (a model). With `PRIMARY KEY (tenant_id, id)` and an index on `tenant_id`, an update of one large
tenant stalled every table of a replica for over a minute.

**Cause.** The row statements left the index to the planner. If the statistics show about one row for each tenant, the smaller index
wins, and each lookup reads the whole tenant. No `ANALYZE` cures a skewed table.

**Fix.** A composite key finds each row's address in a subquery that demands the order of the whole key index, with sorting disabled.
It uses that index's operators, collations and directions, and no plain equality, which would remove a column from the order.

**Failed attempt.** Casting a domain over an enum in `ORDER BY`, as its comparison needs, hid the index's order again.

**Test.** `TestKeyLookupUsesTheKeyIndex` counts the index entries that are read for 19 keys, under two kinds of statistics.

**Cost.** In three runs on PostgreSQL 18, an update of 200,000 rows in this form took 0.92 to 0.96 s, against 0.77 to 0.90 s.
A key of one column keeps its statement, [unless another index contains it](../apply/lookup-in-drained-table.md).
