# A first query with large messages was not repeated

Found by an independent tester (a model). With 3,000 keys in a parameter, reads beside `TRUNCATE` got `40001`.

**Cause.** An attempt was one exchange with the store of at most 128 KiB. A Bind that filled the input buffer had its own exchange, and its response was flushed.

**Fix.** An attempt continues until it has executed a statement, and its responses wait for Sync or Flush. Larger attempts share 32 MiB.

**Test.** `TestFirstQueryWithLargeMessagesIsRepeated`.

**Cost.** Up to 32 MiB more memory. An attempt that finds none is not repeated.
