# A seed refuses a table whose added defaults make a row too large

**Found by** an independent tester (a model). The table was readable on a running replica, and a new one refused it with `row is too big`. This is still open.

**Cause.** The value of a column that was added with a default is stored once, in `pg_attribute`. A seed or a copy writes it into each row, which can then exceed 8,160 bytes.
That takes about that many bytes of values that TOAST cannot move, such as 128 columns of type `name`.

**Considered, and not tried.** A copy would have to load such rows before it adds the columns. SQL does not show which columns a row of the primary stores.

**Test.** `TestKnownIssueSeedRefusesRowThatItsAddedDefaultsMakeTooLarge` is expected to fail.
