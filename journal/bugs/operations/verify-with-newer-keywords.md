# `verify` reported a difference for a name that only the newer store quotes

**Found by** an independent tester (a model): `verify-rejects-keyword-of-newer-store.sh`. With a primary of 15 and a store of 18, a column named `json` made `verify` fail and advise emptying the data directory, which cannot help.

**Cause.** It compares names as each server quotes them, and a newer major version has more keywords.

**Fix.** It reads `pg_get_keywords()` on both servers, and ignores the quotes around each word that only one of them quotes.
`quote_all_identifiers` was not tried, because it would also quote built-in types, whose special names vary by version too.

**Test.** `TestOnlyTheQuotesOfUnsharedKeywordsAreIgnored`, on given catalogs, because a cluster of the tests has one major version. The script checks the whole command.
