# A session kept the text of a long query

**Found by** an independent review of the cache for long queries. After a query of over 4,096 bytes with `CREATE ROLE ... PASSWORD` and `GRANT`,
`current_setting('slipstream.query_prefix')` returned its first 20,000 characters. A pool gives such a session to other clients.

**Cause.** The cache used a setting of the session, so that it survives a `COMMIT` inside the query.

**Fix.** This entry of the cache ends with the transaction. The others hold only booleans and table names. A query now copies its text once for each transaction that has a `GRANT`.

**Test.** `TestSessionKeepsNoTextOfALongQuery`.
