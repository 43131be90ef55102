# Grants on a schema restarted its tables' copies without end

Found by an independent tester (a model). Beside repeated `GRANT USAGE ON SCHEMA`, a table was copied 29 times in 70 s and never became readable.

**Cause.** A scan detected renames by the `xmin` of the rows of the schema and the columns. A grant on either changes that too.

**Fix.** The scan compares names and types. For columns that suffices, because the read still locks the table during the check. A schema
can be renamed and renamed back without a lock, so if its `xmin` has changed, the reader's own locks show which table it has read.

**Test.** `TestScanSurvivesGrantsButNotAnExchangeOfSchemas`.

**Cost.** One more catalog query for each range of 16 MiB.
