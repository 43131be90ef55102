# Excluded tables stayed readable

An independent tester (a model) found that `--exclude-table 's1, s2'` left `s2` readable, and that no option or command matched a non-ASCII name in a LATIN1 database.

**Cause.** Patterns kept their spaces, and arguments in UTF-8 were compared with names in the database's encoding.

**Fix.** A pattern also matches without its spaces, and with SQL's case and quotes. Names are converted to UTF-8 for patterns, because Go's regular expressions accept nothing else. Arguments of `verify`, `resync` and `--replica-index` are converted the other way.

**Test.** `TestTableNamesMatchAsUsersTypeThem`.

**Cost.** The pattern `Item` now matches both `"Item"` and `item`.
