# A stored row value kept a default that the primary had lost

Found by the independent tests of 4bb018a: `stored-row-value-differs-after-rewrite`.

**Cause.** A trigger's `OLD` can lack a column that was added with a default, and is stored so in a column of the table's row type. Sources and copies fill in `attmissingval`.
`VACUUM FULL` or `CLUSTER` clears that, and the primary then reads NULL. That is PostgreSQL's defect, but a standby shares it.

**Fix.** A replica that sees a column lose its missing value copies the tables that hold the row type. pgoutput's audits already showed that. The WAL decoder
ignored the write, and now asks for an audit if a column, a domain or a range uses the type. So an ordinary `VACUUM FULL` costs nothing more.

**Test.** `TestStoredRowFollowsClearedMissingValue`.
